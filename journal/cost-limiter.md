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
- One budget for built-in methods too. They keep their limit per account, which also separates an owner from its delegated tokens.

## Limits of the design

- A flood of ordinary client calls is a burst. Reserved work goes first, but threads are saturated, and load shedding refuses all accounts alike.
- Colluders can save credit, and can earn reservations until work without credit takes half of a thread.
- Honest contracts that drive themselves, and start cold beside other accounts' calls, get a quarter of each thread at first. `fuel_per_second` lifts that.
- An honest client's bulk job is throttled by the calls that it makes to other accounts' contracts, since the pool protects those. With `--realistic --scale 0.1`, one account funds 37,000 traders in accounts
  of their own. On a loaded host, that took 25 to 31 s and opening their sessions 8 to 14 s, against 2.9 and 1.6 s in 0.3.0. Reserving `fuel_per_second` for that account (commit `d42263e0`) gave 9.0 and 2.1 s in one run. That was removed, because the benchmark must show the default settings. No test covers this yet.

## 48 machines

On one host, the attackers also compete for the load generator's cores and for one disk. The question for 48 two-core machines: does the attack at 20,000 swaps/s still get honest swaps rejected, and what does it do to their p99?

Commit `c8deeed1`, three zones, one eight-core load machine, `--scale 0.1 --rate 20000 --warmup-s 10 --duration-s 24 --hostile --hostile-accounts 8`. The three runs followed each other on one cluster,
so the later ones had the earlier ones' accounts too. None had a violation or a rejected swap; 0.3.0 rejected 17,000 to 19,000.

| Seed | Normal p99, ms | During the attack | Ratio | Set-up, s |
|---|---|---|---|---|
| 1 | 94 | 220 | 2.35 | 14.5 |
| 2 | 104 | 197 | 1.88 | 25.3 |
| 3 | 221 | 1,155 | 5.22 | 29.3 |

The third run was slow before its attack too. Neither that nor the growing set-up time is explained. Work that the earlier attacks left behind is a suspect.

## Spread overload

In `spread_overload_waits_outside_the_inboxes_and_is_refused_at_the_entry`, the accounts of six shards overload three others. One shard's inboxes reached 29,600 messages, where the test permits 5,000.
A shard counted as behind only with over 32 runnable accounts. Half of the 64 senders were throttled, and the others' windows of 125 messages arrived one after another, so each slice took 2,048 more
messages of 32 accounts. The messages count now too, up to 512 per account, so that a few floods still slow no other input.

Two guesses were wrong. No flow had a reserved grant. And the accounts' `queued_message_count` omits what the last slice has taken, which admitted a second 2,048 (5,875 in all).
