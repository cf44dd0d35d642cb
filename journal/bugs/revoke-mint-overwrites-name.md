# `ledger revoke-mint` replaced the name of a purse

**Found by:** reading the code.

**Symptom:** `kenvat ledger revoke-mint treasury` saved the new mint as `treasury`.

**Cause:** `revoke_mint` accepts any reference into the ledger, and the command saved its result under the given name.

**Fix:** The command first checks that the name is a mint, or a revoked one. `recover-mint` no longer replaces a name
that was taken after its check.

**Test:** `revoke_mint_replaces_only_the_name_of_a_mint`.
