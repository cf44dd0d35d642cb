# `reopen-channels --yes` reset the ledgers of an intact shard

**Found by** reading the change that lets the command be repeated. No release has this fault.

**Symptom.** With the number of a shard that had never lost anything, the command succeeded and reset every partitioned ledger
there. A reset abandons the calls between partitions that are in progress.

**Cause.** The command could not tell an interrupted reopening from none.

**Fix.** The reopening of a channel marks the shard. The command resets only a marked shard, and then removes the mark. The first fix used
the record of an accepted loss, which stays for good and is on the peers too. An independent test then listed payouts long after a repair,
and 80 pipelined reads missed the deposit before them.

**Tests.** `reopening_resets_no_ledger_of_a_cluster_that_has_lost_nothing` and
`partitions_are_reset_after_several_shards_are_reopened_and_by_a_repeat`, which had expected a reset after a complete command too.

**Cost.** One more field in an operator's query of payouts, and one in its answer.
