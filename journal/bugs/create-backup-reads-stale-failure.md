# A repeated `createBackup` reported the failure of an earlier job

**Found by** a review of the TypeScript client.

**Symptom.** A backup failed on one node, and a second call started it on another. A poll that reached the first node, as behind a load balancer,
made that call fail with the old cause while its own job was running.

**Cause.** A node reports its last job's failure until it starts another, and the answer did not identify the job.

**Fix.** The states `running` and `failed` have a `job_id`. The client treats the failure of a job that its `PUT` did not return like `NotFound`.

**Cost.** The HTTP API has one more field. A client or a node without it behaves as before.

**Tests.** "createBackup ignores the failure of an earlier job on another node" failed before. `failed_backup_has_the_job_id_of_the_request_that_started_it` covers the node.
