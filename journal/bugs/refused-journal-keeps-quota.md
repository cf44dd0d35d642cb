# A refused `enable_journal` took effect in some partitions

**Found** by an independent test (case `refused_journal_keeps_quota`).

**Symptom.** They kept journals of the refused size, and its charge, for good.

**Cause.** Each partition checked the quota when it created its journal.

**Fix.** The call first passes a check through the shards of all partitions, and nothing can refuse it afterwards. The check reserves nothing, so no
failure needs an undo. Until format version 5, only the home checks.

**Test.** `refused_journal_has_no_effect`, `journal_starts_in_no_partition_until_all_have_room`.

**Cost.** While the shard of a partition is unavailable, the journal now starts in none. What the issuer stores during the check can take it beyond
its quota.
