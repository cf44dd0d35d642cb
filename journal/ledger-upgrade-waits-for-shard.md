# `ledger upgrade` never ended if a shard failed during it

**Found by** an independent test of the operator's tools.

**Symptom.** Two nodes died after the first of 72 ledgers was upgraded. The command printed nothing, and had not ended after 90 s. With an outage from the start, each ledger of such a shard took 8 s.

**Cause.** Only the query before each upgrade had a timeout, and no result of it was kept.

**Fix.** The command probes a ledger's shards during its upgrade, which has no limit of its own. A shard that gives no answer for 8 s fails all of its ledgers.

**Test.** `ledger_upgrade_ends_if_a_shard_fails_during_it` failed before.
