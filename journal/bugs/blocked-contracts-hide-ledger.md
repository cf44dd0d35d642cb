# Blocked contracts hid a blocked ledger

**Found by** a review of the metrics.

**Symptom.** With 16 older blocked vats on its shard, a blocked ledger was in neither `kenvat status` nor `alarms_by_kind{kind="blocked_ledger"}`.

**Cause.** Both kinds shared one limit of 16 alarms per shard.

**Fix.** Each kind has its own limit. The limit bounds the size of a status, so `alarms_by_kind` still counts at most 16 vats of a kind per shard.

**Test.** `older_blocked_contracts_do_not_hide_a_blocked_ledger` failed before.
