# The storefront paid a late repeat again

**Found by:** reading the code.

**Symptom:** A request that was repeated after its idempotency key had been forgotten was paid twice.

**Cause:** The key was the only record of the request.

**Fix:** The first attempt stores a named reference whose expiry is an hour before the key can be forgotten. Every
attempt pays through a reference with that expiry, and a later one gets 410.

**Test:** "a request is not paid again after the ledger has forgotten its key".

**Cost:** Each payment takes up to six more calls, and one name of the account for good.
