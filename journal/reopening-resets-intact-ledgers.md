# `reopen-channels --yes` reset the ledgers of an intact shard

**Found by** reading the change that lets the command be repeated. No release has this fault.

**Symptom.** With the number of a shard that had never lost anything, the command succeeded and reset every partitioned ledger
there. A reset abandons the calls between partitions that are in progress.

**Cause.** The command could not tell an interrupted reopening from none.

**Fix.** It resets only if the shard has a record of an accepted loss, which is committed before any channel is reopened.

**Test.** `reopening_resets_no_ledger_of_a_cluster_that_has_lost_nothing`.

**Cost.** One more field in the answer to an operator's query of payouts.
