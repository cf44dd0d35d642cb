# The rest of a cancelled fill had entries without a settlement

**Found** by an independent test (case `cancelled_fill_has_no_settlement`).

**Symptom.** Its `release` and `change`, and so the entry of `find_outcome`, could not be joined to the feed.

**Cause.** Only the receipt fell back on the settlement of the last fill.

**Fix.** The entries and the receipt take it from one place.

**Test.** `entries_of_a_cancelled_remainder_have_the_settlement_of_the_receipt`.
