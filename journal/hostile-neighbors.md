# Hostile neighbors on real nodes

Single runs of `bench swap --hostile` on three one-worker nodes, on a heavily shared host.

## Fuel underpriced output, and accounts added up

The model in `vat-scheduling.md` had one hostile account that only computed. With eleven accounts on real nodes (debug
build, `--scale 0.003`), honest swaps fell from 3,570 to 81 per second. Alone, endless loops barely mattered (p99 from 88
to 114 ms). Large messages cut throughput to 270 per second and heap writes raised p99 from 73 to 502 ms, each by adding
700 to 900 MB of log in a 6 s run: at 1 or 2 fuel per byte, one account's rate buys hundreds of megabytes per second.

Raising the fuel of bytes and messages would also shrink what one turn can do, and lowering `fuel_per_second` would cap
honest hot contracts. The pacer instead adds a penalty for output beyond what the turns of a swap produce, and accounts at
their rate share one budget of penalties. With both (release build, `--scale 0.02`, data on tmpfs), throughput went from
6,520 to 6,250 per second and p99 from 268 to 369 ms; the quiet seconds before had 52 to 122 ms, and the hostile ones 108 to
453. On the shared disk, where the honest load alone was near saturation, throughput still fell to under a third. The two
changes were not measured separately. Stack overflows ran twenty times as often as any other behavior in the tmpfs run, so
a failed turn now has a penalty too.

With that, at 5,000 swaps/s on a calmer host, nothing was rejected and throughput was unchanged, but p99 went from 37 to
305 ms. By second it was 389, 41, 125, 39 and 39. The first second stood out, probably because every account starts
with a saved burst and a module that is still interpreted.

## The first second has long interpreted turns

With the command in `overload.md` and `--rate 22400 --hostile`, half of capacity, no swap was rejected and p99 went from 57 to
253 ms. By second it was 297, 60, 93, 65 and 82. In a second run, which overlapped another benchmark and rejected 48 swaps, a
temporary log of turns over 2 ms showed two accounts that exhausted 10,000,000 fuel: 11 turns of 8 to 13 ms and 9 of 28 to
43 ms. All fell in the first 300 ms, which fits a module that is not yet compiled. A swap visits several workers, and can wait for
such a turn on each.

Runs with only `endless_loop` and `memory_exhaustion`, with only the other nine behaviors, and with fourfold penalties were too
noisy to compare. At a load average of 50, p99 went from 179 to 1,245 ms at 13,900 swaps/s, and 955 swaps were rejected.

Pacing acts after a turn, so it cannot remove each worker's first stall. [long-turns.md](long-turns.md) does.

## Bursts added up too

Each account had a whole burst before its penalties were shared. The runs below have jobs, and two more behaviors,
`large_uploads` and `slow_compilation`. They used `--scale 0.03 --local-nodes 3 --workers-per-node 2 --warmup-s 6
--duration-s 15 --threads 6`, on 16 cores of a host whose disk and other cores ran builds and other benchmarks. Saturated, that
cluster settles 49,000 swaps/s. The versions were not alternated.

| Penalties | `--rate` | Normal p99, ms | Hostile p99, ms | Set-up, s |
|---|---|---|---|---|
| As before, without jobs or the new behaviors | 22,400 | 105 | 1,897 rejected | 3.6 |
| Always shared, *n* times | 22,400 | 46, 72 | 56, 76 | 7.0 |
| The same, unless no account is light | 22,400 | 52 | 191, with 227 in the first second | 6.5 |
| Always shared, 2*n* − 1 times | 24,000 | 58 | 77 | 9.6 |
| The same unless no account is light, with `slow_compilation` running short turns | 24,000 | 71 | 146 | 9.4 |
| Shared only if throttled, or if light accounts are busy | 24,000 | 55, 89, 108 | 162, 198, 195 | 4.6 to 5.1 |
| Also a quarter of the rate for a throttled account (kept) | 24,000 | 268, 139, 541 | 169, 356, 119 | 4.9 to 6.3 |
| The same with the data on tmpfs, since the shared disk hid the effect | 24,000 | 41, 43, 41 | 89, 84, 90 | 4.0 to 4.9 |
| The same with a burst of 15 ms instead of 50, after other changes (dropped) | 24,000 | 30, 34, 30 | 52, 103, 73 | 4.1 to 4.4 |

