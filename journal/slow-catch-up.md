# Catch-up on starved machines

## Problem

At a load average of 250 on 32 cores, both tests of the history checker failed: a node was not replaced within 90 s or 120 s. One shard's snapshot was downloaded three times, the last 70 s after the second.

## Causes

The figures are those of the old code in the replication tests' virtual time (`tests/replication/catch_up.rs`).

| Cause | Evidence | Now |
|---|---|---|
| The budget let a follower gain only at its fixed rate, which is 3 MiB/s whenever commits take 20 ms. Each entry's header was charged and not credited. | With a negligible fixed rate, a lag of 60 entries grew to 69 in 600 ms. | Proposals earn twice their size. That lag is gone in 600 ms. |
| The credit expired after 250 ms without a send: in every stall of the worker, and while a receiver wrote. | By reading | Neither time counts. |
| A request that was repeated after 300 ms sent the whole window again. | A round trip of 800 ms sent 6.7 MB for a snapshot of 2.2 MB. | The sender reports its position behind its chunks, and repeats only those that this report overtakes. |
| A download ended after 2 s without a chunk. An upload ended after 5 s without a request, which the receiver did not send while it wrote. | One write of 12 s restarted the download. | Both sides signal at any speed. The leader keeps the log for as long as the receiver runs and is behind. |
| A snapshot had 512 KiB in flight, and appends 4 MiB. Each window waits for the receiver's background disk thread. | By construction | The same window for both |
| A rejoin's fetch that took 300 ms caused new reports, and so a later target. | With a round trip of 400 ms, the rejoin did not end in 60 s. | The fetch is repeated for the same target. |

The timeouts were the first guess, but the budget mattered most. With the other changes in place and the checker on two cores, a temporary trace recorded what each lagging follower waited for. The longest
lag, over 20 s, waited for the budget in about half of that time, and otherwise mostly for the disk thread's read-ahead. Its leader proposed up to 25 MiB/s in bursts.

## Options for the budget

| Option | Result |
|---|---|
| A higher fixed floor | Not built. 48 MiB/s has [tripled the p99 of bystanders](recovery-latency.md#catch-up), and any constant is too low for some load. |
| A floor that rises with the age of the catch-up | Not built. Every long catch-up would reach that same rate. |
| Twice the proposals | Chosen. It is what the worker already sends to two followers, and a lag is removed in the time in which it arose. Its effect on live latency is unmeasured. |
| The leader slows down | Still [not built](lagging-replicas.md). Only this helps a follower whose disk is the limit. |

## A catch-up that a quorum needs

One of two kills at `--scale 1` stalled for 9.6 s, and the throughput was 28% until the killed node had returned. That is about the share of swaps that avoid the third of the shards which two neighbors have in common. The set-up had
saturated the disk, so a neighbor may have been lagging; that run left no logs. The budget would then have applied to the very catch-up for which those shards waited, and their own proposals no longer added to it.

A group without a quorum of current voters is now exempt. In the replication tests, with a negligible fixed rate, a kill beside a follower that lags by 300 ms stalled for over 3 s, and now for under 500 ms.

**That this caused the 9.6 s is not confirmed.** Three further kills on a quiet host had no lagging follower beforehand, and rejected nothing. They stalled for 245 ms without the change, and for 726 and 171 ms with it. The first two
had a warm-up of 3 s instead of 12. In the second, the disk was saturated throughout, and one second during the node's restart settled only 12,000 swaps. A neighbor that pauses for 2 s, and so must rejoin, would fit too.

## What remains

The checker did not fail before the change when it was pinned to one core, because its load falls with the nodes' speed. So the failure itself was not reproduced on real nodes.
In one run of all four at once on four cores, its two tests took 265 and 231 s before, and 190 and 166 s after.

A change of leader during a download loses the entries behind the snapshot, and may cost a second one. A rejoin fetches 64 KiB per round trip and sync. The end of each download is now logged, with its outcome, size and duration.
