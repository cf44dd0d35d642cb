# A stolen control reference survives a rotation

**Found by** reading the leak runbook.

**Symptom.** The holder of a leaked token calls `recover_control` and stores the result in another account. After the rotation it
can still read that contract's log, delete it, or upgrade it if it is upgradable.

**Cause.** A control reference is the contract's id at its shard's kernel, and has no epoch.

**Why no rotation can fix it.** The manual of 0.2.0 promises that "a reference that has been passed on keeps working after its giver's token is rotated". The thief and the owner
use the same token, so the cluster sees the same calls whether the owner gives a control reference to a partner or the thief gives one to an accomplice. Any rule that a
rotation applies ends both references or neither. Three rules were examined, and none was built:

| The rotation ends | Why not |
|---|---|
| The references that `recover_control` issued under the replaced token | The thief does not need that method. `kenvat deploy` saves the reference from `spawn` under a name, which `get_reference` returns to any holder of the token. Owners also store and pass on recovered references, as the storefront does, and those would stop working. |
| Also those that `get_reference` returned | That is how an owner obtains the reference that it passes on. A thief can also ask any contract that returns its control. |
| Every control reference of the account | It ends the thief's, but breaks the promise for every partner and every contract that manages others, with no way to tell them apart. The epoch would also have to reach every shard before the rotation answers, so one unavailable shard would block the response to a leak. |

References to the home are the exception since 0.3.0, because the home is the authority for every other revocation.

Only the owner knows which contracts are affected. A method like `revoke_mint` for one contract would keep the promise, but it is a new feature that needs an epoch in the vat's record and in the
reference, whose object id the vat id fills. It would not make the contract trustworthy either: the thief could have upgraded it before the rotation. The runbook therefore
replaces the contracts.

A policy that the thief has set also survives, but the operator can delete it, and the runbook now says so.

**Fix.** The third rule was built after all, because a leak must be recoverable: see [control-generations](../control-generations.md).

**Tests.** `control_reference_ends_with_a_rotation`, and `kernel/tests/messaging/control_rotation.rs`.