Two more runs are omitted, because their normal period already had a p99 of 680 ms or rejections.

That version was at 2.0 to 2.2 times the normal p99. Its first hostile second has 102 to 114 ms, and the others
45 to 85. The saved bursts were the suspect, but shorter ones did not clearly help. No single stall was traced in these runs.

- **Honest bulk work looks like a flood.** Funding the market's purses sends 54 calls per turn, and sharing made it four times
  slower. Two definitions of "share only beside a light account" gained nothing, probably because the issuers' policies are light
  accounts that run during funding. Sharing now needs light accounts to be busy, or the account to have exceeded its own rate.
  Funding is still about half as fast as it was. The senders of `bench backlog` probably still share, since their receivers are light.
- **Short interpreted turns had no penalty,** and at 1.3 ns per unit one account's rate was more than the whole worker. This was
  found by reasoning. Such instructions now count five times. An account can still use about a quarter of each worker with
  ordinary turns, and several such accounts are simply load.
- **Deletion was a burst.** The second in which the hostile vats were deleted had a p99 of 121 and 92 ms, while 55,000 unanswered
  calls failed at once. With those replies paced it had 58 and 72 ms, but 199 ms in the noisy fifth row.
- The first `slow_compilation` module was 0.5% too complex to be compiled at all. A test now checks that it is.

## The first 200 ms, traced

The runs below used `--rate 24000 --warmup-s 10`, the data on tmpfs, a shared host, and a temporary trace of each worker's time
by account in steps of 100 ms. Workers were 75 to 88% busy before the hostile load, and saturated for its first 200 to 300 ms.
The trace and one profile showed four causes:

