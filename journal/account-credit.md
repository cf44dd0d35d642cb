# Credit per account

[docs/flow-control.md](../docs/flow-control.md) describes the result. It replaces the notices of [flow-control](flow-control.md) and the
[reply windows](reply-windows.md).

## The problem

On 200 machines, ten seconds of `--hostile` took the honest p99 from 194 ms to 19 s, and it kept rising after the attack. A channel is one
queue for all accounts. A notice from a congested receiver arrived after the flood had been saved in 400 outboxes, and every honest message
then waited behind it. No penalty can act earlier than that. The excess must never enter the channel.

## The model

`crates/testing/harness/tests/fleet` runs the real kernel and contracts on 200 shards in virtual time, with a price for each turn, hop and commit. 800 honest
accounts use one popular ledger at half of its capacity, and twenty others. One more sends 5,000 calls/s from a single vat, which
catches designs that are fair only to the smallest accounts. The normal p99 is 53 to 55 ms.

| Load of one account | p99 of the first second, then steady, ms | Honest calls refused | With notices, in the prototype of this model |
|---|---|---|---|
| Transfers at the popular ledger | 74, 74 | 0 | 5,717 ms; 17,700 refused |
| Offers to a cheating agent | 76, 65 | 0 | 5,499 ms; 6,050 refused |
| Urgent cancels of unused keys | 72, 70 | 0 | 4,007 ms; 22% refused |
| 150,000 offers with one deadline | 89 | 0 | 3,113 ms, with 300,000 |
| Offers through 20 ledgers to one shard | 77, 68 | 0 | |

## What failed

| Attempt | Result | Instead |
|---|---|---|
| Shedding by the mean wait of all messages | One hot ledger holds most waiting messages, so 21,610 calls to other ledgers were refused. So was the large honest account while its window grew. | The mean over channels, without the longest quarter. An account's own queues shed only that account. |
| Max-min fair grants over all who ask | 800 light accounts each asked once, and left the large honest one almost nothing | Only accounts above a sixteenth of the budget divide it |
| Half of the budget for a lone heavy account | 129 ms in the first second | A quarter: 74 ms |
| Answering each request for a grant as it arrives | The first senders got the whole share. Eight colluding accounts: 977 ms. | All requests of a slice are recorded first, and a grant at most quadruples a window |
| Rounding a window up to whole messages | An account with 200 tiny windows got far more than its share. Eight colluders got 2,060 calls of the large honest account refused. | Rounding down, and a second of waiting in an account's own queue: none refused |
| A stop that first holds messages, and refuses only when it is old | The flow stopped and resumed in turns, so it never refused, and its queue grew without a bound | A stop refuses at once, except urgent calls |
| 32 expiries per quantum | Each quantum overdrew the flow by too much | 8 |

## Messages that were lost

Two losses had one cause: the receiver gave up on a message that had been saved.

- A turn that failed only because a nearly full disk had lowered a quota consumed its input. It is now `Postponed`: undone, with its input kept, whether
  that is a call, a reply or a timer. Failing calls that have a reply would have been safe, but their callers could not tell it from the contract's own fault.
- A full session dropped a ledger's notification. Notifications are now always saved, and the session stops the flow, which refuses the transfers that
  would cause more. A contract's one-way call that is still refused is reported in the sender's log.

`Abandoned` for a large result went the same way. The turn that would exceed the caller's space is postponed, so the result is never computed and lost.

## Each rule, disabled in turn

Deleted outright: notices, slow start, reply windows and their releases, the outbox's shares per account, the choice of heavy accounts and harmless
calls for shedding, `max_client_backlog`, owner congestion, `escrow_behind`, and the match of the name `cancel_offer`.

37 rules and penalties remained, which is **not** under half of the former number. Each was disabled by itself at 045c873. The tests are the kernel's, the
contracts' and the model's. The benchmark is one run with and one without the rule, on one eight-core machine that held three nodes and the generator, with every
hostile behavior at half of capacity. Its figures with the rule vary from 0 to 916 rejected swaps, so only large differences count.

