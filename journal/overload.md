# Overload: refusing at the entry

All figures are single runs of three one-worker nodes, `--scale 0.02`, on a host with a load average of 30 to 48 on 32 cores.
Saturated throughput varied from 7,000 to 14,000 swaps/s between runs, so only large differences mean anything. The rows
with shedding kept their data on tmpfs, because the disk was shared too.

## Problem

The first open-loop overload, 80,000 swaps/s, settled 65 per second and refused nothing, while 945,000 messages accumulated
in outboxes. Client calls need no credit, but the later hops of a swap do, so new work displaced work in progress. Inboxes
stayed short, and the outbox limit was per account, which no single one of the many accounts reached.

## Options

A burst of 60,000 to 70,000 swaps/s over a base of 7,000:

| Design | Settled/s in the burst | Recovery | Notes |
|---|---|---|---|
| Outbox limit on the channel's total, at twice its credit | 440 | 2 s | Refuses in the middle of a swap. It also rejected swaps of a merely saturated cluster. |
| Shed client calls while a worker's iterations are long | 1,060 | 5 s | The workers that were not the bottleneck saw short iterations and reopened. |
| The same, and the other party cancels after 1 s instead of at once | 1,670 | 5 s | Cancels are never refused, and were being sent for offers that had been refused too. |
| Shed by the worker's unacknowledged messages, sampled every 250 ms | 2,210 | 2 s | A saturated cluster beside it settled 9,700. |
| The same, sampled every 25 ms | 1,450 | 5 s | Beside 7,400, so the base load alone nearly saturated it. |
| The same, with clients that skip swaps beyond 3,072 in flight | 7,610 | 0 s | Beside 7,400. The cluster refused nothing. |

## Choice

Shedding by unacknowledged messages, and a limit on the channel's total at 16 times its credit. If each side of a swap is
admitted independently with probability *p*, only *p* of the admitted work settles, so all workers admit in the same part
of each period of the wall clock. That alignment was not measured by itself.

Transfers have one side, and fare better. A burst of 400,000 per second on one ledger completed 243,000 per second and
recovered in 1 s, beside a closed loop that reached 146,000. Before the change (debug build), it completed 27,000, refused
nothing and was still 10 s behind at the end.

An agent's decision can be refused like any call, and the SDK used to drop it, which left both offers open until their
deadlines. The SDK now retries with backoff. Exempting calls to the escrow would let any agent flood it.

## Why swaps still got a fifth of the peak

These are single runs on a shared host, of `kenvat bench swap --scale 0.03 --local-nodes 3 --workers-per-node 2 --warmup-s 10
--duration-s 15 --threads 6`. It saturated at 44,786 swaps/s. With `--rate 22400 --burst-rate 179000`, generator threads were
40% busy and workers 89 to 99%. Temporary counters of refusals by cause showed:

1. The channel limit, which ignores the window, often refused nearly as many calls as the shedder had admitted.
2. Without that limit, the workers' backlogs diverged from 9,000 to 44,000, and the calls that they admitted twelvefold.

The rows between the first and the last two had a 5 s warm-up. The load average of 10 to 37 makes small differences meaningless.

| Design | Settled/s in the burst | Notes |
|---|---|---|
| Before | 7,356 | |
| Channel limit 16 times higher | 23,143 | |
| The same, with a smoothed backlog and no reopening within a period | 20,585 | 24,034 with a threshold of 4,000 |
| Higher limit only while shedding, and not for one account's part | 10,054 | Busy host |
| The same, and shedding by the mean of reported backlogs | 18,713 | Busy host, tmpfs. Windows now agreed. |
| The same, with 4 or 16 times the credit | 27,480; 35,402 | tmpfs. With 4 times and no reopening, 33,896. |
| 8 times the credit, and twice the channel limit | 47,343 | Quiet host, tmpfs; no peak was measured beside it. |
| 8 times the credit, and a window exponent of 4 | 41,102 | Likewise. The window oscillated. |
| **Chosen:** limit while shedding, mean backlog, normal credit weighted by use | 24,390 | Recovery in 2 s |
| The same, with 8 times the credit while shedding | 24,701 | Recovery in 3 s. Dropped. |

The last two rows include other changes of the same hour, such as two shards per worker. A limit that is always higher would
let floods queue 16 times as much before honest messages. A lower threshold would refuse calls below capacity where
acknowledgments are slow.

The final build saturated at 29,781 swaps/s at a load average of 25. At about 22, with `--rate 14900 --burst-rate 119000
--drain-timeout-s 3`, the new, old and new builds settled 25,575, 4,426 and 21,998 per second. The new one recovered in 2 and 3 s.
At a load average of 40 to 52, it settled 10,070 and 14,940 of a burst of 111,200, and had not recovered 5 s later.

`bench hot-mint` saturated at 179,031 transfers/s. With `--rate 83000 --burst-rate 664000` it completed 263,338 per second and
recovered in 1 s, so its closed loop understates the peak.

**Not solved:** swaps reach 74 to 86% of the peak measured at a similar host load, not 90%. Most of the loss is in the first
second, while queues fill. A worker with under 10,000 client calls per second never sheds, so it gains nothing from these changes.
