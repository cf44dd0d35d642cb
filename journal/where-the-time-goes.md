# Where the time goes

[Profiling](../docs/internals/profiling.md) has the method.

## Questions for 200 machines

One host cannot answer these, because its frames are full and its links cost a tenth as much.

1. Does the native ledger settle 600,000 swaps/s on 200 two-core machines in three zones, without partitions? If not, are the machines busy, or do they wait?
2. What is its capacity there, and which machines limit it?
3. What does the loss of a zone do at that load?

## First table: commit `e2092c0b`

200 two-core machines in three zones, 2 ms apart, and ten eight-core load machines. `bench swap --scale 1` with default settings and no partitions. The
execution profile was stale. Traffic is tunnelled in software on the same cores, and processors differ by up to a factor of two. Each row is one run, and none had a violation.

| Load | Duration | Settled/s | p50, ms | p99, ms | Rejected | Node CPU per swap |
|---|---|---|---|---|---|---|
| `--rate 66500` | 16 s | 61,098 | 64 | 177 | 0 | 1,062 µs |
| `--rate 660000` | 20 s | 604,705 | 110 | 393 | 0 | 174 µs |
| `--in-flight 250000` | 14 s | 939,036 | 177 | 2,425 | 68,442 | 133 µs |
| `--rate 660000`, one zone without power for 60 s | 105 s | 513,873 | 277 | Over 1% rejected | 8.7 million, and 274,299 unfinished 40 s later | 186 µs |
| The limit | | About 10 million | 13 | 17 | | 25 µs |

The limit of the CPU time counts a swap's warm guest code (3.5 µs), deliveries (4), cold cache lines (10) and eight passes over its log bytes (8). The limit of the rate is the
280 cores that the tunnel leaves, divided by that and rounded down; the tunnel's cost for more bytes was not measured. The limit of the latency is three commits of a 2 ms round trip and a 0.3 ms sync, two messages of two 1 ms hops, and
the client's round trip. A swap with a policy, which sets the p99, has one more commit and message.

At 604,705 swaps/s, over 8 s. 100% is one of a machine's two cores:

| | Median machine | 90% | Last | Mean of the last tenth by Commit, p99, ms |
|---|---|---|---|---|
| Commit, p50, ms | 3.8 | 7.7 | 50.1 | 13.9 |
| Commit, p99, ms | 15.6 | 52.3 | 223 | 85.8 |
| Hop, mean, ms | 2.9 | 5.3 | 22.9 | 8.9 |
| Round, ms | 13.9 | 13.9 | 15.0 | 14.0 |
| Turns per second | 18,905 | 25,872 | 54,107 | 15,783 |
| Frames sent per second | 3,291 | 3,877 | 4,288 | 2,579 |
| MB sent per second | 13.4 | 16.3 | 29.6 | 13.2 |
| Syncs per second | 456 | 641 | 782 | 189 |
| Workers run, % of a core | 44.4 | 51.6 | 65.4 | 46.4 |
| Workers wait for a core, % | 23.0 | 33.3 | 38.8 | 33.5 |
| Log and disk threads run, % | 6.0 | 7.1 | 8.5 | 5.3 |
| Other threads run, % | 1.4 | 1.9 | 2.7 | 2.0 |
| Other processes and interrupts, % | 60.1 | 67.3 | 75.1 | 46.3 |
| Stolen by the hypervisor, % | 4.9 | 44.0 | 105 | 59.8 |
| Idle with disk I/O pending, % | 9.2 | 11.5 | 13.0 | 4.2 |
| Idle, % | 64.7 | 77.6 | 97.1 | 33.5 |
| Workers: system calls and page faults, % | 12.7 | 15.6 | 23.5 | 15.0 |
| Workers: contracts, % | 3.4 | 4.5 | 7.1 | 3.6 |
| Workers: TLS, % | 1.1 | 1.8 | 2.4 | 1.1 |
| Workers: copies and allocation, % | 3.7 | 4.8 | 9.0 | 3.7 |
| Workers: ledger and escrow, % | 6.4 | 8.1 | 13.4 | 6.8 |
| Workers: scheduling and sessions, % | 7.8 | 9.9 | 12.1 | 7.9 |
| Workers: channels, % | 2.6 | 3.5 | 4.9 | 2.6 |
| Workers: storage, % | 0.4 | 0.8 | 1.6 | 0.5 |
| Workers: replication, % | 1.0 | 1.7 | 2.4 | 1.0 |
| Workers: routing and sockets, % | 1.7 | 2.5 | 3.2 | 1.5 |
| Workers: other, % | 3.4 | 4.4 | 6.0 | 2.8 |

