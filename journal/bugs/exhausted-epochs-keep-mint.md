# 16,383 revocations made a mint irrevocable

**Found by** an independent test of the operator's tools. Version 0.2.0 has it too.

**Symptom.** The holder of a leaked account token called `revoke_mint` 16,383 times, and kept the last mint. The owner's `revoke_mint` then failed.

**Cause.** It also revokes the treasury, whose references have 14 bits for their epoch.

**Fix.** `revoke_mint` then moves the treasury through a cycle of 49,152 epochs that no reference can have. With a single one, an independent test found that a
revoked mint's waiting `redeem` still succeeded. A rate limit would only have delayed the exhaustion.

**Test.** `mint_can_be_revoked_after_the_last_revocation_of_the_treasury`,
`revoked_mint_loses_its_waiting_redemption_after_the_last_revocation_of_the_treasury`.

**Cost.** From then on `get_treasury` returns a revoked reference, and only `issue` and `redeem` reach the treasury.
A failed `redeem` that waits in another partition for an exact multiple of 49,152 revocations still moves its units.
