# The pool let floods double a cluster's load

**Found by** independent runs of `bench swap --hostile --hostile-accounts 8`, with and without `--realistic`, and of `--mass-offers 1000000`.

**How it showed.** The p99 stayed at twice its normal value throughout the attack, and at up to three times with realistic traffic.

**Cause.** The pool lent at least a quarter of each thread, in prices. But prices are not the thread's time: the swaps of a cluster at 40% of its capacity were priced at 0.36 of a thread in the
[trace](../cost-limiter.md#what-honest-swaps-wait-for). The floods added as much again, and doubled the bytes of the logs.

**Fix.** Once the quarter is exhausted, the pool continues to shrink with the protected calls, down to a sixteenth. A flood always exhausts it. Borrowers that stay within it never wait, and earn
their reservations in seconds, as before. A first version always used the sixteenth, and made the contract of `established_work_without_credit_and_small_loans_do_not_wait_behind_a_flood` wait.

**Cost.** Beside over 100 calls per second and thread, work without credit or reservation that exceeds the quarter gets up to four times less, and needs about 80 s longer to earn the same reservation. The part of a debt beyond 20 ms is still
repaid at a quarter, so one upload or large write blocks its account at most 240 ms longer. A million expiries under load take about 12 s instead of 4. An upgrade's transfer now costs half as much, and still takes twice as long there.

**Tests.** `more_accounts_gain_nothing` and `one_large_write_blocks_its_account_only_briefly`