| Rule | Without it |
|---|---|
| Windows | 12 tests fail. One second into a flood, the model's popular ledger completes 300 to 8,000 honest calls/s, not 50,000. |
| Grants | Every scenario of the model fails. The large honest account completes about 200 of its 5,000 calls/s. |
| At most a quarter for one account | Five scenarios fail, with a p99 of 88 to 136 ms |
| Growth of the grant budget; of channel credit; unlimited loopback credit | One unit test each. Without the last two, the benchmark rejects 6,778, not 0. |
| Waiting time of a flow | Three floods in the model are never refused, or get honest calls refused |
| Postponed expiries | 721 ms, and 4,716 refused in one second |
| Postponed ledger calls | 169 ms |
| Waiting time of a request; less input while behind; shedding of all; of one account | One or two overload tests each |
| Fair request queue; excused outage | Their unit tests |
| Space for a result; a session's stop; a built-in object's stop; long ledger turns | One to three tests of a bound each |
| Queue quota; its restricted half; the owner's quota; the reply quota; the inbox share | One or two tests each |
| Long-turn penalty | Two tests. The benchmark's p99 goes from 766 to 2,818 ms. |
| Effect penalty | The model's flood of offers. Rejected: 138 to 9,182. |
| Byte penalty | One test. p99: 360 to 3,080 ms. |
| Ledger penalty | One test. Rejected: 0 to 2,214. |
| Factors on a busy worker | One test. Rejected: 295 to 26,764. |
| Throttled fuel | One test. Rejected: 916 to 13,091. |
| Shared penalties | Three tests. Rejected: 0 to 56,163. |
| Failure penalty | Two tests. The benchmark timed out. |
| Prepayment of system turns | No test. p99: 214 to 475 ms, which is within the noise. |
| Halved windows over the rate | No test, and no worse in the benchmark. It is the only limit on a client's calls to a ledger, and was not tried under such a flood alone. |
| Size of a queue; refusal behind unconsumed replies | No test failed, though both bound disk use. The first has one now. |
| Waiting time of a channel | Not shown, since the burst scenario also failed with it: 101,333 calls/s against a floor of 103,500. That floor is now 90% of the measured peak, which is weaker. It causes 612,689 of that scenario's 616,569 refusals. |

I had expected windows to make the penalties needless. They do not: a window bounds what waits in a channel, but a hostile turn's writes and sends cost its *own* worker, log and followers.

## What still disturbs neighbors on one host

The same eight-core machines at 045c873, 13,800 settled swaps/s, one behavior at a time, one or two runs each. None rejected a swap. Twelve of the fifteen
stayed within twice the normal p99. These did not:

| Behavior | p99, normal and hostile, ms | Cause |
|---|---|---|
| `cancel_flood` | 49, 287; 85, 340 | The client sends 200,000 commands/s. Each of 582,000 refusals is a saved event, and 440,000 storage reads brought them back. The request queue is fair, but nothing paces a session. |
| `unanswered_calls` | 30, 303 | Only when its vats are deleted: one second at 537 ms, with a batch of 18 MB |
| `cheating_agent` | 32, 152 | Not profiled. It grows through the attack, and peaks at the deletion. |

A refusal should cost its account as a failed turn does, and pause its session. Dropping the requests instead would only make the client repeat them.
A deletion should be paced as its account's turns are. Neither is built.

In one run of a burst of 4.4 times the capacity, shedding by account lowered the throughput (16,000 to 47,000/s by second, against 35,000 to 42,000 without it), and refusals
lasted 4 s after the burst. The benchmark's few accounts each have queues everywhere, so two controllers act on one overload.

## 200 machines

Two runs at 60,000 swaps/s with every hostile behavior for ten seconds. During the attack throughput held, and the honest swaps that were rejected, as `shard_backlog`, were mostly in its first three seconds. The damage came about 5 s
*after* it, when the hostile vats had been deleted: the popular ledger's worker stalled, lost its shard three times, and swaps through that ledger took tens of seconds. 2 to 3 million hostile messages were still waiting at their
senders.

