# A returning directory erased the turns that followed an accepted loss

**Found by** an independent test of the operator's tools.

**How it showed.** Two nodes started without their volumes, and the operator ran `accept-data-loss`. When one volume was mounted again later,
counters that had been confirmed at 1000 read 50, and `status` was healthy. If only that node restarted, its shards stayed unavailable.

**Cause.** The survivor continued from its own term, so the log that the operator had given up could still compare as the highest.

**Fix.** A group whose loss is accepted continues at a later multiple of 2^32 terms. `reopen-channels --yes` does the same after a
rollback of disks. A starting replica whose log ends in an earlier such era than a peer's is discarded, since it may have applied lost entries.
Keeping an intact one would need the point at which the logs diverge, which compaction erases.

A second independent test showed that the first version never discarded a directory that had been replaced. Such a process must first take over
its node's epoch, which restarts its rejoins, and the restarted ones skipped the check. The tests had passed because their lost turns were only
in the log. Every rejoin now checks, and the tests write enough for a flush. A survivor that is still waiting beside the disks that start the era
is exempt, since they have copied its log.

That test also found that the directory's cluster map could have the highest version, and so undo a later rotation or erase a later shard. The
map's version now jumps with the control group's era, from the newest map that its leader has seen. A shard that is added later starts in
that era, since the directory may hold a lost shard with its id. A worker that still has that shard's log erases it.

**Tests.** `added_shard_does_not_continue_the_log_of_a_lost_shard_with_its_id`,
`directory_that_returns_after_an_accepted_loss_imposes_no_lost_cluster_map`,
`directory_that_returns_after_an_accepted_loss_replaces_no_later_turn` and
`directory_that_returns_after_a_rollback_and_a_reopening_replaces_no_later_turn` failed before.

**Cost.** A newer map that only stopped nodes hold when the control group's loss is accepted is lost too.
`reopen-channels --yes` causes one election. A replica that was down meanwhile is copied whole. Such terms take four more bytes
in each message and log record.

**What remains.** A loss that version 0.2.0 accepted started no era, nor does a rollback until its channels are reopened. Two directories
that return together are a rollback of a majority. Later tests found [an era that was used twice](era-reused.md),
[groups without an era](rollback-starts-no-era.md), and a lost map's [placements](lost-placement-stops-shards.md) and
[declarations](lost-declaration-removes-survivor.md).
