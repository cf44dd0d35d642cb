# An outage of the store made an intact backup missing, and then failed

An independent test of the operator's tools made the object store answer 503. `GET /v1/backups/NAME` gave 404, a `PUT` started a job, and that job's
failure was reported after the store had recovered.

**Cause.** The gateway took every read error for a missing manifest, and preferred its last job to the store.

**Fix.** A read error gives 503 and starts nothing. A damaged manifest, which gave 404, is such an error too.

**Test.** `backup_in_an_unreadable_location_is_neither_missing_nor_failed`.
