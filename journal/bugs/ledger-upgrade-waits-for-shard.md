# `ledger upgrade` never ended if a shard failed during it

**Found by** an independent test of the operator's tools.

**Symptom.** Two nodes died after the first of 72 ledgers was upgraded. The command printed nothing, and had not ended after 90 s. With an outage from the start, each ledger of such a shard took 8 s.

**Cause.** Only the query before each upgrade had a timeout, and no result of it was kept.

**Fix.** The command probes a ledger's shards during its upgrade, which has no limit of its own. A shard that gives no answer for 16 s fails all of its ledgers.

**Test.** `ledger_upgrade_ends_if_a_shard_fails_during_it` failed before.

**An outage of shard 1.** Every probe passes through shard 1, so an independent test of the commands saw a pause of that shard fail most ledgers, in the names of healthy shards.
After 8 s the command now probes shard 1 itself for up to 8 s, and gives the other shard its second 8 s only once that has answered.
`ledger_upgrade_names_no_available_shard_if_the_root_shard_fails_during_it` failed before.
