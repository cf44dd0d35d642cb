# After a loss of state, a new ledger replaced an intact partition

**Found by** reading the code.

**Symptom.** A shard that has lost the creation of a partitioned ledger can give the next one the same id. Each of its
partitions was then started over the existing one, on shards that had lost nothing.

**Cause.** The first shard chooses the ids of all partitions, and the other shards did not check them.

**Fix.** A shard refuses to start a partition that exists. `create_ledger` fails, and a retry gets the next id.

**Test.** `recurring_ledger_id_replaces_no_partition`.

**Cost.** One read for each new partition.
