# Lost ledgers left the list of ledgers without a report

**Found by** reading the code, and reproduced on a cluster.

**Symptom.** After a rollback of several shards, the runs of `reopen-channels --yes` did not name every lost ledger. After an interrupted
one, `ledger upgrade` unlisted them and named none.

**Cause.** A reconciliation sends checks to every shard. Those for a stopped channel were delivered when a later command reopened it, which
was before that command read the list that it compares. `ledger upgrade` compared no lists. The text also abbreviated a long list.

**Fix.** Both commands read the list before they change anything, and name every ledger that has left it.

**Tests.** `reopening_names_the_lost_ledgers_of_every_shard` and `upgrade_after_an_interrupted_reopening_names_the_lost_ledgers` failed before.

**What remains.** A command that is interrupted after a removal, and before its report, names nothing. The audit that the runbook saves first lists the ledger.
