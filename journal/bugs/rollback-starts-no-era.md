# After a rollback, only shards with a stopped channel started an era

**Found by** an independent test of the operator's tools.

**How it showed.** All nodes were restored from disk snapshots, the channels were reopened, and the administrator token was rotated.
When one directory from before the restore returned, the replaced token was valid again, and shards lost later turns.

**Cause.** `reopen-channels` started an [era](returning-disk-replaces-later-turns.md) only in the named shard. The control group has no
channel, and a shard that is rolled back with its peers stops none.

**Fix.** When the command reopens a channel, it starts an era in every available group. No leader serves in an era before that of its
map, which covers the shards that were unavailable, and those that are added later.

**Test.** `directory_that_returns_after_a_rollback_and_a_reopening_replaces_no_later_turn` checks the era of every group.

**Cost.** Each such command causes one election in every group, and a node that is down meanwhile copies all its replicas anew. The same
holds for an `accept-data-loss` that includes the control group.

**What remains.** A rollback that stops no channel, as of all nodes to one time, leaves no evidence and starts no era: the disks
are those of a cluster that has merely restarted. A directory from before that rollback can then replace later turns, as
`known_issue_directory_that_returns_after_a_rollback_without_an_era_replaces_later_values` shows.

**Closed.** Leadership ids have replaced eras, and need no operator ([forks](../forks.md)). `directory_that_returns_after_a_rollback_stops_the_shard_until_it_is_erased` tests it.
