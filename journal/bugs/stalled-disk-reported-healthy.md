# A follower whose disk hung was reported as healthy

**Found by** an independent test of the operator's commands. 0.2.0 has it too.

**Symptom.** The syncs of a node that led no shard blocked for 180 s. `status`, `status --wait`, `/readyz` and the metrics showed three healthy
replicas, so the next step of a rolling restart stopped every shard.

**Cause.** A leader reported a follower as lagging only if it could not *send* it every committed entry, and the window holds 4 MiB. The worker itself told
only the controller of its stalled disk.

**Fix.** A follower that has owed a response for 5 s is lagging too. A worker with a write that is 5 s old raises `storage_fault` and is not ready.
Votes, commits and evacuations are unchanged.

**Tests.** `voter_with_a_stalled_disk_is_reported_as_lagging_until_it_acknowledges` and `node_whose_disk_stays_stalled_raises_an_alarm_and_is_not_ready`
failed before. `voter_that_acknowledges_slowly_or_is_idle_is_not_reported_as_lagging` guards against false reports.

**Cost.** During such a stall `status` exits with 1, and a load balancer drops the node.

**An idle disk.** A hang showed only once something was written. A worker that has written nothing for 10 s now writes an empty frame, so it shows within 15 s. That costs 35 MB
a day, within the log's limits. Test: `idle_node_whose_disk_hangs_is_not_ready`.

**Limit.** A shard whose commits wait for a lagging voter counts as degraded, not as unavailable.
