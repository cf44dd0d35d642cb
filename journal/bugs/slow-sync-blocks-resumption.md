# One slow sync at a start cancelled the resumption after a clean stop

**Found by** an independent test of replication (case `slow_sync_blocks_resumption`).

**How it showed.** After a clean stop one node stayed away, and another's disk stalled for some seconds while a third started. The shards that the
starting node shared with the absent one waited for that node or an operator.

**Cause.** The stalled peer's report made the starting process request `ResumeRequest::UnsyncedPeer`. The permit then forgot which process it had recorded
before, so it could not judge the same process's later `CleanStop`. An operator's request had the same effect.

**Fix.** The permit stores the earliest stop from which its process may resume, which is the previously recorded process. The order of a process's requests no longer matters.
The encoding is the same. Release 0.4.0 accepts only a stop with exactly the stored epoch, which is safe too.

**Tests.** `late_replica_resumes_although_a_disk_of_another_shard_has_stalled` failed before. The model of resumptions runs the permit's own code.
