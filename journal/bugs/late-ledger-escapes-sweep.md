# A partitioned ledger is created after its account's deletion

**Found by** an independent test of accounts (case `late_ledger_escapes_sweep`).

**Symptom.** A ledger that waits for an unavailable shard while its account is deleted belongs to that account for good, and the heir cannot recover its mint.

**Cause.** The treasury is created after the other partitions have answered, which can be after the deletion has visited its shard.

**Fix.** The creation of a ledger fails on a shard that knows of the deletion, as that of a purse does.

**Test.** `ledger_that_is_being_created_passes_to_the_heir_or_fails`.
