# `reopen-channels` waited without limit for a shard that failed during the command

**Found by** reading the code.

**Cause.** The command waited until every group that had a leader at its start had elected one in the new era.

**Fix.** After 30 s it fails, and names the shards. A repeat skips those that are unavailable, which take the era from the cluster map.

**Test.** `reopening_ends_if_a_shard_fails_during_the_start_of_the_era` slows three nodes' syncs, and kills them during the elections.
It failed before, but proves nothing in a run in which a change of leader ends the command earlier.
