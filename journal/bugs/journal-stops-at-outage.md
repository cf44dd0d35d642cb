# `enable_journal` stopped at the first unavailable partition

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** During an outage, payments in the available partitions with a higher index got no entries, although `enable_journal` had preceded them.

**Cause.** Each partition passed the call on to the next, [as it once did a freeze](frozen-partition-still-debits.md).

**Fix.** The first partition tells each other one directly, once all are upgraded. A partition that has had a direct call ignores the chain, whose options are older.

**Test.** `journal_starts_in_the_available_partitions`.

**Cost.** If one partition lacks quota, the later ones now start their journals too.
