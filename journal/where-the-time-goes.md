# Where the time goes

`bench swap --scale 1` on 200 two-core machines in three zones, with default settings, no partitions, and eight or ten eight-core load machines. One host cannot replace them, because its frames are full and its links
cost a tenth as much. Traffic is tunnelled in software on the same cores, and processors differ by up to a factor of two. [Profiling](../docs/internals/profiling.md) has the method.

**Each commit ran on other machines, so the tables do not compare the commits.** Those of `806ded0d` had a round trip of 3 ms instead of 2, and twice the stolen time.

| Commit | New in it | Question | Answer |
|---|---|---|---|
| `e2092c0b` | The native ledger, with a stale execution profile | Does it settle 600,000 swaps/s, and do the machines compute or wait? | It does, and they wait. |
| `91edceaa` | [The ledger's queue](#earlier-findings) | Does the cluster recover from the loss of a zone? | It no longer collapses, but refusals continue. |
| `4bd9525a` | [Kernel threads](kernel-threads.md), [slow nodes' marks](slow-nodes.md) | Do they lower the p99? Does a zone's return interrupt the cluster without a partition? | The p99 was 151 ms against 177 at a tenth of the load, and refusals hid it at the full load. The return interrupts nothing. |
| Close to `806ded0d` | [The limiter](cost-limiter.md), larger windows to hot shards, scattered placement | Do the refusals end? | No. There are none at 400,000 swaps/s. |
| `f7ff2ca3` | Refusals by rule, leaderships weighted by delay | Which rule refuses, on which shards, and what outlasts an outage? | Offers wait too long in the outboxes of the busiest traders' shards, whose threads are half idle. The stall is 1.4 s. |
| `c9c3c956` | No throttling at hot escrows, fast successors for hot shards, with a stale profile | Do the refusals end? Does `--realistic` run at this size? | Those of `offer_wait` end without a fault, but [one hot escrow never recovered](hot-shards.md#the-escrows-inbox) from the outage. `--realistic` runs. |
| `45a862f5` | Release 0.4.0, with the trained profile | Does the release meet the required figures? Does a backlogged hot escrow recover? | It meets the rate, and misses every p99 and the stall. No escrow had over 7,400 open offers in a sample, and those drained during the outage. |
| `817d3448` | [Congestion as load](slow-nodes.md#congestion-and-machines-that-become-starved), new rounds on a grid, and shedding by the wait of requests | On the same machines as 0.4.0, are the limits of the p99, of a zone's loss and of a burst met? | [Only that of refusals in an outage](#before-050). |

## Runs

Each row is one run, and none had a violation. The unfinished swaps of `c9c3c956` left 243,944 purses unchecked. Rejections include the warm-up, and count as the slowest swaps.

| Commit | Load | Duration | Settled/s | p50, ms | p99, ms | Rejected | Longest stall | Node CPU per swap |
|---|---|---|---|---|---|---|---|---|
| `e2092c0b` | `--rate 66500` | 16 s | 61,098 | 64 | 177 | 0 | | 1,062 µs |
| | `--rate 660000` | 20 s | 604,705 | 110 | 393 | 0 | | 174 µs |
| | `--in-flight 250000` | 14 s | 939,036 | 177 | 2,425 | 68,442 | | 133 µs |
| | `--rate 660000`, a zone lost for 60 s | 105 s | 513,873 | 277 | Rejected | 8.7 million, and 274,299 unfinished | 27.7 s | 186 µs |
| `91edceaa` | `--rate 660000` | 20 s | 601,864 | 141 | 602 | 31,337 | | 179 µs |
| | That, a zone lost for 60 s | 115 s | 568,227 | 251 | Rejected | 3.6 million | 3.3 s | 181 µs |
| `4bd9525a` | `--rate 66500` | 12 s | 61,009 | 57 | 151 | 0 | | 1,044 µs |
| | `--rate 660000` | 20 s | 593,097 | 100 | Rejected | 283,144 | | 170 µs |
| | That, a zone lost for 45 s | 90 s | 561,779 | 181 | Rejected | 2.4 million | 15.9 s | 175 µs |
| `806ded0d` | `--rate 66500` | 12 s | 61,000 | 91 | 240 | 0 | | 1,086 µs |
| | `--rate 440000` | 15 s | 402,229 | 127 | 496 | 0 | | 248 µs |
| | `--rate 660000` | 25 s | 600,010 | 166 | 10,879 | 154,890 | | 188 µs |
| | That, a zone lost for 45 s¹ | 85 s | 552,478 | 346 | Rejected | 4.8 million | 13.9 s | 202 µs |
| `f7ff2ca3` | `--rate 660000`, a zone lost for 60 s | 210 s | 591,543 | 168 | Rejected | 2.3 million | 1.4 s | 183 µs |
| `c9c3c956` | `--rate 660000`, a zone lost for 60 s | 180 s | 586,653 | 206 | Rejected | 2.4 million, and 124,329 unfinished | 2.0 s | 182 µs |
| | `--realistic --rate 330000` | 25 s | 302,543 | 120 | 348 | 3,541 | | 353 µs |
| `45a862f5` | `--rate 660000` | 300 s | 603,978 | 100 | 307 | 63,728 | | 167 µs |
| | `--rate 66500` | 20 s | 61,095 | 59 | 152 | 0 | | 1,032 µs |
| | `--rate 660000`, a zone lost for 60 s | 125 s | 598,674 | 132 | 2,966 | 548,202 | 3.2 s | 157 µs |
| The limit | Round trip of 2 ms; of 3 ms | | About 10 million | 13; 19 | 17; 25 | | | 25 µs |

¹ From 10 s before the measured period, so the stall excludes the failover. The zone was back at second 37, and its last snapshot at second 60.

The limit of the CPU time counts a swap's warm guest code (3.5 µs), deliveries (4), cold cache lines (10) and eight passes over its log bytes (8). The limit of the rate is the
280 cores that the tunnel leaves, divided by that and rounded down; the tunnel's cost for more bytes was not measured. The limit of the latency is three commits of a round trip and a 0.3 ms sync, two messages of two hops, and
the client's round trip. A swap with a policy, which sets the p99, has one more commit and message.

## Before 0.5.0

0.4.0 and `817d3448`, both with their trained profiles, ran on the same 200 machines with a round trip of 2 ms. Each had two new deployments, with the seeds 1 and 2. The order was 0.4.0, 0.4.0, `817d3448`, `817d3448`, so
the runs **did not alternate**, and stolen time changes by the minute. Each deployment ran `--rate 660000` for 20 + 40 s, then that with a zone off for 60 s, then the burst. No run had a violation or an unfinished swap.

| Load | Figure | 0.4.0 | `817d3448` | Required | |
|---|---|---|---|---|---|
| `--rate 660000` | p50, ms | 110; 90 | 99; 97 | The limit is 13 | |
| | p99, ms | 1,663; 270 | 319; 2,097 | 250 | **Missed** |
| | Rejected, with the warm-up | 0; 0 | 979; 13,409 | 0 | **Missed, and worse** |
| | Node CPU per swap, µs | 165; 163 | 163; 164 | The limit is 25 | |
| A zone is lost | p99 of the median second, from 10 to 60 s after it, ms | 594; 913 | 813; 510 | 400 | **Missed** |
| | Rejected, of 58 million | 63,560; 376,694 | 164; 1,654 | 0.05% | Met |
| | Longest stall, ms | 1,971¹; 1,898 | 1,711; 2,105 | 1,500 | **Missed** |
| `--rate 330000 --burst-rate 2000000`, 18 s | Settled per second in it, millions | 1.3; 1.4 | 1.0 | | Worse |
| | Over 1% rejected after it, s | All 18; all 18 | All 18 | 3 | **Missed** |
| | Rejected, millions | 4.1; 2.9 | 8.2 | | Worse |
| | p99 before it, ms | 233; 285 | 165 | | |
| 48 of the machines, `--scale 0.1 --rate 20000 --hostile --hostile-accounts 8`, one run | p99 before the attack, and in it, ms | 354, 1,057 | 112, 287 | 2 times | **Missed** |
| | Rejected | 0 | 0 | 0 | Met |

¹ At the zone's return. The set-up with 1,000 shards, a second burst of `817d3448` and further attacks were not run, for lack of machine time.

Each column group covers 30 or 40 s of the first deployment, on every running machine. 100% is one of a machine's two cores. The slowest tenth is by the p99 of commits.

| | 0.4.0: median | `817d3448`: median | 90% | Last | Mean of the slowest tenth | Without a zone: median | 90% | Last |
|---|---|---|---|---|---|---|---|---|
| Commit, p50, ms | 3.8 | 5.3 | 7.2 | 25.9 | 9.3 | 7.8 | 13.1 | 24.9 |
| Commit, p99, ms | 15.8 | 25.3 | 52.5 | 407 | 95.9 | 39.7 | 90.2 | 215 |
| Hop, mean, ms | 2.5 | 2.5 | 5.3 | 18.1 | 5.9 | 2.4 | 4.0 | 7.6 |
| Round, ms | 12.7 | 14.6 | 14.6 | 14.6 | 14.6 | 19.7 | 19.7 | 19.7 |
| Turns per second | 19,960 | 19,590 | 32,745 | 50,312 | 5,153 | 28,683 | 49,085 | 69,917 |
| Frames sent per second | 3,495 | 3,237 | 3,974 | 4,611 | 2,522 | 2,627 | 3,517 | 5,155 |
| Syncs per second | 432 | 252 | 320 | 447 | 216 | 152 | 203 | 238 |
| Computing: worker and kernel thread, % | 44.8 | 46.4 | 54.7 | 59.4 | 30.7 | 58.8 | 69.6 | 75.6 |
| They wait for a core, summed, % | 40.5 | 39.9 | 53.6 | 63.1 | 40.9 | 37.9 | 52.8 | 62.9 |
| Sending: the tunnel and interrupts, % | 66.6 | 62.6 | 73.3 | 82.4 | 55.7 | 56.1 | 67.2 | 81.6 |
| Disk: its threads, % | 5.9 | 4.5 | 5.9 | 7.5 | 5.3 | 3.8 | 5.4 | 8.4 |
| Disk: idle with I/O pending, % | 7.8 | 4.9 | 7.8 | 16.2 | 5.9 | 2.8 | 5.2 | 9.6 |
| Stolen by the hypervisor, % | 5.8 | 5.8 | 46.3 | 100 | 37.3 | 4.7 | 30.0 | 91.7 |
| Idle, % | 61.0 | 67.3 | 86.2 | 166 | 60.6 | 67.8 | 90.3 | 161 |

The machines still mostly wait: the p50 is 6.7 rounds, and 7.5 times the limit. The slowest tenth now runs a quarter of the median's turns, against 0.43 and 0.69 of them in the two runs of 0.4.0. What stands in the way, in order:

1. **A hand-over of a hot agent's shard costs seconds, and the new balancing makes needless ones.** In the run of 2,097 ms, the two busiest agents' shards moved six times. Twice one of them had about 25,000 open offers
   instead of 1,200, and those periods have the p99s of 1 to 7 s. Their leaders in the samples lost at most 0.1 of a core. A shard's congestion made its leader look slow, and its backlog after the move sent it back. **This is a regression.** Why
   such a shard needs seconds to recover was not measured. The seconds between had a p99 of 164 to 240 ms. A hot shard now stays on a leader that is not late, unless it is warm and fills a thread. **That has run only in the controller's model.**
2. **Stolen time arrives faster than balancing reacts.** In the other run, the machines with the slowest commits in each 10 s led one to four shards, and most of them lost 0.2 to 0.7 of a core. Three leaderships moved per second.
3. **A failover's backlog lasts 10 to 13 s.** Nearly all elections ended within 0.2 s of each other, but the p99 stayed at 2 to 4 s for that long. It now waits instead of being refused. One successor led eight shards.
4. **An outage has longer rounds and commits,** 19.7 ms and a p99 of 40, against 16.8 and 29 in 0.4.0. Its best seconds have a p99 of 300 ms.
5. **A burst fills the escrows.** 1.3 million offers were open at its end, and `channel_backlog` refused 310,000 calls per second in its last seconds and 103,000 in the next ten. The likely cause is that this rule refuses one side of a swap,
   and leaves the other open.

## The release

The three runs of `45a862f5` followed each other on one deployment, with a round trip of 2 ms. Each column group is one sample of 10 s from every running machine. 100% is one of a machine's two cores.

| | `--rate 66500`: median | `--rate 660000`: median | 90% | Last | Mean of the slowest tenth | 25 s without a zone: median | 90% | Last |
|---|---|---|---|---|---|---|---|---|
| Commit, p50, ms | 3.2 | 4.5 | 6.8 | 31.7 | 8.5 | 6.2 | 14.3 | 55.1 |
| Commit, p99, ms | 12.5 | 15.9 | 30.1 | 127 | 45.2 | 30.9 | 63.3 | 229 |
| Hop, mean, ms | 2.0 | 2.6 | 4.1 | 11.4 | 4.5 | 2.5 | 4.5 | 13.5 |
| Round, ms | 10.3 | 14.0 | 14.0 | 14.0 | 14.0 | 17.6 | 17.6 | 17.6 |
| Turns per second | 1,995 | 20,100 | 33,110 | 47,910 | 17,113 | 33,994 | 48,704 | 84,501 |
| Frames sent per second | 3,923 | 3,262 | 4,126 | 5,452 | 2,987 | 2,951 | 3,845 | 5,560 |
| MB sent per second | 1.8 | 13.3 | 18.9 | 37.0 | 12.1 | 13.3 | 18.0 | 26.3 |
| Syncs per second | 572 | 393 | 585 | 704 | 265 | 314 | 462 | 659 |
| Worker and kernel thread run, % | 25.3 | 46.4 | 54.0 | 59.5 | 45.9 | 57.0 | 70.6 | 85.0 |
| Of that, the kernel thread, % | 1.6 | 21.9 | 30.4 | 39.5 | 24.7 | 33.6 | 49.9 | 65.9 |
| They wait for a core, summed, % | 32.8 | 42.7 | 55.0 | 75.1 | 56.1 | 44.0 | 64.5 | 79.1 |
| Log and disk threads run, % | 5.1 | 5.9 | 7.4 | 10.1 | 6.2 | 5.6 | 8.0 | 16.9 |
| Other threads run, % | 2.2 | 2.1 | 3.2 | 6.7 | 2.8 | 1.6 | 2.3 | 6.7 |
| The tunnel and interrupts, % | 73.8 | 67.3 | 76.8 | 94.4 | 67.9 | 59.3 | 73.3 | 88.7 |
| Stolen by the hypervisor, % | 9.5 | 6.7 | 25.0 | 101 | 22.7 | 5.7 | 30.7 | 117 |
| Idle with disk I/O pending, % | 10.0 | 7.3 | 10.4 | 16.6 | 5.5 | 5.4 | 9.4 | 12.2 |
| Idle, % | 64.9 | 60.3 | 79.8 | 147 | 47.0 | 57.0 | 78.1 | 154 |

Without a fault, the median second had a p99 of 274 ms, and 107 of 300 were within 250 ms. Nearly all refusals came in the first 30 s of load, by `request_wait`. Those in the samples were on the two busiest traders' shards.

| Seconds since the zone failed | Settled/s | p99 of the median second, ms | Refused per second | Open offers |
|---|---|---|---|---|
| The 20 before | 604,000 | 350 | 0 | 47,000 |
| 0 to 3 | 496,000 | 1,819 | 4,800 | 150,000 |
| 3 to 15 | 595,000 | Rejected | 18,300 | 127,000 |
| 15 to 60 | 601,000 | 975 | 9,000, falling to 1,700 | 100,000, falling to 60,000 |
| 60 to 75, while the zone downloads snapshots | 596,000 | 938 | 5,200 | 62,000 |
| 75 to 90 | 605,000 | 676 | 0 | 54,000 |
| 90 to 105 | 605,000 | 326 | 0 | 46,000 |

The last two columns are from the nearest samples. `offer_wait` refused 2 calls in this run, and `request_wait` all others. No inbox held more than 10 messages in a sample, so recovery from a backlog as large as that of `c9c3c956` remains untested here.

## The machines of earlier commits

At `--rate 660000`, over 8 s. 100% is one of a machine's two cores. The slowest tenth is by the p99 of commits.

| | `e2092c0b`: median | `4bd9525a`: median | `806ded0d`: median | 90% | Last | Mean of the slowest tenth | Without a zone: median | 90% | Last |
|---|---|---|---|---|---|---|---|---|---|
| Commit, p50, ms | 3.8 | 4.1 | 6.4 | 11.7 | 43.3 | 19.7 | 15.2 | 96.0 | 303 |
| Commit, p99, ms | 15.6 | 15.6 | 28.9 | 62.4 | 241 | 125 | 74.6 | 296 | 1,428 |
| Hop, mean, ms | 2.9 | 2.2 | 3.4 | 6.3 | 14.2 | 8.6 | 4.6 | 10.4 | 83.4 |
| Round, ms | 13.9 | 12.9 | 19.3 | 20.3 | 22.5 | 19.6 | 24.5 | 24.5 | 24.5 |
| Turns per second | 18,905 | 20,717 | 19,423 | 31,409 | 60,408 | | 29,776 | 46,430 | 65,383 |
| Frames sent per second | 3,291 | 3,402 | 2,595 | 3,086 | 4,674 | 2,176 | 1,874 | 2,410 | 3,187 |
| MB sent per second | 13.4 | 14.1 | 12.5 | 18.3 | 29.1 | 13.4 | 14.9 | 19.5 | 42.8 |
| Syncs per second | 456 | 428 | 287 | 424 | 614 | 148 | 88 | 187 | 298 |
| Worker and kernel thread run, % | 44.4 | 49.3 | 52.9 | 62.8 | 87.9 | 56.5 | 69.5 | 83.0 | 93.4 |
| Of that, the kernel thread, % | | 23.8 | 28.3 | 39.3 | 67.9 | 36.8 | 46.5 | 61.0 | 73.3 |
| Of that, system calls and page faults, % | 12.7 | 15.7 | 14.6 | 18.4 | 27.2 | 18.5 | 17.1 | 22.3 | 28.9 |
| They wait for a core, summed, % | 23.0 | 40.4 | 39.9 | 60.9 | 79.6 | 65.4 | 42.6 | 69.5 | 91.1 |
| Log and disk threads run, % | 6.0 | 6.4 | 5.8 | 7.8 | 11.2 | 6.1 | 5.5 | 8.5 | 14.4 |
| Other threads run, % | 1.4 | 1.5 | 1.7 | 2.3 | 4.1 | 2.3 | 1.4 | 2.3 | 4.1 |
| The tunnel and interrupts, % | 60.1 | 62.7 | 55.5 | 64.4 | 78.8 | 46.5 | 45.7 | 56.8 | 78.3 |
| Stolen by the hypervisor, % | 4.9 | 5.5 | 11.5 | 48.8 | 118 | 53.6 | 13.1 | 84.5 | 139 |
| Idle with disk I/O pending, % | 9.2 | 7.4 | 6.4 | 9.4 | 15.9 | 3.3 | 2.4 | 4.7 | 6.4 |
| Idle, % | 64.7 | 59.5 | 57.8 | 73.2 | 134 | 30.3 | 54.2 | 77.8 | 154 |

The columns of `4bd9525a` have 173 machines, those of `806ded0d` 183, and those of its outage all 134. A sample began with a machine's first escrow messages, so most machines that led nothing are missing, among them 16 of that commit's 25 marked
ones. A shard's counters restart with its leader, which falsifies the turns of 10 or 11 machines per run.

**The median machine mostly waits.** At `806ded0d` it computes swaps for 0.38 of a core: 0.10 in scheduling and sessions, 0.07 in copies and allocation, 0.06 in the ledger and escrow, and 0.03 in contracts. Sending takes 0.15 in
system calls and 0.56 in the tunnel. It waits for its disk for 0.06, and is idle for 0.58. A swap's p50 is 8.6 rounds (7.9 at `e2092c0b`), although it has three commits of a third of a round each. The rest is waiting for the next burst, at the client's entry
and at each hop. The cost follows the frames and not the swaps: at a tenth of the load, the tunnel of `e2092c0b` took 0.73 of a core for 4,250 frames/s.

**The last machines are slower, or lead for slower ones.** The slowest tenth loses 0.54 of a core to the hypervisor, against 0.12. A swap touches three or four leaders and about eight relays, so that tenth sets the p99.

## Causes at `f7ff2ca3`

Every machine's counters were sampled every 10 s. The zone failed 89 s into the measured period.

| Period | Refused per second by `offer_wait` | By `request_wait` | Open offers | Round, ms | Median commit, ms |
|---|---|---|---|---|---|
| Before the outage | 0 to 7,900 | 0 to 280 | 68,000, rising to 150,000 | 17.3 | 5.5 |
| In it | 7,500 to 14,000 | 0 to 16,000 | Rising to 543,000 | 22.8 | 8.5 |
| The 50 s after it | 9,000 to 23,500 | 4,800 to 17,000, and none in the last 10 s | 729,000, falling to 418,000 | 21.3 | 6.5 |

Four shards with the busiest traders made most refusals of `offer_wait`. Each had up to 13,000 waiting offers while its kernel thread ran for 35 to 58% of the time. The open offers are probably the partners of refused
ones, which stay until their deadline. In the sample of the outage, `request_wait` came from one shard, the busiest, whose machine lost 0.86 of a core and committed in 98 ms.

## Causes at `806ded0d`

| Symptom | Measured | Inferred |
|---|---|---|
| Slow machines still lead. | All 25 marks were taken a minute before the first load, and 44 were later displaced, so a new one mostly needed a delay of over 5 times the median. Fourteen unmarked machines lost over half a core, and led one to three shards each. | These machines have more slow ones than the limit of an eighth. |
| A fast machine led four shards at 60,000 turns/s, with commits of 43 ms. | Both followers of two of them were marked. It gained those in the set-up, one when its leader was starved of CPU. The other two had one unmarked follower each, and stayed. Its kernel thread ran or waited for a core 90% of the time. It made 42% of the refusals that the samples counted. | Neither move met the balancer's margin. One of the four has a hot trader. |
| In the outage, a marked machine led three shards with commits of 300 to 365 ms. | It led none before. Their only other live replica was marked too, and both lost a whole core. Thirteen slices on the two exceeded 500 ms, and each made its worker hand over everything. One shard had 21 elections in 52 s. | Neither the limit of marks nor the balancer could help. Each new leader starts cold with a backlog, which makes the next long slice. With an eighth marked, about six of 400 shards have two slow survivors. |
| 4.1 million dropped requests | In the outage's sample, two machines dropped any, and that one 87% of 320,000. The count at `4bd9525a` was 1,268. | An account's requests fill its half of the shard's queue of 32 MiB, and clients resend them, up to 4,096 at first per session. Resends count again. |
| The stall of 13.9 s | The failover's 145 elections took 3 s, before the probes began. The report does not name the shard. | It is one of those three. A probe shares the load's account, and is repeated while it is dropped or refused, so overload counts as a stall. |
| `over_rate` in the outage | Of 458,000 in 8 s, 83% came from the 39 machines whose kernel threads ran or waited at least 80% of the time. Nine with few ledger calls beyond their steps made 54%, and eleven with 1,200 to 7,400 made 33%. No account was throttled, and only one machine had stopped flows. | The nine refuse requests that have waited 500 ms (`admit_request`). The eleven refuse by the ledger's rules, after 3 s in its outbox (`check_outbox`) or 1 s of postponement (`Entry::admit_call`). One counter covers all rules. |
| `over_rate` without a fault | Three of eight load machines had 99% of the rejections. The fast machine above had 7,800 waiting ledger calls. Another had 5,700 and had refused 11,000, with one shard and a kernel thread that was idle half of the time. | The ledger's rules refuse a few hot traders. On the second machine the limit is a window or its receiver, and not its own CPU. |
| Refusals outlast the outage. | 40,000 to 70,000 per second continued after the last snapshot, at a p50 of 170 to 220 ms. The load ended with 614,000 open offers and 174,000 ledger calls, and some swaps took a minute. In the outage two machines had about 50,000 open offers each. | Not established, since nothing was sampled then. A hot agent that has fallen behind is the first suspect. |
| 11,588 link failures | Every survivor dialed all 66 failed nodes, most within 3 s. The counter excludes those 8,800, and rose by 270 per second afterwards. Open links went from 7,000 to 23,000, as at `4bd9525a`. TLS took no more time than without a fault, and the return caused no dip. | Sparing the failed nodes three of four leader queries did not help: the fourth still bypasses the grid. The router forgets such a link after 5 s, and counts it again at the next query, while the server keeps dialing. |
| Reusing the deployment took 38 to 42 s instead of 16. | Opening 16,000 sessions took 20 to 28 s instead of 8. In a new deployment it took 14 s at both commits, and only the leader of shard 2 dropped requests: 215,000 at `4bd9525a`, and 521,000 now. | All sessions get their references through the deployment's one home shard, whose queue overflows. Slower leaders of that shard and the limiter are both possible causes of the difference. |

### The kernel thread on two cores

Medians of the machines with 3 to 10% of stolen time and 14,000 to 26,000 turns/s. The first row is the median of all machines, which lies in both ranges.

| Commit | Machines | Stolen, % | Commit, p50 / p99, ms | Hop, ms | Worker + kernel thread run, % | Wait for a core, % |
|---|---|---|---|---|---|---|
| `e2092c0b`, one thread | | 4.9 | 3.8 / 15.6 | 2.9 | 44 | 23 |
| `4bd9525a` | 36 | 5.8 | 3.7 / 15.3 | 2.2 | 27 + 22 | 29 + 14 |
| `806ded0d` | 21 | 5.2 | 5.0 / 19.5 | 2.9 | 26 + 25 | 26 + 12 |

The 40% of waiting is the sum of two threads that can wait at once. The second thread costs about 0.04 of a core, leaves commits as they were, and probably shortens hops. It adds little capacity: no machine ran the two for more than 0.93 of a core, against 0.85 to 0.87
with one. It stays. At equal stolen time, a turn of `806ded0d` took 13.2 µs of the kernel thread against 10.7, and `memmove` rose from 4.7 to 7.8% of the samples. Whether the code or the machines did that is unknown.

## What stands in the way, in order

Paths are under `crates`. This is the list of `45a862f5`; [the current one](#before-050) is above.

1. **The busiest trader's shard saturates a slow machine.** It made 80% of the outage's sampled refusals, and all of them after the first 25 s. Its kernel thread ran for 0.47 of a core and waited for one for 0.40, while the hypervisor took 0.28.
   So a thread that runs half of the time is not half idle. The shard stayed on that machine throughout, and still refused as its only leadership. Move it, or a replica of it, to one of the fastest machines before an outage
   (`core/control/src/leader_balancing.rs`), and count the wait for a core as load.
2. **A failover overloads some successors.** The shard with the stall of 3.2 s had a new leader within a second. That machine then led five shards, at about four batches per second each, and kept four for 40 s.
   Bound the load that one worker inherits from a zone.
3. **The slowest machines set the p99.** The slowest tenth commits in 45 ms at the p99, against 16, and all 25 marks of slow nodes are taken. A swap touches about a dozen machines.
4. **A swap takes seven rounds at the median, and six at a tenth of the load.** The tunnel costs as much at either load, since it follows the frames. Other schedules [gain at most 5% in a model](round-overhead.md#fewer-rounds-on-a-grid),
   so the targets of 250 and 130 ms probably need fewer hops. A network without a tunnel has not been measured.
5. **A zone's return takes 30 s.** About 400 snapshots are downloaded within 20 s, and then the leaderships move back. The p99 stays above 500 ms until both have ended.
6. **The set-up overflows the home shard's queue** while it funds the purses, with up to 50,000 dropped requests per second.

## Earlier findings

| Commit | Observation | Outcome |
|---|---|---|
| `e2092c0b` | In the outage, up to 170,000 calls queued on the busiest traders' shards, and the work for each grew with the queue: `run_background_work` took up to half of a worker. The p99 was over 1 s before the fault, 30 s after the saturated run. | An offer no longer waits for its escrow's window before its debit, an overdue cancel no longer scans its caller's calls, and an agent's rate limit is four times as high. |
| | Workers led 1 to 4 shards in the outage. Machines that lost a core kept theirs, with commits of 50 to 311 ms. | A failed zone's leaderships spread evenly, and [slow nodes are marked](slow-nodes.md). |
| | 95 of the zone's 401 replicas downloaded their snapshots twice. | The last two outages had 402 and 401 downloads. Snapshots did not lower the throughput, which fell at the outage and not at the return. |
| | 2.4 million timeouts of channels | They are no storm of retransmissions: they send empty probes, 1% of the packets. |
| `91edceaa` | The busiest worker was saturated at 75,000 turns/s, while its machine was idle for 0.66 of a core. | [Kernel threads](kernel-threads.md) |
| | Rounds reached their limit of 24.5 ms, and flows were refused as their round trips grew, for 40 s after the zone's return too. | [The limiter](cost-limiter.md) |
| | TLS cost three times as much in the outage, at 3.2 ms per handshake. After the return, five of ten seconds settled at most 102,000 swaps; the tunnel had just been reconfigured. | A handshake [takes 0.34 ms](http-gateway.md#handshakes). Neither recurred at `806ded0d`, whose zone lost its power without a partition. |
| | An agent's turn copied more as its open offers grew. | [Fixed](await-cost.md#an-agent-with-open-offers) |
| `4bd9525a` | Marginal nodes took all marks, and slow machines and hot shards were each other's only followers. | [Changed](slow-nodes.md#what-200-machines-changed) |
| | 1.3% were refused without a fault. Inferred, and reproduced in a harness of 200 shards: offers waited 3 s in outboxes for the window to one hot escrow. | [Its three causes](swap-records.md) are fixed. |
| | After the outage's load, the backlog drained for 55 s, at last by 1,000 swaps/s. | Not explained. It took 16 s at `806ded0d`. |
