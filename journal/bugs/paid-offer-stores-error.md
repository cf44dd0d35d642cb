# A paid keyed offer stored an error

**Found by** reading the code.

**Symptom.** An offer that got far more items than it wanted, while its account was at its limit of keys, answered `Application`.

**Cause.** The surplus had no reservation, and the error replaced the receipt.

**Fix.** A receipt may exceed the allowance by a 64th of the capacity, which is at least 60 of the largest receipts. An unlimited
excess would let one account fill the heap, so beyond that the receipt stays `paid`, but has the number of items as its amount.

**Test.** `full_allowance_refuses_new_keys_but_not_repeats_or_other_accounts`,
`receipts_beyond_the_overdraft_stay_paid_and_count_their_items`.
