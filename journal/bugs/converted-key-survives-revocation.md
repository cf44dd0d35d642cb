# A converted key returned a thief's purse after a revocation

**Found by** an independent test of the update (case `converted_key_survives_revocation`).

**How it showed.** After `revoke_purse`, the owner's keyed `withdraw` returned the purse that a thief had created with that key under 0.3.0.

**Cause.** A Wasm ledger did not record the epoch of a key, and the service skipped the check of such a key for good.

**Fix.** A converted key has the epoch that its purse had at the conversion. For ledgers that 0.4.0 has converted, the stored times of the
revocations give it.

**What remains.** A key from before a revocation that the Wasm ledger itself has made still returns its purse, as it did then, for at most 31 days.
The first attempt refused every converted key of a purse that was ever revoked. The model test of the conversion then failed: an owner's
repeat of a key from after that revocation got `Conflict`. The two have the same stored state, so no rule can answer both correctly.

**Tests.** `converted_key_returns_no_purse_after_a_revocation`, and
`known_issue_converted_key_returns_no_purse_after_a_revocation_by_the_wasm_ledger`.