**The machines mostly wait.** The median one computes swaps for 0.32 of a core, spends 0.13 in its workers' system calls and 0.60 in the tunnel and interrupts, waits for its disk
for 0.09, and is idle for 0.65. A swap's p50 is 7.9 rounds of 13.9 ms, although it has three commits, whose median takes 3.8 ms, and a hop takes 2.9 ms. At a tenth of the load it is 6.6 rounds of 9.7 ms.
The rest is waiting for the next burst, at the client's entry and at each hop. The cost follows the frames and not the swaps: at a tenth of the load, the tunnel takes 0.73 of a core for 4,250 frames/s.

**The last machines are slower machines.** The tenth with the slowest commits has less work than the median, but the hypervisor takes 0.60 of a core from it, against 0.05. The
last one lost a whole core, committed in 50 ms, and kept both its leaderships. A swap touches three or four leaders and about eight relays, so that tenth sets the p99. The busiest machine, with 54,000 turns/s, committed in 10 ms.

**The loss of a zone** kept every promise, but the cluster did not recover while the load lasted. The p99 was already over 1 s before the fault, which the saturated run
had preceded by 30 s. In the outage:

| Observation | Figure |
|---|---|
| On the shards of the busiest traders, ledger calls queued, and the work for each grew with the queue. | Up to 170,000 calls with 255 steps; `run_background_work` took up to half of the worker's samples. After the load, 10,000 swaps/s drained. |
| Leaderships were uneven, and slow machines kept theirs. | 1 to 4 shards per worker. One with 0.76 of a core stolen led three, with a median commit of 311 ms. |
| The zone's replicas were demoted, and returned by snapshots. | 401 demotions and 497 downloads: 95 replicas downloaded twice. |
| One shard stalled, and no gap between elections explains it. | 27.7 s |
| The second core stayed idle. | The median machine was idle for 0.75 of a core, while the busiest worker ran for 0.87 and waited for a core for 0.12. |

Two first guesses were wrong. The 2.4 million timeouts of channels were no storm of retransmissions: they send empty probes, 1% of the packets. And the snapshots did not lower
the throughput, which fell at the outage and not at the return.

So the order of work is: the ledger's queue; moving leaders and relays off slow machines; fewer waits per round; and only then the CPU time of a turn.

## Second table: commit `91edceaa`

Since the first, an offer no longer waits for its escrow's window before its debit, an overdue cancel no longer scans its caller's calls, a failed zone's leaderships spread
evenly, an agent's rate limit is four times as high, and the execution profile is new. The question for 200 machines: does the cluster now recover from the loss of a zone at 600,000 swaps/s?

These were other machines, some without AVX-512, with eight load machines. Their rounds took 17.7 ms against 13.9, so the two tables do not compare the commits. Each row is one run, and neither had a violation or an unfinished swap.

| Load | Duration | Settled/s | p50, ms | p99, ms | Rejected | Node CPU per swap |
|---|---|---|---|---|---|---|
| `--rate 660000` | 20 s | 601,864 | 141 | 602 | 31,337, nearly all in two seconds and as `inbox_share` | 179 µs |
| The same, with one zone without power from second 14 to 74 | 115 s | 568,227 | 251 | 285 to 401 before; then over 1% rejected | 3.6 million, nearly all as `flow_queue` | 181 µs |
| The limit | | About 10 million | 13 | 17 | | 25 µs |

The 134 remaining machines during the outage:

