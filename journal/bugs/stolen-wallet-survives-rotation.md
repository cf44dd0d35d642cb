# A stolen wallet reference survives the leak runbook

**Found by** an independent test of accounts (cases `stolen_wallet_survives_runbook` and `wallet_creation_survives_rotation`).

**Symptom.** The holder of a leaked token stores the result of `get_wallet` in another account. After the rotation, the revocations and the wallet's replacement,
its `get_contents` returns the new spending facet.

**Cause.** A wallet's reference had no generation, and a replacement keeps it.

**Fix.** A rotation raises the home's `wallet_generation`, and a reference has the value at its issue as the index of its vat. An earlier one works only in a session of
a token that the home lists for that wallet, so no user is logged out. A change that the old home has requested, and that has not taken effect, fails.

**Cost.** A rotation does this from `finalize-upgrade` on. References from before a rotation under 0.4.0 end with the next one.

**Tests.** `rotation_ends_every_reference_to_a_wallet_but_not_its_listed_tokens` and `rotation_ends_the_changes_that_wait`.
