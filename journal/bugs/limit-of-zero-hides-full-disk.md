# A ledger reported a "limit of 0 purses" on a nearly full disk

**Found by** reading the `GetQuota` syscall.

**Cause.** The kernel reports a quota of 0 purses and open offers for an account that has used up `max_shard_ledger_bytes`, which a nearly full disk
lowers. The ledger's refusal gave only that number.

**Fix.** The refusal also names that quota and the disk.

**Test.** `refusal_of_a_purse_or_an_offer_names_a_nearly_full_disk`.
