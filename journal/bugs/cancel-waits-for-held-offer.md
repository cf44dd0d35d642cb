# A cancel waited for a whole outage behind a held offer

**Found by** an independent test of the ledger (case `cancel_of_held_offer_waits_for_outage`).

**Symptom.** An offer was held at its entry, behind a payment through a spending facet of an unavailable shard. Its `cancel_offer` had no answer until that shard returned.

**Cause.** The cancel could not overtake an offer that its purse's shard did not know yet.

**Fix.** After its 3 s, the cancel ends such offers at the entry, unless both only wait for the same congested flow.

**Test.** `cancel_ends_an_offer_that_is_held_behind_a_facet_of_an_unavailable_shard`.
