# After a loss of state, a new account got another's home

**Found** by an independent test of the operator's tools.

**Symptom.** Shard 1 lost the creation of an account in `accept-data-loss`. The next `account create` revoked that account's
tokens, and the new token spent its funds.

**Cause.** The root shard's counter of accounts went back, and the home's shard overwrote the record of an id that it already
had.

**Fix.** A home's shard returns an id that exists, with its name. The root shard lists that account again and assigns the
next id.

**Test.** `root_shard_that_has_lost_accounts_gives_their_homes_to_no_new_account`.

**Cost.** One new request between kernels.
