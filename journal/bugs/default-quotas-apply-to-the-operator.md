# The default quotas apply to the operator

**Found by** independent tests of the feed and of the command line (cases `default_quota_erases_feed` and `default_quota_locks_out_operator`).

**Symptom.** A lower default of `max_shard_ledger_bytes` deletes the feed of settlements. A default of 0 for `max_sessions`, or for another quota of sessions, locks the administrator out for good.

**Cause.** The operator's account inherited the defaults like a tenant.

**Fix.** The operator and the system derive their quotas from the built-in values. A cluster that is locked out works again after the update.

**Test.** `default_quotas_do_not_apply_to_the_operator` sets every default to 0.
