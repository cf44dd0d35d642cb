# A deposit from a spending facet overtook the payment into its purse

**Found by** an independent test of the ledger.

**Symptom.** `payer.transfer(customer, 10)` had to wait, and the same caller's `till.deposit(customer's spending facet, 10)` then
lacked funds. The customer was in another partition.

**Cause.** A waiting call is ordered by the ids of its purses. A spending facet has an id of its own, and only its partition knows
its purse.

**Fix.** Such a deposit or redemption keeps its order with all calls of its caller that name any purse of that partition.

**Tests.** `deposit_from_a_remote_spending_facet_follows_the_payment_into_its_purse`, and the comparison with an ordinary ledger,
which now also passes facets as arguments.

**Cost.** While such a deposit is in progress, its caller's transfers to that partition wait for it.
