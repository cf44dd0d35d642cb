# Where a commit waits

## Problem

A swap is seven commits in sequence. Under load each took 6 to 8 ms with its message, although a sync takes 0.2 ms.

## Method

Temporary probes wrote timestamped events into a mapped file for each thread: the phases of each iteration, each log job, each
entry on each replica, and every 32nd message. A script joined them across processes. Temporary switches changed every 2 s
within a run of `kenvat bench swap --local-nodes 6 --scale 0.1 --rate 66500`.

The machine was shared with compilers. `/proc/PID/task/*/schedstat` showed how much: in the first runs, workers waited for a
core as long as they ran, and the latencies meant nothing. In those below they waited for 2 to 5 cores in all.

## Breakdown

After [background-disk-writes.md](background-disk-writes.md) and [node-relays.md](node-relays.md). Microseconds, p50 / p99, one phase each:

| Stage | Period 1,000 µs | Paced rounds | Idle |
|---|---|---|---|
| A turn's message waits for its batch | 230 / 3,550 | 90 / 3,410 | 10 |
| Proposal to a follower's append | 600 / 3,240 | 210 / 3,770 | 120 |
| Append until the follower sees it durable | 1,090 / 5,250 | 1,080 / 6,210 | 440 |
| Of that: waking the log thread | 40 / 290 | 30 / 470 | 50 |
| Of that: write | 140 / 770 | 160 / 790 | 110 |
| Of that: sync | 270 / 1,110 | 350 / 1,140 | 170 |
| Of that: completion to worker | 470 / 1,930 | 110 / 2,560 | 40 |
| Second durable copy to commit | 540 / 2,540 | 140 / 3,220 | 70 |
| Commit to transmission, with credit | 20 / 70 | 10 / 60 | 3 |
| Transmission to another shard's kernel | 1,010 / 4,630 | 490 / 4,890 | 150 |
| A whole swap, ms | 35 / 52 to 76 | 28.5 / 62 to 66 | 6.1 / 10 |

An iteration is busy for 0.6 ms. The median is the loop's period, about four times in each commit. The tail consists of stalls of
4 to 8 ms in every phase alike, which is one or two of the scheduler's ticks.

## Experiments

| Change | Result | Kept |
|---|---|---|
| A time slice of 100 µs for log threads, by `sched_setattr` | Their wait for a core fell from 4.1 cores to 0.9, and p50 from 43.5 to 39 ms. Workers had 1 ms and disk threads 20 ms in that phase; later phases showed no gain from those two. | Yes |
| The same slice for workers | Log threads wait twice as long again. p50 43, 34, 41 ms against 35, 35 and a disturbed phase. | No |
| Paced rounds (commit `f8464a5`): replication every 250 µs and between shards, turns every 1 ms | p50 28, 35, 38 ms at 3,320 to 3,380 swaps per CPU-second | No |
| The plain loop at 500 µs, in alternation with that | p50 29, 36, 40 ms at 3,430 to 3,610 | See below |
| The plain loop at 1,000 µs, likewise | p50 37, 40, 39 ms at 3,830 to 3,890 | See below |
| Paced rounds with one batch in flight | p50 37 ms against 28.5 | No |
| Each worker pinned to a core, with log threads anywhere, beside it, or on the other cores | p50 33, 32, 30 ms against 28.5, with 12 to 17% more swaps per CPU-second | No: a node cannot know which cores other processes use |

Paced rounds were expected to win, because only they separate the cheap steps from the expensive ones. But a wake-up is
itself expensive on this virtual machine, and the log is then always busy, so an entry waits for the previous sync instead of
the next iteration.

## The tail was the load generator

On a quiet machine, p99 still moved between 46 and 113 ms from second to second, whatever the period. In a phase with a p99 of 91
and 112 ms, the 99.9th percentile of a hop was only 10 ms, so the delay was outside the nodes. The log's rate fell by about a
quarter for 40 to 50 ms at a time and then overshot, as if one of the four generator threads had stalled. Workers avoid the core that
handles the disk's interrupts, but generators did not. Now they do. Latency still runs from the schedule.

Three phases of 2 s for each row, on the quiet machine:

