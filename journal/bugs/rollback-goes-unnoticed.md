# A shard whose disks were all rolled back reused its numbers and ids

**Found by** reading the code, after an independent test had shown the same for `accept-data-loss`.

**Symptom.** After the nodes of a shard were restored from disk snapshots, `status` was healthy. An idle channel stopped only at
its next use, and not at all if new messages had taken the lost numbers, which the peer then dropped as duplicates. New vats
got the ids of lost ones.

**Cause.** Nothing tells a shard of such a loss, so it did not compare its channels as it does after an accepted one.

**Fix.** A rollback needs a restart. A leader therefore verifies every channel unless its process has seen the shard served
or created. If a channel then stops, the leader saves that with a mark of the loss, and opens its kernel again as after an accepted
one, which skips ids. The first version kept that knowledge in the verifying leader's memory, so a successor that found the loss
skipped nothing. Now any leader marks the first stop, and any leader that finds the mark skips the ids.

An independent test then found that a third replica, which had been cut off and never restarted, led without verifying. A replica now also
verifies, under a running kernel too, when a peer rejoins and no third voter has stayed reachable.

**Tests.** `leader_that_was_cut_off_finds_the_rollback_of_the_other_replicas`,
`rolled_back_shard_stops_an_idle_channel_at_once_and_reuses_no_vat_id`,
`rolled_back_shard_reuses_no_vat_id_if_its_second_leader_finds_the_loss`, which failed in two of three runs with the first version, and
`verification_finds_a_reused_number_also_after_a_failover`.

**Cost.** The first leadership of a shard after its node's restart usually writes a key and sends a probe for each other shard, and a new message
to a peer waits for that round trip. An unavailable peer is probed every 400 ms. The delay was not measured.

**What remains.** Ids are not skipped if the lost period left no trace on any channel, nor before the peer that shows
the loss has answered. Until then nothing distinguishes the rollback from a restart, and a skip at every restart would use up the ids.

If all disks of a cluster return to one time, no byte differs from a restart at that time, so no rule can refuse the one and permit the other.
`known_issue_shard_whose_voters_were_all_rolled_back_does_not_serve` shows it.
