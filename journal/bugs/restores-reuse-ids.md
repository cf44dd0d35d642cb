# A second restore, and a shard added after a restore, reused ids

An independent test of the operator's tools restored one backup twice. An account, a contract and a ledger got the same ids in both clusters, with different
owners. Shards that were added after a restore also reused the ids of the original cluster's added shards.

**Cause.** A restore added a constant to the backup's counters, and only on the shards of the backup.

**Fix.** The counters skip a random amount, from 2^20 to 2^26, also on every shard that a restored cluster adds. The serial numbers of
partitioned ledgers skip up to an eighth of those that are left.

Two restores cannot know of each other, so no rule is certain. The time of the restore would separate them only if a shard issued about one
id per second, given ids that stay below 2^53 for years. With a random skip, two restores that each create `n` vats on a shard overlap with a
probability of about `n` in 33 million.

**Test.** `each_restore_of_one_backup_gives_other_ids_to_vats_and_accounts`.
