# A restore revives the tokens that were revoked after its backup

It is a documented limit, found by reading the code.

**How it shows.** A token is exported before a backup and revoked after it. It opens a session in the restored cluster.

**Cause.** The revocation is a turn after the backup, and is lost like every other.

**Why no fix is possible.** A restore has only the backup, whose bytes are the same whether or not a token was revoked later, and the old
cluster may no longer exist. It must therefore keep all tokens or none. The manual promises that they remain, and revoking all would
lock every client out of the restored cluster, since a backup has only their hashes. The administrator token and the join token are new.

**Test.** `known_issue_token_that_was_revoked_after_a_backup_stays_revoked_in_its_restore` is expected to fail.

**Closed** with the [salvage](../salvage.md). `kenvat restore` needs `--revoke-tokens` or `--keep-tokens`. Test: `restore_revives_a_token_that_was_revoked_after_its_backup_only_on_request`.

**Still open** for purse and mint references, for the same reason. Revoking all of them would also end those that contracts hold, and nothing could give those new ones. Test:
`known_issue_purse_that_was_revoked_after_a_backup_stays_revoked_in_its_restore`.
