# No account listed the open offers of a deleted one

**Found** by an independent test (case `inherited_offers_are_unlisted`).

**Symptom.** The heir owned their units, but `account offers` and `offer list --account` omitted them.

**Cause.** Both compared the account that had made the offer.

**Fix.** Both follow the heirs. The offers keep their account, because groups and the rule for withheld purses depend on it, and they are not
refunded, because they may be binding.

**Test.** `heir_lists_the_offers_of_deleted_accounts`.

**Cost.** A listing looks up the status of each account with offers in an escrow, and is charged a scan for that.
