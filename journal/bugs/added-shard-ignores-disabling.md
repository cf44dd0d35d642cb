# An added shard lets a disabled account pay

**Found by** an independent test of accounts (case `added_shard_ignores_disabling`).

**Symptom.** While an account's home is unavailable, a shard that is added takes purses without knowing that the account is disabled, or its quotas.

**Cause.** A new shard got a copy of all overrides before its first vat or account, but not before its first purse.

**Fix.** A shard without vats, homes or ledgers holds a ledger's request to register, and first copies the overrides from the shard that has sent it. A copy also no longer replaces the empty
overrides that `account enable` leaves, which could disable an account again.

**Cost.** One round trip before an empty shard's first purse, from `finalize-upgrade` on, and the test of a flag for each message to a ledger service.

**Test.** `added_shard_takes_no_purse_before_it_knows_the_disabled_accounts`.
