# A node that missed the start of an era reported a storage fault

**Found by** an independent test of the operator's tools.

**Symptom.** A node that was down during `reopen-channels --yes` reported `storage_fault` while it copied its replicas, so `kenvat status` failed.

**Cause.** A replica of an earlier era was discarded like a damaged one, and all kept files raised the alarm.

**Fix.** Its files are still kept until the copy ends, but raise no alarm.

**Test.** `replica_that_is_down_during_the_start_of_an_era_reports_no_storage_fault` failed before.
