# The benchmark reported violations on a reused deployment

**Found by** an independent test of the operator's tools. A run was killed with 12 open offers, and the next run on its
deployment reported 12 purses with too many units. This is the mechanism that [account-credit](../account-credit.md)
suspected behind two runs on 200 machines, which cannot be traced any more.

**Cause.** A reused run takes the balances that it reads as its initial amounts. A balance excludes holds, so each later
refund of an old offer looked like created units. The ledgers were right.

**Fix.** Before any generator reads a purse, all wait until the audits show no hold.

**Test.** `run_waits_for_the_offers_of_an_interrupted_run`. **Cost:** a reused run starts with an audit of every ledger.

The help of `kenvat bench` also named a default for `--profile`, which that command deliberately lacks
(`help_does_not_promise_a_default_cluster`).
