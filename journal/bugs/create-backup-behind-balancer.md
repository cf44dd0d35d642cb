# Behind a load balancer, `createBackup` started several jobs

**Found by:** an independent test of the clients.

**Symptom:** One call ran two or three backups, of which one succeeded. The others made the next call fail with `Conflict`.

**Cause:** Only one node knows a running backup. The TypeScript client took any other node's `NotFound` for the loss of the job.

**Fix:** It starts again only after 50 such answers in a row, and keeps trying if that gets `Conflict`. A balancer that spreads polls over dozens of
nodes can still cause a second job, and only one of them succeeds.

**Test:** "createBackup starts one job behind a load balancer".

**Cost:** After the failure of its node, a backup starts again 10 s later.
