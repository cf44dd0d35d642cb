# A lapsed acceptance let empty disks replace later turns

**Found by** reading the code.

**Symptom.** Two nodes started without their volumes, and stored an acceptance that lapsed before its era started. The shard continued on its intact
directories. When the two nodes later started without their volumes again, it did not wait, and lost the turns that the third replica lacked.

**Cause.** An empty replica counts as complete in the era that it has accepted. The command gave the control group the same era, and the cluster map then
made the shard enter it without the acceptance.

**Fix.** A shard's acceptance names the era after the command's, which no map has.

**Test.** `unfinished_acceptance_does_not_apply_after_the_cluster_map_has_started_an_era` lost committed values before.

**What remains.** A later command must choose another era, which it does if its clock is at least 2 s later.
