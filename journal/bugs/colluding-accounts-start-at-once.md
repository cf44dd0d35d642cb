# The first steps of colluding accounts stalled every thread

**Found by** an independent run of `bench swap --hostile --hostile-accounts 8`, whose first hostile second decided the p99.

**How it showed.** In a [trace](../cost-limiter.md#what-honest-swaps-wait-for), the first slices of the attack took 16 to 19 ms instead of 0.5. Each ran steps of 43 to 63 hostile accounts, priced at 50 ms.

**Cause.** Work is charged after it has run, so every account without a debt could run one step. Nothing bounded their sum, at the start or when equal debts ended together.

**Fix.** New debts may grow at twice the pool's rate. Beyond that, the steps that no client waits for are postponed before they start: timers, calls from contracts and expiries. The pool must repay those debts, so
no flood can sustain that rate.

**Cost.** While many accounts start a flood, the timers and the contract calls of an account that has saved less than 2 ms wait among their first steps. For 128 accounts that is up to 1.5 s, once.

**Test.** `first_steps_of_many_accounts_are_spread_and_delay_no_client`. Before, all 100 steps ran at once.
