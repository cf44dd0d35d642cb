# At `max_shard_ledger_bytes`, `create_ledger` blamed another quota

**Found by** an independent test of the limits.

**Symptom.** The creation of an ordinary ledger failed with `TurnFailed` and `heap size 131072 exceeds max_heap_bytes 16960`. The manual promises `QuotaExceeded`, and
`max_heap_bytes` does not apply to ledgers.

**Cause.** What remains of the quota is the heap limit of the ledger's `Start` turn, and the creator got the sandbox's text for every failure of that turn.

**Fix.** A ledger's `Start` turn that exceeds its heap limit is answered with the refusal that a partitioned ledger gets.

**Test.** `ledger_that_exceeds_the_ledger_bytes_is_refused_with_that_quota` failed before.
