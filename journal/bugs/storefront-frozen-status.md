# The storefront answered 403 during `replace-mint`

**Found by:** an independent test of the clients.

**Symptom:** 40 of 1,075 payments got 403, which is final, and their repeats then paid.

**Cause:** `replace-mint` freezes the ledger. A frozen ledger answers `Forbidden`, but leaves the key unused.

**Fix:** That error gives 503, also for a freeze by the operator.

**Test:** "a payment during replace-mint gets 503, and its repeat pays".
