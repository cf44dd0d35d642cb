# The cost limiter

[Its description](../docs/internals/flow-control.md#the-limiter) has the rules. This is why they are what they are.

## Problem

Shares and penalties were per account, so nothing bounded the sum of colluding accounts. Some work was uncharged, and equal grants throttled honest heavy accounts after their admission.
Eight accounts per hostile behavior got 105,000 honest swaps rejected in 0.3.0.

By its use alone, an honest account whose load grows quickly cannot be told from a flood. Each design has to decide what else to look at.

## Options

Six local nodes on 32 cores, `--scale 0.1`, one run each. The attack is 8 accounts per behavior at 66,500 swaps/s. Columns had different bases and hosts, so compare each with its own normal value.

1. **A capped pool.** Work beyond an earned reservation gets the time that keeps a worker below 55% busy.
2. **A controlled pool.** It grows while it defers work, and halves while commits are slower than usual. Commit `878a6c40` has its code, as `journal/cost-limiter.patch.gz`.
3. **Credit, and a fixed pool** (adopted). It looks at the work's *origin*. A client's call can be refused at the entry, so it brings credit for an ordinary request, and the limiter never slows such load. What a contract
   adds by itself, by timers, fan-out, long turns or bytes, needs a reservation or the pool. No measured latency steers the pool.

| Load | No limiter | Capped | Controlled | Credit, first version |
|---|---|---|---|---|
| Saturated, swaps/s | 153,419; 127,295 on the last column's host | 62,846, with 4,212 rejected | 113,486 | 151,215 |
| Set-up of the workload | 14 s; 11.8 s | | 25 to over 68 s | 13.6 to 17.7 s |
| Attack: honest swaps rejected | 105,000 | 53,660 | 0 | 0 |
| Attack: p99 before and during | | | 41, 189 ms | 49, 218 ms; 48 to 94 ms after its first second |
| One idle agent gets 45,000 swaps/s | 22,000 | | Under 4,000 | 45,000 |
| A sale of 40,000 attempts/s beside ordinary load | | | 236,605 rejected | 0 rejected; others' p99 from 31 to 55 ms |

The controlled pool starved honest load because an account that had waited once earned nothing, and because the slowest commit is too noisy a signal.

## Result

`scripts/bench-isolation`, on the code of commit `9c82dbab` without link-time optimization or the execution profile, one run each. None had a violation.

| Load | Result |
|---|---|
| `attack` | No swap was rejected. The p99 rose from 46 to 256 ms; by second it was 204, 79, 108, 95, 76 and 322 ms. The target of twice the normal value is missed. |
| `burst` | 146,000 to 166,000 swaps/s settled after its first second, which had 102,000. Refusals lasted for 3 s after it. Whether the generator was late again is not known. |
| `sale` | No attempt was rejected, and 38,000 settled in its first second. The others' p99 went from about 22 to at most 45 ms, apart from one second with 132 ms, probably the sale's set-up. |
| Saturated, `--typescript-agents 1` | 117,576 swaps/s at a p99 of 295 ms, and none rejected. With the fuel rate, the p99 was 3 s. |
| `realistic-attack`, `expiry` | No result. Both were stopped after 85 s, which is less than `expiry` needs. |

The set-up takes 14 to 16 s, against 11.8 s before. Advance payment for large writes and the spacing of large debts were added for the attack's first second, which had 285 to 455 ms in earlier
runs. They were not measured by themselves. The last second's peak is unexplained. The first advances for jobs are repaid at about that time. With a least pool rate of 0.1, the first version's later seconds had 48 to 94 ms, and with 0.25,
67 to 194 ms.

## What failed on the way

| Attempt | Result | Now |
|---|---|---|
| The pool protects all use by accounts that have not just borrowed. | The accounts of a bulk job protected each other once they had earned reservations. Funding 400,000 purses took 11 s instead of 2.3. | Only calls count, and only those of accounts that stay near their credit. |
| An account is heavy from 2 ms beyond its credit per period. | Funding flickered around that, and took 7 s. A contract that only forwards calls was never protected. | 0.5 ms beyond *twice* the credit |
| The pool is inversely proportional to the protected calls. | It either throttled a set-up beside a few polls, or left 100 calls/s unprotected. | The square root |
| A period's whole cost enters the mean. | One 160 MB write earned a reservation of 16 threads. | At most one thread per period |
| Light use counts as reserved for grants. | 200 small floods each got fourfold windows, and filled the channel. So did flows that got nothing through. | A real reservation is needed. |
| Every call of an escrow brings credit. | An agent could provoke refusals of its proposals for ever. | `handle_settlement_refused` brings none. |
| Windows sum to the receiver's budget. | The backlog moved from the channels into the windows, where load shedding did not see it. | The wait of four flows counts as their channel's. |
| An account is throttled only while it has a debt. | When eight floods ended, their backlogs got whole budgets, and 13% of the honest calls were shed for a second. | It stays throttled while it drains. |
| An upload costs 100 ns per byte, like any call of a client. | Spawning 7,400 traders in accounts of their own took 22.7 s instead of 1.1. | Built-in methods pay only for their reads and writes. The attack above was measured before that. |
| Dropping a flood's requests is enough. | Eight clients with 200,000 urgent cancels per second raised the p99 from 112 to 602 ms on a noisy host, more than any other behavior. | A connection whose requests are nearly all dropped is paused. |

The refusals that seemed to last for 6 s after a burst came partly from the load generator. Four threads cannot create 700,000 swaps/s, so they sent the burst late.

## Not built

- `SCHED_IDLE` for jobs. It would starve honest long turns on a loaded machine. Jobs are paid for before they start instead.
- Saved reservations. A thread that takes over a shard lends freely for 2 s, in which they are earned again.
- One budget for built-in methods too. They run on delivery, also on other shards, where no debt can delay them. `work_budget` refuses them instead, and separates an owner from its delegated tokens.
- Removing `spare_cores`. The limiter paces each thread's jobs, but not how many of a node's run at once.

## Limits of the design

- A flood of ordinary client calls is a burst. Reserved work goes first, but threads are saturated, and load shedding refuses all accounts alike.
- Colluders can save the credit of their clients' calls, and can earn reservations until work without credit takes half of a thread.
- Honest contracts that drive themselves, and start cold beside other accounts' calls, get a sixteenth to a quarter of each thread at first. `fuel_per_second` lifts that.

## 48 machines

On one host, the attackers also compete for the load generator's cores and for one disk. The question for 48 two-core machines: does the attack at 20,000 swaps/s still get honest swaps rejected, and what does it do to their p99?

Commit `c8deeed1`, three zones, one eight-core load machine, `--scale 0.1 --rate 20000 --warmup-s 10 --duration-s 24 --hostile --hostile-accounts 8`. The three runs followed each other on one cluster,
so the later ones had the earlier ones' accounts too. None had a violation or a rejected swap; 0.3.0 rejected 17,000 to 19,000.

| Seed | Normal p99, ms | During the attack | Ratio | Set-up, s |
|---|---|---|---|---|
| 1 | 94 | 220 | 2.35 | 14.5 |
| 2 | 104 | 197 | 1.88 | 25.3 |
| 3 | 221 | 1,155 | 5.22 | 29.3 |

The third run was slow before its attack too. Neither that nor the growing set-up time is explained. [Two likely causes](#what-an-attack-left-behind) have since been removed.

The question for the release, `45a862f5`: with leftover compile jobs cancelled, is the third run as fast as the first, and does the attack stay within 2 times the normal p99?
The options were the same, and the machines were others. None of the runs had a violation or a rejected swap.

| Seed | Normal p99, ms | During the attack | Ratio | Set-up, s | p99 by second of the attack, ms |
|---|---|---|---|---|---|
| 21 | 122 | 655 | 5.4 | 14.6 | 606, 983, 232, 171, 248, 137, 105, 81 |
| 22 | 110 | 856 | 7.8 | 8.8 | 510, 1,499, 1,368, 130, 309, 614, 524, 151 |
| 23 | 163 | 233 | 1.4 | 9.3 | 434, 197, 169, 287, 200, 177, 132, 150 |

The set-up no longer grows, and no sample had a queued compilation. The third run's normal p99 is still the highest, which also lowers its ratio. The target is missed by more than before, mostly in the attack's first three seconds.
Samples of 10 s do not show why: the median machine stayed idle for 0.65 of a core or more. The worst machine lost over a core to the hypervisor throughout, and the thread for extended turns ran for up to 0.3 of a core
in the two slow runs, against 0.06 in the third.

## Spread overload

In `spread_overload_waits_outside_the_inboxes_and_is_refused_at_the_entry`, the accounts of six shards overload three others. One shard's inboxes reached 29,600 messages, where the test permits 5,000.
A shard counted as behind only with over 32 runnable accounts. Half of the 64 senders were throttled, and the others' windows of 125 messages arrived one after another, so each slice took 2,048 more
messages of 32 accounts. The messages count now too, up to 512 per account, so that a few floods still slow no other input.

Two guesses were wrong. No flow had a reserved grant. And the accounts' `queued_message_count` omits what the last slice has taken, which admitted a second 2,048 (5,875 in all).

## Bulk jobs on an idle cluster

With `--realistic --scale 0.1`, one client funds 37,000 traders in accounts of their own. The set-up took 45 s, against 9 s in 0.3.0. Reserving `fuel_per_second` for that client (commit `d42263e0`) was removed, because
the benchmark must show the default settings. A temporary trace of each limiter showed two causes:

1. **Calls that had ended.** The pool followed a mean over 5 s, and its square root. After 1,000 calls/s, it stayed at its least rate for 7 s and below one thread for 15 s, while nobody called. The last 0.5 s must now confirm the mean.
2. **The job's own calls.** Its cheap calls are protected, and throttle its expensive ones, which cost 1.1 ms and have 6 KB of arguments. A controller that follows the protected calls' latency would do the same, since the job's load delays them.
   Idle time now pays up to 2 ms for a client's call. That gives an attacker nothing new, because the credit of 4,000 trivial calls per second already buys a thread.

| Realistic set-up, without link-time optimization, on a host that other tenants slowed | Seconds |
|---|---|
| The first change alone | 25.8 |
| Both, with idle time up to 70% busy | 18.6 |
| Both, up to 90% (kept) | 17.9 |

On a quiet host and with the release profile, it took 10.4 s, and 10.2 s with an unlimited pool, so the limiter no longer slows it. The ordinary set-up took 11.0 s, of which 6.2 s for funding, and was not run with an unlimited pool.

Idle time does not pay for what contracts start by themselves beside other accounts' calls. At 66,500 swaps/s, kernel threads are 70% idle, yet a quarter of each for ledger floods doubles the p99, as the next table shows. A thread's idle
time says nothing about the followers, the disk or the host's other cores.

One write of 8 MiB costs 0.84 s, and blocked its account for 23 s beside eight borrowers with equal shares. Half of the pool now repays the oldest debt, which bounds that to 6.7 s after the older debts, and halves the others' shares at worst.

## What the attack's first second spent

In a traced local run, the attackers spent 1.6 s per thread in their first half second, of which 0.7 s came from their balances. Their deployment on the idle cluster had filled those in three ways:

| Leak | Now |
|---|---|
| The mean grew with 2 s and fell with 60 s, so a burst reserved 60 times its cost. | There are two means, and each falls as fast as it grows. |
| An unused reservation was saved up to 250 ms, by each of 128 accounts. | It is saved for 1 s. |
| An unlimited pool lent a job's advance, whose refund then became savings. | Only what was paid is refunded. |

With those three changes, on six nodes with `--scale 0.03`, 66,500 swaps/s and 8 accounts per behavior, one run each. Without an attack, the nodes took 11 cores, and the p99 by second was 35 to 50 ms.

| Behaviors | p99 by second, ms | The second after | Added cores |
|---|---|---|---|
| `endless_loop`, `stack_overflow`, `memory_exhaustion`, on a noisy host | 67, 143, 115, 58 | 45 | Up to 3.1 for extended turns |
| `typescript` | 54, 47, 48, 47 | 40 | 0.8 for jobs, in the first second |
| `heap_writes`, `large_messages` | 66, 48, 57, 46 | 40 | 3 in the first second |
| `large_uploads` | 54, 54, 47, 49 | 35 | 3.8 for validation and 1.3 for workers, **with no debt** |
| `slow_compilation` | 50, 56, 51, 53 | 39 | 2 to 4.7 for compilers, and **2.4 after the attack** |
| `cancel_flood` | 84, 97, 84, 76 | 100 | 3.5 for kernels, 1.2 for workers, and 1.8 for its own clients |
| `trap_after_send`, `message_flood`, `timer_flood`, `unanswered_calls` | 48, 52, 37, 39 | 100 | 1.6 for kernels |
| `ledger_flood`, `cheating_agent`, `shared_deadline` | 92, 75, 88, 95 | 121 | 6 for kernels |

The validation of uploads is now charged. The peak of the last second is the attack's end: swaps that start then meet the deletion of 128 vats per shard, with their inboxes. A profile of it, and of the first half second, had no dominant function.

All behaviors together, with `--scale 0.1` and the release profile on a quiet host, one run each. None had a rejected swap or a violation.

| Load | Normal p99, ms | During the attack | By second |
|---|---|---|---|
| `attack` | 41 | 91 | 121, 55, 72, 61, 66, 79 |
| The same with a least pool rate of 0.1 (not adopted) | 47 | 97 | 135, 54, 58, 58, 58, 46 |
| With `--realistic`, for 6 s | 68 | 356 | 276, 428, 377, 143, 104, 79 |

The first second decides the ratio, and a smaller pool does not change it: each of the 128 accounts runs one step on every thread before it has a debt. The realistic attack began during a flush, with 23 cores busy.
Before uploads were charged, one such run without link-time optimization had a p99 of 190 ms before its attack, and then rejected 278,000 swaps.

## What an attack left behind

- Each `slow_compilation` account leaves a module per second in every node's compile queue, and each takes 2 s in the first lane and up to 30 s in the second. Modules that no vat runs are now skipped.
- The previous run's calls limited the pool during the next set-up, as above.

With both changes, the set-up [on 48 machines](#48-machines) no longer grows.

## What honest swaps wait for

A temporary trace recorded each slice's time, bytes, requests and prices by account, and each commit's latency. Six nodes on a quiet host with 32 cores, `--scale 0.03 --rate 66500 --duration-s 12`, 8 accounts per behavior,
without link-time optimization or the execution profile. Each row is one run, with its own seed. That host's disk slows down for seconds at a time, so the normal p99 varied from 38 to 106 ms, and the ratios mean little.

| Limiter | Normal p99, ms | By second of the attack | Hostile prices, in threads | Most requests in a slice | Longest slice, ms |
|---|---|---|---|---|---|
| 0.4.0 | 38 | 135, 78, 80, 74 | 0.45 | 35,436 | 19 |
| With [overdrafts](bugs/colluding-accounts-start-at-once.md) at four times the pool's rate, and [allowances](bugs/paused-connection-delivers-at-once.md) | 65 | 117, 62, 65, 51 | 0.39 | 3,638 | 11 |
| Those, and a least pool of an eighth | 94 | 186, 59, 81, 61 | 0.17 | 5,830 | 17 |
| Those, and [a sixteenth](bugs/pool-doubles-the-load.md) | 52 | 160, 46, 47, 42 | 0.10 | 7,447 | 12 |
| A sixteenth, with unlimited overdrafts | 63 | 201, 48, 54, 56 | 0.07 | 6,845 | 18 |
| `--realistic`, a quarter | 48 | 163, 117, 147, 108 | 0.40 | 4,495 | 32 |
| `--realistic`, a sixteenth | 42 | 138, 59, 75, 74 | 0.10 | 7,274 | 20 |
| A million expiries, a quarter | 42 | 99, 96, 89, 55 | | | |
| A million expiries, a sixteenth | 44 | 73, 52, 51, 50, 58, 69 | | | |

Honest work was priced at 0.36 of a thread. After its first second, the attack no longer shows in the standard load. A longer time slice for the threads of low priority, and the idle policy, changed nothing
(169 and 162 ms in the first second).

The first 200 ms remain. Their median commit took 17 ms instead of 4, while the median slice took 1 ms. The logs grew three times as fast, mostly by the clients' own calls: eight uploads of 0.9 MB, and eight bursts of 48 spawns
that each carry a module and together fill batches of 1.2 MB. All six nodes share one disk. No group of behaviors dominates; with a pool of a quarter, their first seconds had:

| Behaviors | First second, ms | Normal p99, ms |
|---|---|---|
| Long turns, TypeScript and `slow_compilation` | 71 | 48 |
| `heap_writes`, `large_messages`, `large_uploads` | 113 | 49 |
| `cancel_flood` | 74 | 47 |
| The other floods of messages, timers and offers | 80 | 57 |