In the first run the ledger then drained at 16,000 turns/s, because of [scans over deleted keys](scans-over-deleted-keys.md#a-blocked-sender-keeps-an-inbox-spilled). With that fixed, the honest backlog ended at
second 44 of the run, not 62, and the cursor left the top of the profile. The stall itself remains, and I did not catch its cause. The two suspects are a new leader's first pass over the inbox's deleted keys, which would explain only the later elections, and the
hostile purses' many holds, which the benchmark lists once a second. I stopped both runs before their audits, so they have no totals.

A postponed call should probably wait at its sender, like any other. In the ledger's inbox it has been acknowledged, so its window admits more.

## A backlog behind slow round trips

The benchmark with every hostile behavior at 100 swaps/s rejected 11 swaps on a busy host. Pinned to one or two shared cores, 5 of 10 runs
rejected 3 to 17, each starting with `shard_backlog`. The refusing channels held 111 to 991 unsent messages, less than two grants, and their round trips took 0.23
to 0.9 s. Refusing a call does not shorten a round trip, so a backlog of at most two grants now refuses nothing. A bound of one grant would have
covered four of the seven sampled refusals. Afterwards 0 of 12 such runs rejected a swap, and the model's scenarios passed unchanged. A host that is starved further
still refuses calls.

## A cheaper fleet for the attack

40 two-core machines at 60,000 swaps/s and scale 0.25 load the popular ledger as 200 do, and reproduce the failure for a fifth of the cost. They are harsher
for every other worker: the hostile vats double its turns. Metrics by second and a profile of the popular ledger's machine showed four separate causes.

| Cause | Evidence | Change |
|---|---|---|
| The stall after the attack was the flooding *client*, not the deleted vats. Its session lives on the ledger's shard, and it resent up to a million commands after each gap. Once the session was closed, each got a lookup and an answer. | 770,000 storage reads and 55 MB of responses per second at 5,000 turns/s | A resend starts with 4,096 commands. A discarded or refused request counts towards the slice, and a refusal towards its account's work. |
| The deletion of that session scanned the deleted key of every confirmed event. | `Cursor::advance` led the profile for 3 s, at 20 iterations/s | The marker of an ended session holds its confirmed index. |
| One overdrawn flow postponed *all* of an account's calls at a ledger. The slow shard's escrow thereby filled the inboxes of the next three ledgers. | 10,000 honest calls waited at each, and `inbox_share` refused the rest | Only the calls that name an agent on that shard wait, and cancels. |
| One backlog of 2 MiB made an inbox spill, and every later message of any sender then took a write, a commit and a scan. | The earlier 16,000 turns/s | A sender without a queued message passes the inbox. |

The popular ledger then recovered within 3 s of the deletion. Honest swaps were **still rejected** during the attack: 48,266, against 68,186 before, of 2.1 and 2.7 million. The ledger's
worker was saturated. Half of its samples were the kernel's handling of page faults, beside a compiler process that took a quarter of the machine; I did not find which allocation causes them.

I also took a few messages that stayed in inboxes for 25 s for a lost wake-up. They were 33 bytes each: the self-calls of paced hostile vats.

### A rate that falls with congestion: removed

Four accounts that each stay within `fuel_per_second` can saturate one ledger together. I multiplied every measured rate by a factor of up to 16, which rose while the worker was over 85% busy with slices of over 256
messages (c2733cd, b0b29a6, 02b8e63).

| Variant | In the model, four floods at once: p99 by second, normal 55 ms | On 40 machines without any attack |
|---|---|---|
| Factor up to 16 | 139, 68, 73 | Not run |
| Up to 4 | 206, 81, 119 | Not run |
| Up to 16, with refunds counted | 209, 67, 84 | 4,000 to 6,000 swaps/s rejected |
| The same, only while the limited accounts use a third of the fuel | Not recorded | About 400/s rejected; none with the factor at 1 |

On a small machine a busy worker with long slices is normal, and the busiest honest account of a Zipf workload makes a fifth of a ledger's calls. With equal quotas, nothing but its demand
tells it from a flood. Halving its windows also hit its flows to that shard's escrow, which did not lower the measured rate, so they stayed at one message. The model missed this because its workers are busy only
in proportion to their load. Windows already give each heavy account an equal share; what the factor bought was a shorter queue.

### 200 machines again

Three runs at 60,000 swaps/s with every behavior for ten seconds, each with the popular ledger on another machine. No worker stalled afterwards.

| Commit | Rejected | p99, normal and disturbed, ms | Remark |
|---|---|---|---|
| 55541e6 | 1,346 | 164, 668 | Its check of the purses is void: the offers of an aborted earlier run were refunded during it. |
| fe9a9cd | 4,672 | 187, 959 | No violation |
| 2aa6163 | 12,121 | 142, over 1% rejected | No violation |

In the first two, about 1% of the swaps waited until one instant, for up to 10 s, which is the longest pause for one turn. On the shards of two busy agents, the inbox grew at the agent's rate of offers for 6 s while the
worker had time to spare. My explanation is a long turn, such as the growth of the agent's table, whose penalty was multiplied by 29 beside fifteen penalized accounts; I did not observe that turn. A penalty that an account's ordinary turns
cover is no longer shared (2aa6163). The third run had no such wait, but rejected more, nearly all as `flow_queue`. One run on other machines does not tell whether the change or the machines caused that.

What remains: the hostile vats run about 5.5 million turns per second, eight times the honest ones, because every account has its own rate on each of 400 workers. Four of them saturate the popular ledger, where the busiest
honest account then gets only an equal share, which is less than it needs. Nothing limits an account across the cluster.

A million expiries at one instant were refunded within 2 s, so fast that they raised the p99 to 844 ms for a second and got 200 swaps rejected. They belong to a thousand accounts, each with windows of its own. The limit of 15 s
would allow a far slower pace, but nothing paces the sum of all accounts' expiries.

### Requests between kernels

The disk exhaustion test failed once with an honest `add` refused as `queue_size`, after only 43 honest swaps in 30 s. A kernel's requests never waited, so one account's spawns of 4 MB modules filled the channel, and the bound on a channel's size
refused whoever came next. They now wait for their account's window, and that bound refuses only an account that has used its own.
