# One account's woken steps starve a shard's ledger calls, or fill its memory

Found by an independent test of the ledger (cases `receipt_waiters_starve_ledger_entry`, `mint_revocations_exhaust_memory`). 20,000 failing offers each woke 20,000 calls of `wait_for_receipt`, and another account's read waited
for minutes. `account disable` did not help. Repeated revocations woke the same 40,000 steps, and a node grew by 300 MB per second.

**Cause.** All accounts shared one queue of woken steps, which kept duplicates, and the entry's calls ran only when it was empty.

**Fix.** Whatever an operation leaves enters the [backlog](../measured-slices.md), which has each record once, serves accounts in rotation and charges them. A revocation does not wake a step again before that has run. Disabling an account ends its waiting debits and keyed calls,
which could only have failed in their turn, and so frees the calls behind them.

**Tests.** `steps_that_wake_each_other_do_not_starve_the_calls_of_another_account`, `repeated_wakeups_of_the_same_steps_do_not_accumulate`, `disabling_an_account_ends_its_calls_that_wait_for_a_silent_policy`.
