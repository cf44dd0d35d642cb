# `detach()` with an open offer ended a Node process

**Found by:** an independent test of the clients (case `detach_with_open_offer_crashes`).

**Symptom:** The process exited before it sent the offer.

**Cause:** `makeOffer` creates the promise `receipt`, whose rejection nobody handled.

**Fix:** That promise is marked as handled.

**Test:** `test_offer_stays_open_after_a_detachment_that_ignores_its_receipt`.
