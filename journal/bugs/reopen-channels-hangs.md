# `reopen-channels` hung, and a repeat never reset the partitions

An independent test of the operator's tools lost state on two shards of a partitioned ledger, and the command for the first never ended. Reading the code had shown
that a repeat after an interruption stops at "no stopped channel".

**Cause.** The reset of a ledger passes through every partition, so it waited for the other shard's stopped channels.

**Fix.** The command stops waiting for a reset that a stopped channel blocks, and names that shard, whose own reopening repeats the reset. With `--yes`
it resets the partitions even if no channel is stopped, provided that a loss was ever accepted on that shard.

**Test.** `partitions_are_reset_after_several_shards_are_reopened_and_by_a_repeat`.
