# `offer list --ledger` listed nothing for the id of a later partition

**Found by** an independent test of the operator's tools.

**Symptom.** `audit ID` showed a hold, but `offer list --ledger ID` succeeded with no offer.

**Cause.** Offers name a ledger by its first partition, and the escrow compared the filter with that id.

**Fix.** The escrow takes any partition for its ledger, as the other commands do.

**Test.** `filter_selects_a_ledger_by_any_of_its_partitions` failed before.
