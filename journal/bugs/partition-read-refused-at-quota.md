# A partitioned ledger refused `get_balance` at `max_open_offers`

**Found by** an independent test of the ledger.

**Symptom.** A read that followed a transfer to another partition got `QuotaExceeded`.

**Cause.** Every waiting call counted as an open offer.

**Fix.** Calls that do not ask a policy have their own pool, which has an allowance but no quota.

**Test.** `call_that_waits_for_a_partition_needs_no_quota_of_offers`.
