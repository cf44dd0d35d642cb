# A repeated `revoke_token` denied a token that still worked

**Found** by reading the code.

**Symptom.** While the token's shard was unavailable, the first `revoke_token` waited, and a repeat answered that the account
had no such token. A repeated `unpublish` did the same while the directory still had the path.

**Cause.** The home deleted its own record first, and answered a repeat from that alone.

**Fix.** The home remembers the token's shard until that has confirmed, and a repeat waits for it too. `unpublish` of an
unknown name gets its error from the directory, behind any earlier removal.

**Test.** `repeated_removal_is_not_answered_while_another_shard_has_the_token_or_the_path`.

**Cost.** One new table.
