# The manual omitted that a revoked spending facet accepts `close`

**Found by** an independent test of the rights.

**Symptom.** After `revoke_purse`, `close` on an old spending facet succeeded, although the manual said that every call fails with `Retired`.

**Cause.** The facet has a record of its own, which counts towards its creator's `max_purses` and gets no new reference. `close` is the only way to free it, and affects neither the
purse nor its units.

**Fix.** The behavior is unchanged, and `docs/leak-recovery.md` names the exception.

**Test.** `revoked_spending_facet_can_only_be_closed`.
