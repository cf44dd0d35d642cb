# A keyed withdrawal returns a thief's purse

**Found by** an independent test of the rights.

**Symptom.** The holder of a leaked token withdraws 0 under a key that the owner will use, such as `wallet-42`, and keeps the purse. After the rotation and `revoke_mint`, the
owner's first `withdraw` with that key returns this purse, and the thief takes what is paid into it. Version 0.2.0 has the bug too.

**Cause.** A key's scope is the account and the purse, without the epoch, and its stored result is a full reference.

**Why it is open.** The ledger sees the same calls whether the thief or the owner used the key before the revocation. No fix was built, because each of these breaks a promise to an owner:

| A repeat from a later epoch | Why not |
|---|---|
| Runs again | The withdrawal takes effect twice. |
| Fails | A backend loses the purse that its key names, although the manual says that keys stay. |
| Revokes the stored purse, and returns its new reference | The user to whom the owner gave that purse loses it. |

The runbook now revokes every purse that `recover_purses` lists, which includes the thief's. The key then returns a revoked reference, which `revoke_purse` accepts.

**Tests.** `known_issue_keyed_withdrawal_returns_a_purse_from_before_the_revocation` is expected to fail. `revoking_every_recovered_purse_revokes_the_results_of_keys` follows the runbook.

**Closed** by the [native ledger](../native-ledger.md), which answers such a repeat with `Conflict`.
