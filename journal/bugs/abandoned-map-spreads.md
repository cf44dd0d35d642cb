# A returning directory spreads the cluster map of an abandoned history

**Found by:** a test of [forks](../forks.md) on real nodes.

**Symptom:** All disks were rolled back, and the cluster continued. One directory from before the rollback then returned. The shards stopped, as they must. But every node also adopted that
directory's map, with its placements, its removed node and its administrator token. Erasing the directory no longer ended the fork, and the current token was refused. A salvage, which needs
no token, kept every turn.

**Cause:** Maps are ordered by their version alone, so that a control group that was rolled back continues from the newest map that it has distributed. A map does not record which earlier
one it continues.

**Fix:** The map lists the leaderships of the control group that wrote it. A worker adopts a peer's map only if it continues its own, and any other only from the control group, which
sides with most of the nodes ([forks](../forks.md#the-cluster-map)).

**Tests:** `returning_directory_does_not_replace_the_admin_token`, `returning_directory_adopts_the_map_of_the_cluster`, `rolled_back_control_group_continues_from_the_map_of_the_other_nodes`.
