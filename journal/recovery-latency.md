# The latency of bystanders during recovery

Every run shared its 32-core host and its one disk with builds and other benchmarks, at a load average of 25 to 98. Compare
figures only within a table. Other parts of the system changed between the tables.

## Problem

With the hot mint's node killed or paused for 3 s, swaps that did not involve it had a p99 of 480 to 565 ms, against 135.
On 200 machines, handing the leadership back was worse than the failover.

Temporary spans recorded each worker's time per 250 ms (6 nodes of 2 workers, 30,000 swaps/s, a kill):

| Cause | Cost |
|---|---|
| A new leader loads modules | 40 to 100 ms per 250 ms, in iterations of up to 120 ms |
| It reads vats and session slots | 40 to 90 ms per 250 ms |
| Successors lead three shards instead of two | Saturated until the hand-back, 8 to 10.6 s after the kill |
| Those workers read old entries for the catch-up | Blocked for 15 to 25% of their time, for 2.5 s |

Wrong guesses: dropping a kernel took only 5 to 11 ms, and the hand-backs were already spread over seconds.

## Standbys

Followers that mirror every vat would decode and apply every batch twice more, for an estimated 5% of a swap's CPU and
three times the memory. That was not built. A follower holds only busy modules and large heaps, and a successor holds
everything, for about a second. The hand-back delay fell from 3 s to 1 s, because saturated survivors cost more than a warm
hand-over.

6 nodes of 1 worker, scale 0.03, `--rate 18000`, a kill for 3 s, alternating, with working sets ignored or used:

| | Ignored | Used |
|---|---|---|
| p99 of all swaps in the worst second of the hand-back, ms | 733, 393, 366 | 80, 78, 84 |
| Unaffected p99 in the second of the kill, ms | 126, 154, 94 | 135, 179, 149 |
| Unaffected p99 of the whole run, ms | 393, 103, 64 | 81, 139, 94 |
| Longest stall, ms | 281, 154, 94 | 122, 139, 150 |

The normal p99 was 47 to 73 ms. The hand-back no longer shows. The failover gained nothing at this scale, where modules
already load off the worker and no heap reaches 8 MiB. The followers' share of the gain at scale 1 is unmeasured.

To test the simulator's coverage, a standby was made to skip its batches: 30 of 100 seeds failed.

A miss in the session slot cache now reads 64 adjacent slots. That was not measured by itself.

## The burst after a failover

After a pause, half a second of input awaits the new leader, which ran it in iterations of 25 to 48 ms. The same set-up with
a pause, alternating:

| Messages per slice | 2,048 | 128 |
|---|---|---|
| Unaffected p99 in the second of the failover, ms | 228, over 1% rejected, 286 | 100, 174, 145 |

Both still rejected 171 to 1,719 swaps, because the shedder took the backlog for overload. Exempting only the senders'
channels was not enough. With the new leader's own queues exempt too, slices of 96, packets of 64 messages, and a shedder
that had meanwhile been rewritten, two runs rejected nothing and gave 97 and 157 ms.

## Catch-up

The disk thread now reads entries into the page cache before the worker needs them. With hundreds of small requests at once,
syncs on the shared disk went from 0.8 to 3.4 ms. One coalesced request at a time was no better (7 to 9 ms, for a shorter
time), but is kept: single entries, one at a time, would not outrun a busy log on a slow device. Falling back to a blocking
read after 200 ms stalled a worker for 131 ms, so that timeout is 1 s.

A restarting node's scan of its log slows other nodes' syncs on the same disk. With 8 MiB of read-ahead the longest took 33
to 122 ms, and in steps of 256 KiB 13 to 17 ms. Their mean still rises from 1 to between 3 and 4 ms.

On 20 two-core machines with a software network, 48 MiB/s of catch-up raised the unaffected p99 from 135 to 405 ms for 3 s.
The rate is now 64 KiB per commit latency of the sender, and 64 MiB of log are kept whatever their age.

