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

**Not solved:** swapping clients that do not back off get about a fifth of the peak, not 90%. Refunds outnumber settlements in the
burst. The likely causes are that workers choose different windows, that an iteration is long compared with a window, and
that each refusal is saved and replicated. None of these was isolated.
