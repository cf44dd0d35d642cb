# One slow sync at a start cancels the resumption after a clean stop

**Open.** Found by an independent test of replication (case `slow_sync_blocks_resumption`).

**How it shows.** After a clean stop one node stays away, and another's disk stalls for some seconds while a third starts. The shards that the
starting node shares with the absent one wait for that node or an operator.

**Cause.** The stalled peer's report makes the starting process request `ResumeRequest::UnsyncedPeer`. `ResumePermit::handle_request` records that
without the epoch of the clean stop, and ignores the same process's later `CleanStop`. A fix changes a safety rule, and needs the model of resumptions.

**Test.** `known_issue_late_replica_resumes_although_a_disk_of_another_shard_has_stalled`, with the control `late_replica_resumes_after_a_clean_stop`.