The history checker, with bursts of 32 MiB of calls, then found a replica that was still a learner after 90 s. The credit for
proposals shared the token bucket's burst limit of 4 ms, which is 12 KiB at the lowest rate, so large batches lost much of it.
One leader proposed 229 MiB in 10 s and sent 191 MiB of catch-up. The credit is now a separate balance that lasts as long as
the catch-up.

That is not the only limit. With four clusters on one shared disk (490 MiB/s, 100% busy), leaders rarely waited for the budget
and still sent less than they proposed. With a balance that expired while the follower's window was full, one of two such runs
again missed the 90 s. With twice the credit, the slowest recovery of two runs took 55 s; that was not kept, since its effect on
live latency is unmeasured (it was [adopted later](slow-catch-up.md)). A follower whose disk is as busy as the leader's gains only if the leader slows down, which is
[not built](lagging-replicas.md).

## Backlogs

`kenvat bench backlog --local-nodes 6 --workers-per-node 2`, single runs: unrelated calls had a p99 of 16 and 21 ms during
the drain, against 9 and 7 ms when idle. Iterations then average 0.2 ms; the slowest syncs took 5 to 46 ms.

With 10 million messages and three workers, a node's memory stayed between 560 and 620 MiB while its spilled backlog grew
from 38 to 147 MiB. It follows the storage caches and flushes, at about 55 MiB per worker, and not the backlog. A limit per
node would have to shrink the memtables of large nodes. It was [built later](#a-memtable-budget-per-node).

With four workers per node and 16 MiB memtables, two runs grew by 325 and 281 MiB, which misses the target of 256. The first
had paced senders, whose fault-free peak was 432,000 messages/s. The benchmark now raises their quota. In the second,
receivers with default quotas drained 2.2 million messages/s against a peak of 3.2 million, and the unrelated p99 was 23 ms,
against 17 ms when idle and 111 ms at that peak.

## A memtable budget per node

The same benchmark, with each node's gauges sampled (load average 35 to 63). Nearly all growth came while the backlog was
written, not while it drained. One node went from 444 to 724 MiB although its memtables fell from 180 to 120 MiB, its entry
cache stayed at about 126 and its outboxes held 6. No gauge accounts for the growth. About half of it is free memory that the
allocator retains, since it disappears when the allocator purges at once.

| Variant, per worker | Largest growth, MiB | Drain / normal peak, million messages/s |
|---|---|---|
| 64 MiB of memtables, 32 MiB entry cache | 289 | 2.7 / 3.9 |
| `MIMALLOC_PURGE_DELAY=100` | 261 | 3.2 / 4.3 |
| `MIMALLOC_PURGE_DELAY=0` | 147 | 2.7 / 3.3 |
| 8 MiB entry cache | 235 | 3.7 / 4.1 |
| **32 MiB of memtables** | 200 | 2.8 / 3.7 |
| 32 MiB of memtables, 16 MiB entry cache | 183 | 2.9 / 4.3 |
| A flush buffers 4 MiB instead of its whole table | 302 | 3.4 / 4.4 |
| The same with a 16 MiB entry cache | 284 | 2.4 / 4.0 |
| The same with 48 MiB of memtables and a 24 MiB entry cache | 244 | 3.3 / 4.1 |
| The same with 32 MiB of memtables | 183 | 3.0 / 4.2 |

The flush's buffer was a wrong guess, and that change was dropped. A node now divides 128 MiB of memtables among its workers,
within 32 to 64 MiB each. Beyond four workers the growth therefore still rises with their number, which is unmeasured. The
floor exists because smaller memtables cost disk writes. With `kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 8
--duration-s 6`, alternating, at a load average of 59 to 88:

| Memtables per worker | 64 MiB | 32 MiB |
|---|---|---|
| Thousand swaps/s | 99, 77, 102 | 101, 107, 115 |
| Swaps per CPU-s | 5,913, 5,245, 5,437 | 5,793, 5,822, 5,748 |
| Flushed and merged, MB | 329, 195, 321 | 650, 675, 745 |
| Largest node, MB | 1,232, 1,183, 1,244 | 1,133, 1,096, 1,144 |

The differences in throughput are within the host's noise. Table writes per swap doubled, and no commit waited for them.
Scale 1 and slower disks were not compared.

Three runs of the final build grew by 212, 203 and 220 MiB, and drained at 94%, 52% and 96% of their normal peaks. The
unrelated p99 was 18, 14 and 13 ms, against 7, 6 and 8 ms when idle and 91, 33 and 70 ms at those peaks. Growth is measured
from after that peak, when the caches are already filled.

## Failover at 66,500 swaps/s

`kenvat bench swap --local-nodes 6 --scale 0.1 --rate 66500 --warmup-s 15 --duration-s 15`, with the hot mint's node faulted
for 3 s. Times are in ms. The first run had 64 MiB of memtables per worker.

| Fault | Load average | Unaffected p99 | Before the fault | Failover second | Worst of 3 s after the return | Stall | Rejected |
|---|---|---|---|---|---|---|---|
| Pause | 28 | 136 | 65-77 | 188 | 165 | 798 | 0 |
| None | 85 | 99 | | | | | 0 |
| Kill | 101 | 303 | 136-161 | 222 | 440 | 314 | 0 |
| Pause | 104 | 272 | 91-107 | 212 | 327 | 896 | 2,120 |
| Kill | 57 | 148 | 68-76 | 167 | 200 | 233 | 557 |
| None | 50 | 90 | | | | | 0 |
| Pause | 61 | 220 | 77-87 | 188 | 250 | 813 | 0 |

Two of five runs stayed within twice the fault-free p99. The return is now as slow as the failover; whether the catch-up or
the hand-back causes that is unknown. Other work on the host doubled the p99 before any fault, which would hide a small gain,
so nothing was changed. A shorter election timeout would shorten the stall and its backlog, but risks needless elections, and
is untried.

The checker's four clusters on one disk ran again at 089a612, with the final catch-up credit and seeds 11 to 13. All passed, with 45
faults each. Leaders still do not slow down for a replica that cannot gain.

## A kill at scale 1

`--local-nodes 6 --scale 1 --rate 66500`, with the hot mint's node killed for 3 s, had rejected 7,034 swaps. With the
[new admission window](overload.md#a-controller-that-does-not-oscillate), two runs on a shared host rejected none. Both stalled for 1.2 s, and
their backlogs took 5 s to drain.

The p99 stayed high for about 18 s, because the hottest shard is handed back last. Its successor was chosen 16 s after the kill, and the other
shards' after 5 to 11 s; preparing it took 1 s. Its longer catch-up is the likely reason. Until then it shares a worker with two other shards.
Catching up the busiest shard first is untried.

That hand-back itself raised the p99 to 877 ms in one run. The successor's input waited up to 270 ms, for the 1.5 s in which a new leader takes only
96 messages per slice. A successor is now exempt from that limit. In a third run, on a quieter host, its input did not wait, and that second's
p99 was 225 ms. That run rejected nothing, and its p99 was back at 45 ms 9 s after the kill, apart from one later second at 103 ms.

## A killed node's sockets stay open

The stall after a kill was 151 ms at scale 0.1 and 1,113 ms at scale 1, and I expected cold caches to explain it. The logs of a kill
showed something else first: the elections began 485 ms after it, by timeout, and the links closed only after that. Linux frees a
process's memory before it closes its files. A C program with 3 GiB and eight threads, on a loaded host:

| | From SIGKILL to the peer's end of file, ms |
|---|---|
| Alone | 848, 891, 873 |
| With a second process that shares its address space | 0.6, 0.5, 0.6 |

| Option | Result |
|---|---|
| A shorter election timeout | Not tried. It would also fire on every stall of a loaded host. |
| Huge pages | Not tried. Heaps are separate small mappings, and memory use would grow. |
| A thread with its own file table that holds an extra connection to each peer | Not built. It doubles the links, and that thread may be the one that frees the memory. |
| A process that shares the address space | Kept. It is orphaned, so that no supervisor must reap it or counts its memory twice. |

The out-of-memory killer ends every process that shares the memory, so that case still needs the timeout.

A profile of the 220 ms after the election then showed half of the workers' time in sorting the memtable's prefixes, one cache miss
after another. Touching 64 operations before decoding them took 400,000 operations from 214, 221 and 230 ms of CPU time to 96, 105
and 105. In the following second, loading the cold modules took a third of the nodes' CPU time, on the job threads.

On a quiet host, `--local-nodes 6 --scale 1 --rate 66500 --warmup-s 12 --duration-s 9` with a kill for 3 s ran alternately with and without the
holder, in one build of 7269c87:

| Holder | Kill to closed links, ms | Longest stall, ms | Unaffected p99, ms | Rejected |
|---|---|---|---|---|
| Without | about 120 to 150 | 716, 766, 663 | 180, 212, 243 | 642, 1,003, 2,290 |
| With | about 0 | 584, none, 247 | 1,638, none, 168 | 6,768, none, 0 |

The first column is inferred from the restart 3 s after the kill. The second run with the holder exceeded the benchmark's limit of 150 s, where the
others took 134 to 143 s, and left no output. In the first, latency stayed high until the end, for an unknown reason. Every shard was serving within
30 ms of the closed links, so most of the stall is the backlog in front of a cold leader, and on a quiet host the holder saves less than I expected.

The probable cause of the rejections is that a sender excused a backlog only after its 200 ms timeout had fired, which these failovers are too quick
for. A new term now excuses it too. That change has a unit test, but the run above was not repeated with it.

## A smaller kill, beside 0.1.0

The kill at scale 1 rejected thousands of swaps at a71bb71. To find the cause, 98cc0fe and 0.1.0 each ran on four eight-core machines of their own, with `--local-nodes 6 --workers-per-node 1 --threads 2 --scale 0.25 --rate 15000`. The machines differ in speed.

| Version | Longest stall, ms | Unaffected p99, ms | Rejected |
|---|---|---|---|
| 0.1.0 | 468, 555, 700, 858 | 350, 557, 573, and over 1% rejected | 0, 0, 0, 6,003 |
| 98cc0fe | 124, 316, 362, 372 | 46, 220, 107, 175 | 0 |

That did not reproduce it. Either it needs scale 1, or the inbox's index of spilled messages or the spared short backlogs have removed it.

## The backlog is the shard's own to excuse

The kill does reproduce at scale 0.25 with `--rate 16600 --hot-share 0.8 --workers-per-node 1`, which gives the hot ledger its load of
scale 1: 38,000 turns/s. The earlier attempt had scaled that load down too. A temporary patch saved every worker's status each 200 ms. On
a loaded host, with 6,916 swaps rejected:

| Seconds after the kill | Hot shard, thousand turns/s | Its inbox | Unacknowledged in the cluster | Refusals |
|---|---|---|---|---|
| 0.5 to 1.6 | 14 to 25 | Up to 600 | 10,000, rising to 19,000 | `flow_queue` |
| 2 to 5 | 29 to 42, in iterations of 10 to 40 ms | 3,000, rising to 11,000 | 10,000 to 23,000 | `inbox_share` |

1. The limit of 96 messages per slice, at 210 iterations per second, was less than the shard receives. The recovery period made the backlog
   that it was meant to drain, and after 1.5 s all of it counted as overload.
2. The shards on the new leader's own worker never heard of the new term, so they did not excuse even the first 1.5 s.
3. Acknowledgments waited in the same queue as input, which closes the windows of the shard's own output. This is from reading the code.
4. The last swaps ended 60 s later because that is the deadline of an offer whose counterpart and cancel were both refused. That is inferred too.

| Option | Outcome |
|---|---|
| No limit on the slices | At scale 1, 23,632 rejected against 32,105. Both runs had a starved host, and interpreted ledgers through an unrelated fault. |
| A longer fixed period | Not tried. Its right length is the outage times load / (1 − load), which only the receiver can know. |
| Senders take a sudden silence for an outage | Not built. They cannot see their own stalled commits, and a burst looks alike. |
| **The shard flags its packets while it has a backlog, and its slices double every 400 ms** | Kept. It replaces the notice of a new term, and also covers a stalled disk and a backup's hold. |

The flag, the growing slices and the early acknowledgments were measured only together. In the model of 200 shards at 80% of the hot ledger's capacity,
400 ms without a leader or without commits now refuse nothing. The backlogs drain in about 5 and 3 s.

The first runs with them rejected 24,947 and 45,344 swaps, most of them before any fault. A new rule, which lowered all accounts' rates by up to 16
times while a worker was congested, had taken the busiest honest account for a flood. Without that rule the same kill rejected none, and drained in 1 s.

Wrong guesses: that the set-up's turns fill the followers' working sets with idle issuers (issuers hardly run), and that reading cold vats dominates
(no function of it reached 3% of the successors' samples).

At scale 1 on a quiet host, without link-time optimization, one run each:

| First slice, doubling time | Rejected | Longest stalls of the shards, ms | Unaffected p99 in the 3 s before; in the 2 s after, ms |
|---|---|---|---|
| **96, 400 ms** | 0 | 613, 365, 345, 327, 302 | 120 to 143; 262, 180 |
| 192, 1.5 s | 0 | 689, 672, 485, 446, 395 | 204 to 293; 205, 117 |

In the first, the p99 rose to 618 ms when the node restarted, while the mean commit took 27 ms instead of 7. All nodes share that disk.

The stall is measured by a session of the same account as the load, so I expected that its call waits behind the account's whole backlog of requests.
Waiting requests are now served fairly by session within an account. At scale 0.25 on a loaded host, two kills then stalled for under 50 and for 837 ms.
**At scale 1 it did not help:** two kills stalled for 826 and 686 ms, and seven shards in each for over 350 ms. Neither rejected a swap
(commit `90e7346`, with a p99 of 264 and 194 ms for the unaffected swaps).

The stall's cause is not measured. The hot shard ran turns within 250 to 500 ms of each kill, and twelve kills at scales 0.05 and 0.1 showed no late
election. The next step is to time each step of one probe: its `Resume`, the client's resend and its backoff, the fair queue, the load of its vat, and
the commit. In the first second, the successors are saturated, and each new leader loads 1,500 to 2,700 vats per second.

With the native ledger, the same kill [stalled for 189 ms](../docs/performance.md#failover), although nothing in the recovery had changed. Which part of that change removed the stall was not measured.

### Five kills at scale 1

The stall of 9.6 s did not return. One run on a quiet host, at `--rate 66500` with a warm-up of 3 s, killed a leader's node five times, 11 s apart and for 3 s each, from 6 s after the set-up. The build had neither link-time
optimization nor an execution profile. No swap was rejected. The failed node's shards served again within 12 to 84 ms in the sampled elections, and the longest silence at a kill was 236 ms. The run's longest, 299 ms, came 8 s after
the first kill, when the leaderships return. Nothing in the recovery was changed for it, and it is one set-up, not five.

## The return of a zone

After 60 s without a third of 200 machines, 95 of the 401 returning replicas downloaded two snapshots. Their rejoin had taken the first from a follower, for 14 s or more, while the leader
compacted the entries after it. A rejoin now asks the leader, whose log the snapshot pins. That was not measured again on those machines.
