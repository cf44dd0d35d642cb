# The escrow is part of the runtime

## Problem

The escrow was a Wasm vat on each shard. A swap took seven commits and thirteen turns, of which two commits and three turns
carried messages between the escrow and an agent on the same shard. Its offers lived in a heap, which had three consequences:

- All accounts shared a capacity of 4,194,304, and two accounts with no funds could take most of it.
- An offer's weight was an estimate. One with restricted references took 6.7 KB in the c-list and weighed 1.
- Each offer had a kernel timer, and timers ran in the order of their deadlines, whoever had set them.

## Options

| Option | Commits | Result |
|---|---|---|
| Keep the Wasm escrow, and deliver between it and its agents in one batch | 5 | A prototype took 0.88 to 0.93 times the CPU time. The heap and the timers remain, and the kernel cannot tell an agent's own answer from one that reveals another's decision. |
| One system contract per shard holds that shard's purses of every issuer | 3 | A prototype took 0.77 times the CPU time and 0.48 times the latency on an emulated grid. Rejected, see below. |
| Native code behind a trait, with offers as records | 5 | Chosen. |

Purses on their owners' shards were rejected because calls to one ledger would no longer arrive in order, a Wasm contract would see
uncommitted turns, hostile ledgers could fill the shared heap with payouts that cannot be refused, no ledger would check that a
payout has a hold, every audit would need every shard, and existing purses would gain nothing.

## Result

`kenvat bench swap --local-nodes 6 --seed 2`, on 32 cores, alternating the Wasm escrow (`c11e2ce`) with the native one
(`bfd64da`). Saturated is `--scale 0.1 --warmup-s 15 --duration-s 8`, and idle is `--rate 50 --scale 0.01`.

| | Wasm, three runs | Native, three runs |
|---|---|---|
| Saturated, per CPU-second | 4,850; 5,329; 4,528 | 5,163; 7,236; 6,719 |
| Saturated, settled per second | 97,930; 127,467; 81,820 | 104,725; 164,165; 152,392 |
| Saturated p99, ms | 309; 227; 410 | 557; 259; 256 |
| Log bytes per swap | 2,035; 2,053; 2,025 | 1,476; 1,482; 1,489 |
| Idle p50, ms | 6.4; 6.9; 5.9 | 6.5; 4.9; 4.8 |
| Seconds that the machine's CPUs waited for their host | 181; 28; 193 | 95; 50; 51 |

The medians differ by 1.39 times in swaps per CPU-second, but the host disturbed the Wasm runs more. The least disturbed run of each
gives 1.36. The same-batch delivery, the missing timers and the native code were not measured separately.

## Storage

| Layout | Cost of an offer that ends in its second batch | Flaw |
|---|---|---|
| A record by id, and an index by account and deadline | Two puts and two deletions, with long keys | Every offer leaves two deleted keys, and a new offer needs a read to check its id. |
| A table of recent offers by id, indexed only when they age | One put and one deletion | A new leader must scan that table, and passes every deleted key. |
| Resident offers under reused slot indexes, and an indexed archive beyond 32,768 | One put of about 80 bytes, and a deletion of 5 unless the slot is reused | Chosen. |

Only the last was built. The archive stores a record twice, by id and by deadline, so that a settlement needs one read and a mass
expiry reads sequentially. A ledger's ids ascend, so one read per ledger shows that its later ids are free.

Messages run when they are delivered. A first plan made the escrow one more vat in the scheduler, but it then has one account's
share of a busy shard while it serves all of them. Running everything at once is unbounded too, because a `settle` of 60 bytes can
name 64 offers of 70 KB each. So there is a budget per slice, the inbox takes the rest, and an agent pays for large proposals.

## What stays behind a commit

