# A shard whose logs all preceded an era never elected a leader

**Found by** an independent test of the recovery.

**Symptom.** The three replicas of a shard returned to disk copies from before a `reopen-channels`. The shard stayed unavailable, and `accept-data-loss` found nothing to accept.
Version 0.2.0 served, and stopped the channels.

**Cause.** An era [raises the version of every placement](lost-placement-stops-shards.md). A rejoin took each log with a lower version for that of replicas that have moved since,
and waited for a newer one.

**Fix.** A log is not outdated if the reached version is the first of an era, and the log's electors are that placement's replicas. The rejoin awaits all of those anyway.
It keeps waiting if one of them is empty or lost, since that disk may hold the era's entries. An independent test found that without this condition the other two served
their old state, and lost its later turns when the disk returned.

**What remains.** A rollback of all replicas to a time before the shard's last move, or at which it had two electors, still waits for a newer directory or a restore.
`known_issue_rollback_to_before_the_last_move_elects_no_leader` shows the first case in the rejoin rule. The three tests `known_issue_rollback_across_an_era_…`
show the second, and two old logs beside an empty or a lost replica.

In these cases `status` advised checking the network or adding a node. It now names the newest directories and a restore;
`suggests_a_rollback_only_if_no_rejoining_replica_awaits_a_peer` failed before.
An independent test then found the old advice after a rollback to before a move, because the replicas await the former one. That peer is now ignored if it is reachable
and has no replica; `suggests_a_rollback_if_the_replicas_await_only_a_reachable_former_replica` failed before. While it is stopped, `status` first advises starting it.

**Test.** `log_from_before_an_era_that_moved_no_replica_is_not_outdated_once_every_replica_has_reported` failed before.

**Closed** with the [salvage](../salvage.md). The shard still waits, and a salvage ends that without a quorum. Test: `salvage_ends_the_wait_of_replicas_that_were_rolled_back_to_before_a_move`.
