# `ledger upgrade` and `audit` omitted the ledgers that 0.2.0 had not listed

**Found by** an independent test of the update from 0.2.0.

**Symptom.** Of 1,001 running ledgers, 769 were upgraded and audited. Both commands succeeded.

**Cause.** In 0.2.0, a recovery call could run as a ledger's `Start` turn. Its `create_ledger` then failed, so shard 1 never
listed it. Both commands read that list, and no step of the update completed it.

**Fix.** `kenvat ledger upgrade` without an id first reconciles the list with every shard, which also completes later audits.
It changes no list unless every shard answers, because `reopen-channels` must report the ledgers that a shard has lost.

**Test.** `upgrade_registers_the_ledgers_that_an_earlier_release_did_not_list`, on a backup that 0.2.0 wrote with three such
ledgers.

**Cost.** The command reads every shard's vat records, accounts and published paths. If any shard is unavailable, it waits 8 s
longer, upgrades the listed ledgers that it can reach, and fails.