| Generators avoid that core | Period, µs | Batches in flight | p50, ms | p99 of each second, ms | Swaps per CPU-second |
|---|---|---|---|---|---|
| No | 600 | 2 | 33, 31, 34 | 53, 57; 101, 61; 83, 92 | 2,960 to 3,110 |
| Yes | 600 | 2 | 30, 30, 40¹ | 42, 46; 44, 41; 52¹, 78¹ | 2,990 to 3,020 |
| Yes | 1,000 | 2 | 34, 35, 49¹ | 47, 46; 49, 44; 85¹, 81¹ | 3,120 to 3,290 |
| Yes | 1,000 | 4 | 33, 31, 35 | 44, 48; 44, 41; 50, 45 | 3,030 to 3,070 |
| Yes | 600 | 4 | 34¹, 31, 30 | 51¹, 60¹; 47, 48; 45, 51 | 2,840 to 2,920 |

¹ The host took 0.6 to 1.9 cores from the virtual machine.

The second row is the default. It has more margin than the third for 5% more CPU at this load, and costs nothing when saturated,
whereas four batches in flight cost 4 to 8% in [one-host-speed.md](one-host-speed.md). A period of 400 µs gained no more. A grid keeps
1,000 µs, because its frames are expensive.

Three whole runs with these defaults, when the machine was shared again, had a p50 of 35, 39 and 33 ms and a p99 of 56, 73 and 69 ms.
The limit of 50 ms has so far been met only in phases, not in a whole run.

## The idle cluster

p50 in ms at 50 swaps/s, three phases of 1 s each:

| Variant | p50 | CPU of workers and logs, cores |
|---|---|---|
| Unchanged | 9.2, 6.1, 6.7 | 0.9 to 1.3 |
| Workers poll for 1.5 ms before they block | 6.2, 5.5, 5.9 | 6.7 to 7.2 |
| That, and the leader delays its own sync | 6.5, 6.0, 6.2 | 6.8 to 8.0 |
| Syncs on the worker's thread | 6.6, 6.4, 6.8 | 0.8 |
| Appends sent before the local sync starts | 6.8, 6.6, 7.2 | 0.9 to 1.1 |

None reaches 5 ms, and none is kept. The guess of a 1 ms timer on each hop was wrong: no stage waits for a timer. Three
replicas share one virtual disk, whose write and sync take 0.28 ms, and each hop has five wake-ups on cold cores.

## Not built

One log for each node. In the C program of [background-disk-writes.md](background-disk-writes.md), six logs that sync 64 KiB every
millisecond took 0.3 ms each, and 24 logs with 16 KiB took 1.1 ms. Log threads also take an eighth of all CPU at 60,000 swaps/s.
It would undo [shared-nothing-workers.md](shared-nothing-workers.md). Asynchronous I/O was not tried either: Linux runs its syncs on
kernel threads, so it would save about what syncs on the worker's thread did.

## Output from the follower with the second copy

The idea is that a follower sends a batch's messages as soon as its own copy is durable, instead of acknowledging and letting the leader
send them. This is the analysis; [grid-rounds.md](grid-rounds.md#output-from-the-follower-with-the-second-copy) has a later prototype's figures.

- A follower does not know that its copy is the second, because the leader sends an entry before its own sync. Either the leader syncs first,
  which costs a sync and an iteration, or it sends a second frame per batch, at 125 to 225 µs of CPU time on a small machine.
- With that frame, a commit saves the acknowledgment's way back and the leader's wait for its next iteration. At a round trip of 2 ms and a period of
  1 ms, that is about 1.5 to 2 ms of a commit's 8. Five commits then save 8 to 10 ms of a swap's 130.
- Credit, sequence positions and client connections are soft state of the leader's kernel. Each append would have to carry its finished packets,
  which nearly doubles the bytes of every message on that link, and the leader would still send them again after a loss.

That is a gain of under 8% in latency for more CPU time, on machines whose latency already comes from waiting for the CPU.

## The cost of Raft

`perf` of three nodes with two workers at 12,000 swaps/s, in the `dev` profile, gave the `raft` and replication crates 2.8% of the nodes' CPU time,
and no function of theirs more than 0.2%. Storage had 3.6%, of which 2.2% were flushes, and Linux 33%. Replacing the `raft` crate could therefore
gain 1 to 2% at most, so it stays. What a paced commit costs is its frames, syncs and wake-ups.

Applying an entry compared it byte by byte with its own cached copy, which had taken 0.6% in an earlier profile. It now compares their addresses.
