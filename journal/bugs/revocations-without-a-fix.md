# Two rights that outlast their revocation

**Found by** reading the manual, which describes both. Both stay open.

## A restore undoes later revocations of purses and mints

A reference that was revoked after a backup works again in its restore, if its holder had stored it before the backup.

The backup has the same bytes whether or not the revocation followed, and the old cluster may be gone. A restore can therefore revoke all references or none. It offers that choice for
tokens, which the operator can issue again. References to purses are inside contracts and open offers, for which nobody could replace them, so revoking all would end every contract that
holds one. A restore from the continuous archive keeps every revocation up to its time.

**Test.** `known_issue_purse_that_was_revoked_after_a_backup_stays_revoked_in_its_restore`.

## A policy that a thief has set survives `revoke_mint`

If a ledger's policy is deleted, the holder of a leaked mint can set its own. The new mint cannot replace that one until the operator deletes it.

The ledger sees the same calls whether a thief or the issuer sets a policy before a revocation. If a revocation permitted another replacement, any issuer could remove a third party's policy
by revoking its own mint, and holders rely on the rule that a policy which exists is never replaced. Only the operator can tell the two cases apart.

**Test.** `known_issue_new_mint_replaces_the_policy_that_a_revoked_one_has_set`.
