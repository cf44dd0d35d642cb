# A payout creates a purse that the policy would refuse

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** An account that a policy had blocked made an offer in another ledger, and named the public facet as its `destination`. Its payout went to a new
purse of that account, and no request to the policy had named it. An agent could do the same with a fee. Its own debits are still vetoed.

**Cause.** Two promises conflict: a policy approves each new purse, and it cannot block or delay a payout. A payout to an unusable destination needs a new purse, and any
object of a ledger counted as an unusable destination.

**Partial fix.** A ledger refuses an offer, and the escrow a fee, whose `destination` never was a purse. No manual had permitted that. The public facet alone therefore
yields no purse. Offers that are already open are paid as before, and a ledger checks new ones only once it is upgraded.

**What remains.** An account that has any facet of anyone's purse, such as a shop's deposit facet, can restrict it or let it expire, and name that.

**Why no compatible fix exists.** Take a policy that vetoes every `create_purse`, and an offer whose destination is read-only or expires. The manual of 0.2.0 accepts that offer, promises its payout in
a new purse of the offer's account, and gives the policy no say once the hold exists. A fix must refuse the offer, withhold the payout or give it to someone else, and each breaks a program that relies on that promise.
Withholding it would also leave one side of a settled swap unpaid. The way forward is an option with which a new ledger has the policy approve each offer that wants its units, which is a new feature.

**Tests.** `object_that_is_no_purse_is_refused_as_the_destination_of_an_offer_or_a_fee`. `known_issue_payout_creates_a_purse_that_the_policy_would_refuse` is expected to fail.
`payout_to_unusable_destination_becomes_a_new_purse` no longer names the mint, and `payouts_beyond_the_purse_quota_share_one_recoverable_purse` names a read-only facet instead of the public one.
`payout_to_an_object_that_is_no_purse_becomes_a_new_purse` covers the offers that the code of 0.2.0 accepts, with and without an upgrade before their payout.

**Cost.** A program that named the public facet must create a purse first.

**Closed** by the [native ledger](../native-ledger.md), which gives no reference to that purse before the policy has approved it.