| | Median machine | 90% | Last | Mean of the last tenth by Commit, p99, ms |
|---|---|---|---|---|
| Commit, p50, ms | 9.8 | 24.1 | 96.0 | 43.7 |
| Commit, p99, ms | 53.6 | 184 | 445 | 250 |
| Hop, mean, ms | 4.7 | 8.1 | 41.7 | 13.6 |
| Round, ms | 24.5 | 24.5 | 24.5 | 24.5 |
| Turns per second | 28,012 | 42,565 | 74,761 | 39,408 |
| Frames sent per second | 1,966 | 2,567 | 3,125 | 1,336 |
| MB sent per second | 13.2 | 16.9 | 27.2 | 15.7 |
| Syncs per second | 166 | 249 | 343 | 75.2 |
| Workers run, % of a core | 60.2 | 71.3 | 85.2 | 67.3 |
| Workers wait for a core, % | 17.3 | 28.2 | 33.8 | 19.2 |
| Log and disk threads run, % | 5.7 | 7.1 | 12.2 | 6.8 |
| Other threads run, % | 1.3 | 1.6 | 2.1 | 1.5 |
| Other processes and interrupts, % | 49.2 | 60.1 | 65.2 | 38.9 |
| Stolen by the hypervisor, % | 2.0 | 22.8 | 120 | 25.0 |
| Idle with disk I/O pending, % | 4.9 | 6.9 | 9.2 | 2.7 |
| Idle, % | 71.8 | 84.6 | 97.7 | 57.7 |
| Workers: system calls and page faults, % | 12.8 | 16.6 | 20.7 | 14.5 |
| Workers: contracts, % | 5.8 | 8.9 | 15.8 | 7.8 |
| Workers: TLS, % | 3.9 | 4.9 | 5.8 | 3.8 |
| Workers: copies and allocation, % | 5.5 | 7.3 | 13.3 | 6.9 |
| Workers: ledger and escrow, % | 8.7 | 11.8 | 15.2 | 10.2 |
| Workers: scheduling and sessions, % | 13.1 | 16.4 | 19.4 | 14.0 |
| Workers: channels, % | 2.5 | 3.3 | 4.2 | 2.6 |
| Workers: storage, % | 0.6 | 1.4 | 2.3 | 1.1 |
| Workers: replication, % | 0.6 | 1.0 | 1.6 | 0.3 |
| Workers: routing and sockets, % | 1.8 | 2.5 | 3.8 | 1.5 |
| Workers: other, % | 4.4 | 5.5 | 7.5 | 4.8 |

The ledger's queues stayed short, and the longest stall was 3.3 s. The two zones settled 530,000 to 690,000 swaps per second from the third second on. **But the cluster
does not recover:** about 4% of the swaps were refused, also for the 40 s of load after the zone's return. What stands in the way:

| Obstacle | Measurement | Next |
|---|---|---|
| A node has one worker thread, and the busiest are saturated beside an idle core. | The last worker ran for 0.85 of a core and waited for one for 0.14, with 75,000 turns/s, while its machine was idle for 0.66. The median machine was idle for 0.72. | Run kernels, TLS and sockets on separate threads. |
| Slow machines lead and relay. | The one that lost 1.2 cores to the hypervisor had 14,000 waiting messages for its one shard, and hops of 42 ms against 4.7. | Balance by commit delay, and prefer the faster relay. |
| Rounds reach their longest length, and flows are refused when their round trips grow. | 24.5 ms on every machine. 3.8 million `flow_queue` refusals. Which flows they were is not known. | The [limiter](cost-limiter.md) |
| TLS costs three times as much during the outage. | 0.039 of a core against 0.013, and one worker's profile has the modular multiplication of handshakes. Each handshake took 3.2 ms then, and [now takes 0.34](http-gateway.md#handshakes). Who repeats them is not established. | Find that, and move them off the workers. |
| The zone's return interrupts the whole cluster. | In five of the ten seconds from second 76 on, 40,000 to 102,000 swaps settled. The network's tunnel was reconfigured just before, so the cause is not established. | Repeat it with a kill and no partition. |
| An agent's turn copies more as its open offers grow. | `memmove` and compiled contract code were the first symbols on the two workers with 6,000 open offers. | [Done](await-cost.md#an-agent-with-open-offers). |

| An agent's turn copies more as its open offers grow. | `memmove` and compiled contract code were the first symbols on the two workers with 6,000 open offers. | Profile the example agent with a backlog. |

## Third table

Turns now run on kernel threads beside the I/O, and slow machines neither lead nor relay. The questions for 200 machines: do these lower the p99 at 600,000 swaps/s, and
does a zone's return interrupt the cluster when its machines lose power without a partition?

After that run, the windows to a hot shard, the placement of hot shards and the limiter changed. The question for 200 machines: do the refusals end, with and without a zone?
