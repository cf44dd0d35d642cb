# A group with over 4,096 items opened, but could never settle

**Found by** an independent test of the escrow (case `large_group_never_settles`).

**Symptom.** Two offers of a group gave 2,500 items each. Their only possible settlement got `LimitExceeded`, and both stayed held until their deadlines.

**Cause.** A settlement is limited to 4,096 items, and nothing linked the offers of a group before it.

**Fix.** From format version 5, each offer of a group with items has a row with their number, and the offer that exceeds the limit is declined. A higher limit would have put up to
262,144 items into one step of a ledger, and an equal share for each offer would have refused uneven groups that can settle.

**Test.** `offer_that_makes_its_group_too_large_to_settle_is_declined` failed before.

**Cost.** One scan, one put and one deletion for such an offer. Other offers pay one branch.