Delivery is immediate by the kind of pair, never by the message, or an offer would overtake an answer. That makes every message
from the escrow to a contract of its shard immediate, including an `inspect_offer` answer that shows another agent's uncommitted
decision. The escrow therefore sends such an answer to itself first, through the shard's channel. Holding it in memory until the
commit would lose it in a failover. `models/src/escrow_batches.rs` has a counterexample for each shortcut.

## Conversion

An upgrade restarts from its first chunk after a failover, because it saves no export turn. The conversion saves each one with the
offers that it yields, so it resumes instead, and needs no second copy. The channel to the shard itself is never empty under load, so
it cannot be drained at the switch. A new leader instead runs no turn until the messages that were in it at the start have arrived.
Rights to reply must leave the old c-list, or the vat's deletion answers them with `VatDeleted`.

300,000 offers that the 0.1.0 executable had stored were converted 7.5 s after the restart, and 18 s in a second run. Both ran on a
machine with a load average above 80.

## What went wrong

Refunding the 300,000 offers of a deleted agent ran at 1,500 per second. Their deadlines were set to 0, and each scan for expired
offers looked ahead for the next deadline, through all the deleted keys of the old ones. The property test could not see it, because
its store really removes keys. The lookahead is now one second, and doubles while nothing expires. The same refunds take 13.5 s on
the loaded machine, and the test's store counts the deleted keys that scans pass.

A deleted agent's offer is marked and left to expiry, not refunded by the scan, so that one path rotates and postpones all refunds.

## Not solved

These runs shared a machine with a load average of 50 to 140, so they bound little.

| Run | Result |
|---|---|
| `bench swap --local-nodes 3 --workers-per-node 2 --scale 0.02 --rate 3000 --mass-offers 1000000`, before expiries were postponed | All refunded in 12.2 s, with at most 1 GiB per node. 33,357 ordinary swaps were rejected. |
| The same with credit per account, twice | 21 s and 30 s; 29,854 and 19,701 rejected |
| One agent, offered 30,000 swaps per second by one account (`bench replay`) | 2,000 to 18,000 settled per second, and 300 to 6,000 in another run. Version 0.1.0 settled 6,000 to 23,000. |

The mass offers belong to the accounts of the ordinary swaps, so the first two rows do not show the effect on other accounts. One
suspect is that a quantum of 64 refunds overdraws a flow far enough to postpone the account's own calls. In the last row the escrow
declined 61,387 times for the agent's inbox, and each decline leaves the other side open. [The next section](#one-busy-agent) has the cause.

The busiest agent remains a limit: all of its offers pass one thread. With 20,000 agents and a Zipf exponent of 0.8 it gets 3% of
the swaps, or 31,000 per second at a million. Dividing its escrow among shards would put a commit back between offer and decision,
and the agent's own turns would still be serial. An author can spawn one agent for each market instead.

## One busy agent

The guess was the agent's fuel rate. A profile of the same trace had 17% of its samples in `Inbox::peek_message` at the ledgers. The
account had overdrawn its flow to the escrow, so its calls were postponed. Each acknowledgment then woke all 5,000 senders, of which a few
ran and the rest were decoded and postponed again. That cost grew with the backlog, and lengthened the backlog in turn.

An inbox now keeps its postponed senders by flow, and returns one for each message that it serves. The first call that is postponed again
stops the others. The trace offers 30,000 swaps per second for 10 s, to three nodes of two workers on 8 cores of a loaded host:

| | Settled in seconds 1 to 3, per second | In seconds 7 to 9 | Settled of 300,000 | Rejected |
|---|---|---|---|---|
| 0.1.0, two runs | 14,800; 13,300 | 13,600; 18,500 | 153,479; 173,914 | 58,228; 108,078 |
| `dad74bb`, one run | 17,300 | 4,300 | 125,355 | 2,128 |
| `1bdab67`, two runs | 21,900; 21,900 | 16,100; 15,500 | 198,406; 194,106 | 0 |

The last row also has a profile-guided build, and senders that pass a spilled inbox. The agent still does not reach the offered rate, so
its inbox fills and the escrow declines the rest.
