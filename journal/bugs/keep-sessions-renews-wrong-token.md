# `--keep-sessions` could renew a token that the account had exported

**Found** by reading the code.

**Symptom.** An account exported a token with the label `account` and revoked the operator's. `rotate_token` with
`keep_sessions` then gave the operator's new secret to that token, with its sessions and its restriction.

**Cause.** The operator's token was identified as the oldest one for the home, if it had that label.

**Fix.** The home records the serial number of the operator's token. For an older home it does so before the next export.

**Test.** `keep_sessions_renews_only_the_token_that_the_operator_has_issued`.
