# Many machines before partitioned ledgers

[Performance](../docs/performance.md#many-machines) has the current figures. These are of version 0.1.0, with the Wasm escrow and notices.

200 virtual machines with two AMD EPYC cores and 8 GiB each ran one node each, with default settings. Ten four-core machines
generated the load. Their traffic is tunnelled in software on the same cores, with a round trip of 2 ms when idle and 5 to
8 ms under load, and their processors differ in speed by up to a factor of two. Each figure is one run of commit `d465f7a`.
Every run checked all 20 million purses, and none had a violation or an unfinished swap.

```sh
kenvat bench swap --profile admin.toml --scale 1 --rate 133000 --warmup-s 5 --duration-s 300 --json \
    --deployment market --run-name second --process-count 10 --process-index "$INDEX" --threads 2
```

The runs share one deployment, which was set up in 74 s and then warmed by 40 s of load.

| `--rate` | Duration | Settled/s | p50, ms | p99, ms | Per CPU-second |
|---|---|---|---|---|---|
| 67,000 | 55 s, with the first fault below | 60,748 | 120 | 201 | 867 |
| 133,000 | 300 s | 120,653 | 130 | 213 | 1,492 |
| 180,000 | 15 s | 163,412 | | 224 | |
| 225,000 | 15 s, as that run's `--burst-rate` | 203,502 | | 230 | |
| 266,000 | 60 s | 241,423 | 154 | 305 | 2,405 |

None of these runs rejected a swap. The highest rate within a p99 of 250 ms lies between the last two rows. In the last, the
hot mint runs 105,000 turns/s; on other machines of this size an earlier commit saturated at 89,000.

Commit `afcfc53`, on machines with an idle round trip of 4 ms, settled 120,537 swaps/s for 60 s with a p99 of 250 ms. With `--hostile` for 8 s at
that rate, the p99 rose above 3 s and 21,751 swaps were rejected. It was normal 1 s afterwards. In a run of `73b9739` for 15 s on other
machines, 135,051 were rejected and the p99 was not normal 15 s afterwards.

| Fault, at 60,000 settled swaps/s | Result |
|---|---|
| Power loss on the hot mint's machine, for 12 s | The longest stall of a shard is 0.62 s, and latency is normal after 2 s. Through the machine's return, the p99 of unaffected swaps is 191 ms, and 264 ms in its worst second. |
| A destroyed machine¹ | Every shard has three current replicas again after 51 s, with no operator. |
| A partition of 20 machines, for 12 s¹ | 88% of swaps go on. The rest complete within 3 s of the healing. |
| Power loss on all machines¹ | Swaps resume after 4 s, and latency is normal after 10 s. |

¹ One run, which rejected 8,745 of 9.9 million swaps as overloaded.

**1,000 nodes** ran five to a machine, at scale 1 with one shard each, `grid_loop_period_us = 8000`,
`max_uncommitted_batches = 1` and `max_grid_frames_per_s = 440`. The cluster was healthy 11 s after the nodes started. At
`--rate 68000` for 50 s, through the loss of the hot mint's machine, it settled 61,334 swaps/s with a p50 of 1.0 s and a p99
of 1.7 s. That is 696 per CPU-second, or 80% of the figure for 200 nodes. The longest stall was 2.1 s, and 0.2% of the swaps
were rejected.

**Memory and disk are flat.** Three nodes on one eight-core machine settled 9,900 swaps/s at scale 0.02 for 30 minutes (commit
`089a612`). From the midpoint to the end, their memory went from 1,374 to 1,402 MiB and their disk use from 1,085 to 1,113 MiB.

## With partitions, before aligned rounds

These are of a plain release build, with twenty load machines.

| Options | Commit | Duration | Settled/s | p50, ms | p99, ms | Rejected | Per CPU-second |
|---|---|---|---|---|---|---|---|
| `--rate 133000`, no partitions | `c00e5b3` | 20 s | 122,300 | 137 | 228 | 0 | 1,459 |
| `--rate 222000 --hot-share 1 --partitions 128` | `c00e5b3` | 25 s | 204,035 | 172 | 371 | 287 | 2,205 |
| `--rate 445000 --partitions 32` | `c00e5b3` | 30 s | 407,194 | 222 | 2,900 | 98,415 | 3,440 |
| `--rate 445000 --partitions 48` | `6caf6ff`¹ | 330 s | 408,084 | 202 | 418 | 14,664 of 156 million | 3,523 |

¹ With the change of `1bde053`.

In the last run, the machine that led the first partition at the start lost its power for 12 s. The longest stall was 1.5 s, and the p99 was normal again 3 s later. The benchmark does not say how many
of the rejections belong to that fault. The set-up took 2 minutes.

## Sizing

These clusters ran the standard workload, the first two with version 0.1.0, and all with versions before 0.4.0.

| Settled swaps/s | Vats | Purses | Machines | Node CPU in use | Largest node's memory |
|---|---|---|---|---|---|
| 9,900 | 8,000 | 400,000 | 3 nodes with one worker each | 2.2 cores | 0.5 GiB |
| 24,000 | 40,000 | 2 million | 20 with 2 cores | 12 cores | 0.4 GiB |
| 122,000 | 400,000 | 20 million | 200 with 2 cores | 84 cores | 0.8 GiB |
| 408,000 | 400,000 | 20 million | 200 with 2 cores | 116 cores | 0.5 GiB |

## The last runs with Wasm ledgers

200 virtual machines with two AMD EPYC cores and 8 GiB each ran one node each, with default settings and the profile-guided release build. Ten eight-core machines
generated the load. Their traffic is tunnelled in software on the same cores, and their processors differ in speed by up to a factor of two.
Each row is one run. Each checked all 20 million purses, and none had a violation or an unfinished swap. The set-up takes 1 to 2 minutes.

```sh
kenvat bench swap --profile admin.toml --scale 1 --partitions 48 --rate 445000 --warmup-s 30 --duration-s 310 \
    --deployment market --run-name first --process-count 10 --process-index "$INDEX" --threads 3
```

| Options | Commit | Duration | Settled/s | p50, ms | p99, ms | Rejected | Per CPU-second |
|---|---|---|---|---|---|---|---|
| `--rate 133000`, no partitions | `55541e6` | 30 s | 122,312 | 87 | 163 | 0 | 1,679 |
| `--rate 222000 --hot-share 1 --partitions 128` | `fe9a9cd` | 300 s | 204,277 | 113 | 208 | 0 | 2,556 |
| `--rate 445000 --partitions 48 --external-faults` | `55541e6` | 310 s | 408,366 | 134 | 252 | 0 | 4,121 |

In the last run, the machine that led the first partition at the start lost its power for 12 s. The longest stall of a shard was 1.4 s.
These commits precede 0.4.0 and have Wasm ledgers, whose one thread ran 130,000 to 170,000 turns per second, two for each swap. They needed
`--partitions` for more.
