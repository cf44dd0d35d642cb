# A backup reported the time of its first attempt

**Found by** an independent test of the operator's tools.

**Symptom.** After a node's restart had made a backup start again, it held transfers from 14 s after its stated time. An operator who repeats the receipts since then pays those twice.

**Cause.** The manifest had the time at which the command began.

**Fix.** It has the time just before the holds of the attempt that succeeds.

**Test.** `backup_has_the_time_of_its_last_attempt` failed before.