| Cause | Size | Change |
|---|---|---|
| `slow_compilation` has no penalties, so it spent a whole burst before it was throttled | 17 to 19 ms of each worker in 100 ms, against 5 later | Beside *n* penalized accounts, throttling starts after 1/*n* of a burst, down to a quarter. That left 10 ms. |
| The first read after seconds without one indexed a whole memtable | About 6 ms per worker | Leaders index on every tick, for an estimated 0.5% of CPU time. |
| Workers waited for the address space's lock, probably while jobs unmapped the growth of `memory_exhaustion` | Three waits of about 7 ms | `madvise` frees those pages first, in steps of 2 MiB. |
| The operating system zeroed new pages for a worker | Ten stalls of 7 to 18 ms | None |

The last look like single huge-page faults of the allocator, on memory that the virtual machine's host had yet to provide. That
was not confirmed. Large checkpoints were a wrong guess, since this load has none: no batch of the first 300 ms exceeded 1 MB.

| Alternated runs | Normal p99, ms | Hostile p99, ms | Its first second, ms |
|---|---|---|---|
| Before | 28, 69, 104 | 104, 154, 146 | 137, 189, 180 |
| With the three changes | 26, 29, 28 | 59, 62, 57 | 64, 93, 63 |

The second and third runs without the changes were noisy before the hostile load began. An earlier one had 30, 81 and 103 ms.
The changes were not measured one by one. Without the third, and with a tenth of the burst, one run had 26, 96 and 142 ms, and
one that also omitted `memory_exhaustion` had 28, 57 and 68 ms.

**Not solved:** p99 is 2.0 to 2.3 times its normal value, which has meanwhile fallen from 41 ms. The smaller burst also throttles
an honest account sooner while hostile ones run. One that is close to its rate was not measured.

## Two unbounded inboxes

- A congestion notice expired after a second without calls, and each expiry admitted another burst. Thirty rounds of 1,000
  offers left 60,000 messages for a suspended agent. Notices are now renewed.
- Every `handle_settlement_refused` was pre-admitted, so an agent could answer each with several bad proposals. Only an
  offer's first is now. Dropping pre-admission altogether would leave an honest swap open until its deadline.

The first test of the second fix assumed a bound of 30,000 waiting messages. The backlog levels off near 15,000, but an
unpaced agent first has 76,000 in flight. The test now uses a small quota and a paced agent.

## On a busy host, by behavior

The tuning above used three two-worker nodes. Six default nodes at half of their capacity leave far less idle CPU, and there the
target is clearly missed. Each row is one run at `44edabc` on an otherwise idle machine, of
`kenvat bench swap --local-nodes 6 --scale 0.1 --rate 77000 --warmup-s 12 --duration-s 15 --hostile BEHAVIORS`.
None had a violation or an unfinished swap.

| Behaviors | Normal p99, ms | Disturbed p99, ms | Honest swaps rejected |
|---|---|---|---|
| All | 57 | 471 | 677 |
| `trap_after_send`, `message_flood`, `timer_flood`, `unanswered_calls` | 53 | 63 | 0 |
| `endless_loop`, `stack_overflow`, `memory_exhaustion` | 42 | 173; normal after the first second | 0 |
| `heap_writes`, `large_messages`, `large_uploads` | 43 | 336, throughout | 0 |
| `slow_compilation` | 105 | 518, throughout | 0 |
| `ledger_flood` | 83 | 254 | 0 |
| `cheating_agent` | 82 | Over 1% rejected | 58,439 |
| The last two together | 49 | Over 1% rejected | 18,885 |

The first suspect for `cheating_agent` was the attribution of congestion in load shedding. That was a wrong guess: it is unchanged.

## Three shared resources

A temporary trace recorded each worker's iteration lengths and run-queue wait, and each log's sync time, while the behaviors ran one
after another for 3 s each. The host also ran builds at idle priority, and the normal p99 was about 50 ms. Every limit was per worker,
and each bad behavior saturated something that 24 workers share:

| Behavior | Evidence | Change | p99 by second before, ms | After |
|---|---|---|---|---|
| `ledger_flood` | One worker's iterations took 3 to 5 ms instead of 0.5. | A share of each shard's system contracts | 77, 155, 220 | 70, 103, 92 |
| `cheating_agent` | The same, with 276,000 offers/s attempted | The same | 268, over 1% rejected, 1,237 | 110, 80, 83 |
| `heap_writes` | Syncs took 2 to 3 ms instead of 0.7. | Written bytes count four times on a busy worker. | 140, 155, 103 | 61, 131, 83 |
| `large_messages` | Syncs took over 30 ms. | Sent bytes count eight times. | 401, 844, 897 | 105, 52, 51 |
| `slow_compilation` | Workers waited for cores beside six compiler threads. | The idle scheduling policy for complex modules | 217, 293, 132 | 51, 88, 119 |

Each is one run, and each behavior meets only the change in its row. The ledger's inbox is fair per sender, but an escrow is one
sender, so honest payouts presumably queued behind the flood's refunds.

- **The size of the share.** The table's runs gave an account its whole `fuel_per_second` at the ledger. With all behaviors, two such accounts still
  saturated that worker, and p99 after the first second was 91 to 127 ms. With a quarter it was 65 to 81 ms. Both runs also counted
  interpreted instructions ten times instead of five, which was not measured by itself.
- **What counts.** At first every system turn did. A popular agent causes a fixed fraction of its escrow's turns, so it would have been
  refused below capacity. Only the turns that start work count now.
- **A quarter was too little.** The account with the market's busiest traders uses up to 467,000,000 fuel per second on a shard. A saturated run at
  `4c81cca` rejected about 100,000 swaps, which no run at half of capacity had shown. The limit is the whole quota again.
- **The limit mattered less than the bursts.** By estimate, each lifted notice released 20,000 calls from 24 workers, and a moving average forgets an overshoot
  in logarithmic time. The refusal now lasts until the average is a quarter of the quota, and each sender resumes with a slow start. With both
  floods, p99 by second was then 176, 70, 62 and 71 ms, and a saturated run rejected nothing.
- **The first burst precedes any notice.** A fourfold penalty for a turn's many calls to ledgers, on a busy worker, made that 108, 71, 65 and 57 ms.
  The market's set-up took 6.4 s, as before.
- **Delaying the flood in the inbox** would spare an honest bulk sender its refusals. It was rejected on paper: a standing backlog
  spills to disk, and takes every other sender's messages with it.
- **Prices that follow the commit latency** would suit any disk. They were not built, because a fixed price is one that an author can
  predict and an operator can raise.

On twelve two-core machines at half of their capacity (48,000 swaps/s), less is shared. In single runs the disturbed p99 was 1.5 times the
normal one with all behaviors before these changes and 1.8 after, and with `large_messages` alone 3.2 before and 1.4 after.

`slow_compilation` often completed one action instead of five, which exposed a defect. A worker's first shard took a paced account's whole
rate as it accrued, so a vat on the second never started. In a test the shards ran 1,001 and 0 turns.

## The start of an attack

All 624 hostile vats start at once, on the interpreter, and nothing is charged until a turn ends. A profile of the first 250 ms showed
2 s of CPU time in the threads for long jobs, much of it in `wasmi`'s zeroing of grown memory. Those jobs now share the node's spare cores.

| All behaviors for 5 s, alternated on an otherwise idle host | Normal p99, ms | Hostile p99, ms | Its first second | Its other seconds |
|---|---|---|---|---|
| `c4f07ec` | 67, 60, 58, 51 | 494, 283, 283, 249 | 307 to 340, and once 923 rejected | 77 to 123 |
| `09c652e`, with spare cores | 63, 62, 63, 54 | 205, 245, 163, 155 | 190 to 293 | 75 to 132 |

These did not help in single runs on the shared host: no huge pages, never returning memory, and a burst of 12 ms instead of 50. The idle
policy for all low-priority threads gave 119 ms against 132, but would starve honest long turns on a loaded machine.

**Not solved:** the first second. What remains is spread over the first turn of every vat: page faults, interpretation and the
compilation of the hostile module.

## The whole change on one host

Three alternated runs on an otherwise idle host, with all behaviors for 5 s at half of each commit's measured capacity. None rejected a swap.

| Commit | Settled/s | Normal p99, ms | Hostile p99, ms |
|---|---|---|---|
| `13e5e0f` | 46,000; 64,900; 58,400 | 71, 44, 40 | 307, 196, 210 |
| `b186aeb` | 53,300; 51,500; 48,300 | 44, 51, 43 | 99, 110, 75 |

At 68,000 to 81,000 swaps/s on another host, the first second was far worse ([earlier figures](earlier-figures.md#overload-and-hostile-contracts)).

## Not solved: 200 machines

Two runs at scale 1 and 120,000 swaps/s, on different machines. Neither had a violation or an unfinished swap, and neither was profiled.

| Commit | Normal p99, ms | With all behaviors | Rejected | Afterwards |
|---|---|---|---|---|
| `afcfc53`, for 8 s | 250 | Over 3 s. The hottest vat ran 116,000 turns/s instead of 52,000. | 21,751 | Normal after 1 s |
| `73b9739`, for 15 s | 334 | Rose by 1 s per second, while throughput fell by a fifth, the hot mint's share | 135,051 | Not normal when the load ended 15 s later |

Commit `73b9739` divided the slow start among the senders, and quartered the share of an account for 30 s after it had exceeded its quota. It also
fixed a defect that is now back: a flow that congests the inbox too gets the ordinary notice, and resumes without a slow start. It was removed because it
showed no gain here, and because `bench hot-mint --purses 4000000` had five times as many refusals, probably of accounts that had exceeded their quota during
set-up. Its removal also blamed it for a worse first second on one host. That was wrong, since `afcfc53` was no better there.

An explanation, by reasoning only:

1. Before any notice arrives, 200 workers send some hundred thousand calls, which is seconds of the mint's work. Each of 400 channels accepts 16 times its
   credit from one account, and delivers in order.
2. With a backlog of seconds, the mint sees the calls that follow a lifted notice only after the slow start has ended. The backlog then renews itself.

So feedback from the receiver cannot be enough. A sender could hold an account's excess calls outside the channel, in order per pair, as it holds
[large replies](reply-windows.md), with a limit on unacknowledged calls that falls with the number of shards. That is untried.
