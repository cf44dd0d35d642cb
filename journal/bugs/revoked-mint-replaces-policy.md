# A revoked mint's waiting `replace_policy` took effect

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** The deleted policy's shard was unavailable, so a leaked mint's `replace_policy` waited for the proof of deletion. `revoke_mint` answered, and `get_info`
named the old policy. When the shard returned, the thief's policy was installed.

**Cause.** A revocation ends the waiting operations that name a revoked purse. The mint's others name the treasury, and this one named none.

**Fix.** It names the treasury, in a lane of its own, so that it delays no other call. So does one that an upgrade imports from 0.2.0.

**Test.** `revocation_of_the_mint_fails_its_waiting_replacements_of_the_policy`.

**Cost.** `revoke_purse` of the treasury fails a waiting replacement too, as it does a waiting `issue`. No format changed.
