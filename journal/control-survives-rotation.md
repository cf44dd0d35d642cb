# A stolen control reference survives a rotation (open)

**Found by** reading the leak runbook.

**Symptom.** The holder of a leaked token calls `recover_control` and stores the result in another account. After the rotation it
can still read that contract's log, delete it, or upgrade it if it is upgradable.

**Cause.** A control reference is the contract's id at its shard's kernel, and has no epoch.

**Why it is open.** An epoch would have to reach every shard before the rotation answers, and would also end the control references
that the owner and its contracts hold: a thief can read the very same reference from the account's names. The manual of 0.2.0 promises that a
reference which has been passed on keeps working after a rotation, so this was not built. The runbook replaces the contracts instead, which the owner must do anyway unless
it has checked their code: the thief could have upgraded them before the rotation.

A policy that the thief has set also survives, but the operator can delete it, and the runbook now says so.

**Tests.** `known_issue_control_reference_survives_a_rotation` is expected to fail. `operator_and_issuer_replace_the_policy_that_a_thief_has_set`.
