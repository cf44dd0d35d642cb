# `account usage ID` refused a deleted account

**Found by** an independent test of the reports (case `deleted_account_usage_refused`).

**Cause.** The command looked up an id like a name, although the rows outlive the account.

**Fix.** An account's id needs no account.

**Test.** `usage_of_a_deleted_account_is_reported_by_its_id`.
