# `restore --keep-tokens` lifts the block of an earlier `--revoke-tokens`

**Found by** an independent test of backups (case `second_restore_lifts_export_block`).

**Symptom.** A stored reference to the home of an account that was not rotated since the first restore can export a token after the second.

**Cause.** A restore that keeps the tokens deleted the record of the revoked serial numbers, because a salvaged shard may number its tokens from below them.

**Fix.** It clears only the entries of the other shards of a forced salvage. A shard's own entry, on which the block depends, is in the same state as its serial numbers.

**Test.** `restore_that_keeps_the_tokens_keeps_the_block_of_one_that_has_revoked_them`.
