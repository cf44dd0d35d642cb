# Pipelined partitioned ledgers passed `max_shard_ledger_bytes`

**Found by** a review of the fix of [that quota's status](ledger-quota-wrong-status.md).

**Symptom.** With a quota of 1 MiB on each of three shards, 60 pipelined calls of `create_ledger` with two partitions all succeeded, and took 19 MiB.

**Cause.** The first shard checks the quota once, because the partitions cannot be refused one by one. A partition is charged only in its `Start`
turn, so every call that arrived before those turns found the same unused bytes.

**Fix.** The first shard stores how many partitions of an account it has admitted that are still starting. Each reserves 192 KiB in that check, and in no other.

**Test.** `pipelined_partitioned_ledgers_stay_within_the_ledger_bytes` failed before.

**Cost.** Two writes for each partitioned ledger. The partitions on other shards reserve bytes too, so near the quota a pipelined call can get `QuotaExceeded`
although its retry succeeds. If a shard loses the answer of a partition, the reservation stays, like that of the ledger's vats. The last ledger that is admitted can still
exceed the quota by its own partitions.
