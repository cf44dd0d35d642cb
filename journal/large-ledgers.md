# Large bundles, audits and millions of open offers

All runs are `kenvat bench operations --local-nodes 3 --workers-per-node 2` on 16 cores of a host that was shared with
builds and other benchmarks, without link-time optimization. The versions were not run alternately, and the first runs had
more contention, so the rates overstate the gain. Fuel and log bytes do not depend on the machine.

## Bundles of items

A round trip moves 4,096 scattered items out of a purse of 32,768 and back. Each item took six searches of a B-tree, and
its insertion and removal shifted 24-byte entries, all of which were replicated. The floor is about 340 kB of log per round
trip: for each transfer the message, its copy in the heap, the decoded ids and 64 kB of new entries.

| Item table | Fuel | Log bytes | Round trips/s |
|---|---|---|---|
| B-tree of ranges | 112 million | 1,418,000 | 31; 49 on a quiet host |
| Leaves of 64 entries that stay in place, with a binary search per item | 28 million | 880,000 | 71, 66 |
| One scan per leaf, and leaves merge below a quarter instead of 3/8 | 23 million | 655,000 | 163, 154 |

With the second, three addresses had a quarter of the worker's samples, presumably the dependent loads of the three binary
searches. A round trip of one item fell from 52,800 to 41,100 fuel, and from 424 to 283 log bytes.

Presence bits in sorted arrays would write less, but mostly when the same items come back, as they do in this benchmark.
They were not built.

## Balance of 4,096 items

The guess was that the contract was slow. Its fuel fell from 5.1 to 2.5 million, and the rate did not move: 660/s before,
and 528 to 745/s in four runs after. The ledger's worker was a third busy, and guest code had 6% of the samples. The benchmark
keeps 8 such calls in flight, and each logs 74 kB in a round trip of about 10 ms.

## Audit

A step covers 2,048 purses, and the client waited for each reply: 2 s per million purses. Any call advances the shared scan,
so the client now doubles its calls in flight up to 64. Four million purses take 272 to 291 ms in three runs. Letting the
ledger drive the scan with timers would be simpler for callers, but timers are exempt from pacing, and `audit` is public.

## Two million open offers

`--groups ledger --large-count 4000000` gives each of 2 million purses one offer in one escrow. It upgrades the ledger and
the escrow, kills every node, settles, cancels and expires a third of the offers each, and reads all 4 million purses.

| Fuel, and node CPU µs in two runs | Empty | 4 million purses, 2 million offers |
|---|---|---|
| Transfer, before the offers | 12,028; 20, 13 | 12,092; 29, 11 |
| Settled swap | 130,900; 97, 63 | 143,900; 164, 85 |
| Cancelled offer | 93,600; 81, 44 | 97,800; 79, 66 |
| Expired offer | 80,700; 62, 39 | 82,200; 93, 51 |

The CPU figures cover a second or less and include the idle loops, so they are coarse: a third run measured 48 µs for a
settlement and 51 for a cancel when empty. A refund is cheaper than a swap in fuel, but dearer than one of its two offers.

Both runs had no violation, and no node used over 1.7 GB. The ledger's upgrade took 6.8 and 3.7 s, the escrow's 8.5 and
5.5 s, and the restart 2.2 and 1.9 s. The contract serves nothing during its upgrade.

The third run stopped because the ledger had 1,952,539 holds after the last offer, in an audit that balanced. The benchmark
had counted an offer as open once the ledger accepted it, although the escrow still declines offers to a congested agent.
That is the likely cause, but the receipts were not kept, and eight runs that printed them had no shortfall. The benchmark
now waits for the escrow, repeats declined offers, and fails on any other receipt.

Eight more runs on a loaded machine had no decline and no missing hold. Three were confined to 3 to 6 cores, and four had
each node paused in turn for 2 or 3 s. Four of the eight used the earlier runtime of `c041c25`. So a slow
shard alone has not caused a decline.

Stalled agents do. With `--suspend-agents` and 80,000 offers, the escrow declined 35,743. Each receipt was a full refund, the
audit counted exactly one hold for each offer without a receipt, and every purse was right after the repeats. That reproduces
the symptom, but no agent has to stall.

## Declines without stalled agents

The benchmark now counts every offer that it sends by its reply. It ran at idle priority on a shared host, with its data in memory:

| Cores | Sent | Refused before a hold | Declined | Paid, cancelled or expired | Longest backlog of the escrow's shard |
|---|---|---|---|---|---|
| 2 | 2,686,629 | 686,629 | 0 | 2,000,000 | |
| 1 | 5,363,228 | 3,361,614 | 1,614 | 2,000,000 | 50,108 |
| 1, with twice the weight for a shard's channel to itself, and 2 million purses | 5,732,301 | 3,732,301 | 0 | 2,000,000 | 10,535 |

No offer vanished: each decline was a full refund, and the audit before the repeats found one hold for every other offer. A trace
of the second run gave the cause. The ledger's channel and the escrow's channel to its agents both asked for more than the credit
budget, so each got half. That half carried about 3,072 offers but slightly fewer calls to agents, whose backlog therefore grew for
80 s, until the channel's limit of 16 times its credit refused the escrow's calls. The first decline was offer 1,953,013, so the
limit is reached only near the end of a run whose escrow is saturated throughout, which explains its rarity. The failed run's
receipts are lost, so its cause remains an inference.

Wrong guesses: long turns and pacing of the agents. The trace had neither.

A shard's channel to itself now gets the whole budget, which gives the same ratio as the third row
([overload.md](overload.md#a-controller-that-does-not-oscillate)). Two runs like that row then declined nothing, with over 4 million
refusals each and backlogs of at most 10,752.
