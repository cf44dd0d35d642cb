# A deposit from a spending facet overtook the payment into its purse

**Found by** an independent test of the ledger.

**Symptom.** `payer.transfer(customer, 10)` had to wait, and the same caller's `till.deposit(customer's spending facet, 10)` then
lacked funds. The customer was in another partition.

**Cause.** A waiting call is ordered by the ids of its purses. A spending facet has an id of its own, and only its partition knows
its purse.

**Fix.** The facet's object id now has a 14-bit hash of its purse. Such a deposit or redemption keeps its order with the calls of its
caller that name a purse with that hash in that partition. A first version took every purse of the partition, and an independent
test found that it made alternating charges and payments 100 times slower, and spread an outage to unrelated purses.

**Tests.** `deposit_from_a_remote_spending_facet_follows_the_payment_into_its_purse`, and the comparison with an ordinary ledger,
which now also passes facets as arguments. `waiting_deposit_from_a_spending_facet_delays_no_payment_to_another_purse`,
`deposit_from_a_spending_facet_of_the_old_code_keeps_its_order`.

**Cost.** A reference that 0.2.0 made has no hash, so it still has those costs, until its owner replaces it with the one from `recover_purses`.
