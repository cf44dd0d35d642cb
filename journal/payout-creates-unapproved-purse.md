# A payout creates a purse that the policy would refuse (open)

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** An account that a policy has blocked makes an offer in another ledger, and names the public facet as its `destination`. Its payout goes to a new
purse of that account, and no request to the policy has named it. Its own debits are still vetoed.

**Cause.** Two promises conflict: a policy approves each new purse, and it cannot block or delay a payout. A payout to an unusable destination needs a new purse.

**Designs that were worked through.** None was built. Refusing a `destination` that is no purse closes nothing, because any shop's deposit facet does the same once it is
restricted or has expired. Asking the policy at the payout lets it keep one side of a settled swap unpaid. Asking it before the escrow accepts the offer would work, and
likewise before a fee, but adds a round trip to the wanted ledger to every offer, and sends existing policies requests that they would have to approve.

**Test.** `known_issue_payout_creates_a_purse_that_the_policy_would_refuse` is expected to fail.
