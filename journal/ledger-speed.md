# The speed of the ledger service

## Problem

The first [ledger service](native-ledger.md) was fast only for purses on their caller's shard. A transfer to another shard cost almost four local ones,
a third of its methods were slower than the Wasm ledger's, and on 200 machines its queues did not recover from the loss of a zone.

Unless a figure says otherwise, it is of one run of three nodes with two workers on a loaded host, where equal runs differ by 10%. Shares are of all
samples of `perf record`, attributed to source lines. The execution profile was stale in those runs.

## A slow escrow stalled a busy trader

On [200 machines](where-the-time-goes.md), a shard had up to 170,000 waiting calls and 255 steps. There were two causes.

**An offer waited for its flow's window before its debit,** and so held every later call of its purse. With 400 shards a flow's window starts at a few
messages, and a busy trader uses all escrows, so one of them was always full. Held calls were no demand for a grant, and the other flows' grants expired
meanwhile. After a second, the entry refused all calls of the account.

| Option | Result |
|---|---|
| Larger overdrafts | A shard that returns from an outage always has more in flight than any window, so every busy purse would wait for that backlog. |
| Let the `add` wait in flow control's queue | That queue is shared by all accounts of a ledger, so a flood would delay the others. |
| **Fund the offer, and let its `add` wait in an outbox for its flow** | Only the offers to that escrow wait, and only they are refused. |

With 200 shards on five nodes, two of them with 200 ms syncs, the p50 of the slow seconds fell from 640-980 ms to 320-400 ms. A transfer to a slow
shard still holds the later calls of its source, because a refused credit returns to it.

The first outbox charged a flow's visit before its first message, and so sent nothing in the simulator's slices of one unit of fuel.

**Each overdue cancel searched all held calls of its caller** for its offer, once a second. An ordered index replaced that: 2,000 cancels took 360 slices, and now
take at most 4.

## Calls to other shards

| Change | Gain by itself |
|---|---|
| A transfer that nothing precedes reserves at once, without entering the lanes of waiting steps. On the caller's shard its step has no stored record, and a stored call omits its route. | `hot-mint --remote-destinations`: from 426 to 295 log bytes, and from 33,900 to 49,100 per CPU-second, with the prefetching below |
| A shard registers with a ledger's home once, and an account then registers locally. | Four commits fewer for an account's first purse on a shard, which most purses of `bench swap` are. With the first row, its set-up fell from 14 s to 9.7 s on a quiet host. |
| Requests are limited by the size of their responses, not by their number. | `get_usage` had been held to 32 per round trip. |
| A confirmation visits only the changes that it confirms. | `set_frozen` had taken 918,000 fuel with 1,024 in flight. |

A denser encoding of a call would save about 12 of its 75 bytes, and was not built.

## A local swap

The ledger's 16% of the samples were cache misses, about a hundred for each swap.

| Change | Share before | After |
|---|---|---|
| Prefetch the rows of the next call and of a payout, and find local pages by index | 2.1% | 1.3%, and 0.8% in prefetching |
| Index the holds by purse in a hash table, and build the weights by account only when a total is near a quota | 2.3%, and 0.5% in comparisons | 1.2% |
| Keep an ordinary offer inside its slot | 1.6% | 1.9%: none |
| Prefetch a call's settings | 1.3% | 0.9% |
| Pay out without reading the settings | Half of the remaining lookups | Not measured alone |
| Encode `add` with `postcard`, not CBOR | 1.8% in all CBOR; 1,266 log bytes | 1.1%; 1,242 bytes |

**Wrong guess:** that prefetching would remove most of those misses. A hash table offers no address to prefetch, so each prefetch first waits for the lookup that finds its
address. All of these changes together took the ledger from 16.0% to about 15%.

Not built, each for at most 1.5% of a swap: one record per batch for a session's events, which `confirm_replies` deletes singly; and looking ahead in a client's frame
for its slots and vats (2.2% in misses).

## Result

[Performance](../docs/performance.md#swaps) has the figures, with a new execution profile, whose own gain was not measured apart from the rest.

| Figure, as a multiple of 0.3.0 | Required | Before | After |
|---|---|---|---|
| Saturated swaps per CPU-second | 1.3 | 1.12 | 1.21 |
| The same between converted purses; at the customer's rate; their p50 there | 1 | 0.6; not measured; 3 | 0.85; 1.05; 1.05 |
| Transfers to other shards per second, as a multiple of local ones | 0.6 | 0.54 | 0.66 |
| Methods below 0.8 times, of 63 | | 23 | 21 |

A swap between converted purses has 13 messages, against 9 with Wasm: each offer adds the check of its destination, that check's report, and `Ended` for its entry. At
saturation 6,231 swaps were rejected in that one run, and the cause was not recorded. The check and its report are advisory, so they could be packets outside the channels'
logs. That was not built.

The slower methods wait for more commits, by their code; they were not profiled. A Wasm ledger answered from its one shard, even [ahead of the session's commit](early-replies.md).

| Methods | Multiple | Path |
|---|---|---|
| `set_frozen`, `get_usage`, `list_purses` | 0.36 to 0.52 | To the home, from there to each shard with purses, and back |
| `get_statement`, `find_outcome`, `read_journal` | 0.44 to 0.65 | To the journal's shard, and back through the step, which checks the reference again |
| `issue`, `redeem`, a contract's `withdraw` from a treasury | 0.58 to 0.72 | A debit on one shard, then a credit on another |
| `transfer` with a journal; `get_auditor`; `get_info` through HTTP | 0.59 to 0.79 | One more message or record. The last two vary by as much between runs. |

An audit of a small ledger took 370 ms after that benchmark had created other ledgers' purses, against 8 ms, because it [scans whole shards](ledger-audit.md).

## Memory

With [100 million purses](../docs/performance.md#many-purses), the heaps and references of the benchmark's traders take 8.5 GiB. They belong to the application, so the target of 16 GiB
counts the nodes' memory without `resident_vat_bytes` and `standby_bytes`. It is met by that count, and missed by the total. The stall of a failover doubles. The command is:

```sh
echo '[{"at_s": 3, "action": "kill", "target": {"follower_of_issuer": 0}, "duration_s": 3}]' > kill.json
kenvat bench hot-mint --local-nodes 6 --purses 100000000 --rate 100000 --warmup-s 5 --duration-s 10 --faults kill.json --json
```
