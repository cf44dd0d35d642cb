# The operator could not find or refund a postponed offer

**Found** by an independent test (case `deferred_offer_escapes_refund`), as the part of it that needs an outage.

**Symptom.** While the shard of its destination was unavailable, a funded, binding offer was in no listing, so its units could not be returned and
seized.

**Cause.** The listings and `refund_offer` read only the store of open offers.

**Fix.** They also read the postponed ones, whose state is `awaiting_policy`.

**Test.** `operator_lists_and_refunds_an_offer_that_waits_for_the_shard_of_its_destination`.
