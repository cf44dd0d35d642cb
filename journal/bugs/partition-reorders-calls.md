# One caller's calls to one partition took effect out of order

**Found by** an independent test of the ledger.

**Symptom.** After `source.transfer(wallet, 5)` had to wait, `wallet.get_balance()` answered 0 and `wallet.transfer` lacked funds. Under a
policy, `get_balance` missed an earlier `deposit`.

**Cause.** An operation was queued only under its source.

**Fix.** A call also waits for its own caller's earlier calls that name its purse as their destination. Other callers do not, or any
payer could stall a shop. A deposit from another partition sends its result back to its own partition, which so learns when
it has ended, also from a partition that runs 0.2.0. The same rule orders the operations that wait for a policy.

**Test.** `model` and `ledgers::call_order` in the contract tests, including `read_follows_its_callers_deposit_under_a_policy`.

**Cost.** A deposit or redemption from another partition takes one more commit. One caller's such deposits into a purse run one
at a time if the purse has a listener or the ledger a journal, since those show their order. Under a policy, one caller's
payments to the same purse now wait for each other.
