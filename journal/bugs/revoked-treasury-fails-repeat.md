# Revoking the treasury failed the waiting repeat of a paid key

**Found by** an independent test of the ledger.

**Symptom.** A keyed payment to the treasury had succeeded. Its repeat waited in a partition, and got `Retired` at `revoke_mint`.

**Cause.** A waiting call whose purse is revoked is served at once, so that a repeat finds its key and any other call fails by
its reference. The mint's methods name the treasury without a reference, so all calls that named the treasury were failed instead.

**Fix.** They are served too. `issue` and `redeem` check for the revocation themselves, after the key.

**Test.** `waiting_repeats_get_their_outcomes_although_the_treasury_is_revoked`.
