# A ledger whose home was lost kept paying

**Found** by an independent test (case `lost_ledger_keeps_paying`).

**Symptom.** After a forced salvage, its purses on other shards transferred and traded, and no command could freeze it.

**Cause.** Every repair went through the ledger's home.

**Fix.** In `reconcile_registry`, each shard repeats one registration for each of its ledgers, and freezes those that their home does not know. That
also covers a ledger that the root shard has lost too, which no list names.

**Test.** `reconciliation_freezes_the_purses_of_a_ledger_that_its_home_has_lost`.
