# One-host figures of earlier commits

[Performance](../docs/performance.md#one-host) has the current figures. These are of version 0.1.0 and the commits before it, with the Wasm escrow.

The host is a virtual machine with 32 AMD EPYC cores, 125 GiB of memory and one virtual disk. It runs six node processes
with default settings, and the load generator. Other tenants share its hardware, and change its speed by up to half within an hour. The
figures are of commit `afcfc53`, unless they name another. Those marked † are of `73b9739`, which differs only in how it limits a flooding
account. No run had a violation or an unfinished operation.

## Swaps

```sh
kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 15 --duration-s 8 --seed 2   # and seeds 3 and 4
```

| Load, in three runs | Settled per second | Per CPU-second | p50, ms | p99, ms |
|---|---|---|---|---|
| Saturated | 136,000-160,000 | 5,560-6,800 | 93-117 | 222-239 |
| `--rate 66500` † | 59,900 | 3,000-3,020 | 29-32 | 42, 43 and, beside a compiler, 96 |
| `--rate 50 --scale 0.01 --warmup-s 2 --duration-s 6` † | 44-46 | | 6.9-7.2 | 10-15 |
| Baseline commit `9f6acb7`: saturated | 43,000-60,000 | 2,730-3,310 | 63-95 | 124-194 |

The saturated medians are 147,000 per second and 5,910 per CPU-second, which is 2.5 to 3.4 and 1.8 to 2.2 times the baseline's
figures. The baseline was measured in an earlier run on the same kind of host, with a warm-up of 8 s.

Each commit uses its own defaults and load generator. The baseline keeps a quarter as many swaps in flight. Since then,
the busiest traders get a larger share of the swaps, and the generator avoids the core of the disk's interrupts, where
its own stalls raised the reported p99.

A swap writes 2.0 to 2.1 kB of log on each replica.

## Scale 1 and memory

One run of `--scale 1 --rate 66500 --warmup-s 20 --duration-s 25` set up in 62 s and took 18.5 GiB on all nodes together. It
settled 60,300 swaps/s, with 2.3 kB of log each. The p99 was 143 to 311 ms in each second before a [kill](#faults). In one run of `be76170` it was 48 to 57 ms.

At `be76170`, an evicted vat takes 71 bytes of memory. A resident one takes 6.3 KiB beyond a small heap, or 29 KiB beyond a mapped one.
These figures exclude its module and storage's caches, and come from `crates/core/kernel/tests/vats/memory_use.rs`.

## Other systems

Each ran once on the same host, with 100,000 uniformly drawn accounts and no untrusted code. kenvat, at `be76170`, reached 5,740 per CPU-second beside them.

| System | Swaps per second | Per CPU-second | kenvat's median per CPU-second, as a multiple |
|---|---|---|---|
| PostgreSQL 15, one transaction per swap, 2 of 3 replicas, 256 clients | 24,642 | 1,514 | 3.8 |
| PostgreSQL 15, two-phase commit over two such clusters, 128 clients | 8,886 | 575 | 9.98 |
| Restate 1.8.1, 3 nodes, 1,024 clients | 1,902 | 79 | 73 |

PostgreSQL 18 reached 1,603 and 544 per CPU-second in the baseline's run, which gives multiples of 3.6 and 10.5.

## One mint

One run each of `kenvat bench hot-mint --local-nodes 6 --warmup-s 2 --duration-s 4`, with:

| Options | Transfers per second |
|---|---|
| `--purses 4000000` | 383,000, while 538,000 calls were refused in 6 s |
| `--purses 20000 --policy --in-flight 3000` † | 86,000 |

## Faults

At `--rate 66500`, the node that leads issuer 0 fails for 3 s, by `--faults`. Each row is one run.

| Fault | Longest stall, ms | p99 by second before, ms | p99 of unaffected swaps, ms | Rejected |
|---|---|---|---|---|
| `kill`, scale 0.1 † | 151 | 44-53 | 170 | 0 |
| `pause`, scale 0.1 † | 851 | 45-53 | 138 | 0 |
| `kill`, scale 1 | 1,113 | 143-311 | 496 | 0 |

Unaffected swaps slow down at the failover, and again when the node returns.

At `be76170`, `kenvat bench backlog --local-nodes 6` drains 5 million messages at 3.0 million per second, against a normal peak of
3.7 million. Its senders have an unlimited fuel quota. No node grows by more than 204 MiB. The p99 of unrelated calls is 19 ms
meanwhile, 65 ms at the normal peak, and 3.2 ms when idle.

## Other operations

One run of each group of `kenvat bench operations --local-nodes 6` at `be76170`, through one session:

| Operation | p50, ms | p99, ms | Per second, concurrently |
|---|---|---|---|
| Transfer | 3.0 | 4.7 | 166,000 |
| Transfer among 2 million purses | 3.0 | 3.7 | 170,000 |
| Transfer with a policy | 3.7 | 6.6 | 97,000 |
| Balance | 3.0 | 4.3 | 160,000 |
| Balance of 4,096 items | 4.2 | 8.5 | 1,140 |
| Round trip of one item | 6.0 | 7.9 | 66,000 |
| Round trip of one item among a million | 5.4 | 7.4 | 60,000 |
| Round trip of 4,096 items | 10.5 | 23 | 222 |
| Settle | 6.3 | 14 | 39,000 |
| Settle among 2 million open offers | 5.4 | 7.2 | 28,000 |
| Cancel | 4.8 | 7.9 | 53,000 |
| Cancel among 2 million open offers | 4.2 | 13 | 53,000 |
| Expire | 5.1 | 8.4 | 62,000 |
| Expire among 2 million open offers | 4.5 | 13 | 48,000 |
| Audit | 3.0 | 4.2 | |
| Audit among 2 million purses | 86 | 101 | |
| Call | 2.4 | 5.7 | 142,000 |
| Call with 1 MB | 15 | 32 | 92 |
| Open and close a session | 2.9 | 4.6 | 52,000 |
| Spawn | 2.7 | 4.7 | 62,000 |
| Upload | 2.8 | 3.6 | 1,100 |
| Upload of 1 MB | 8.8 | 11 | 181 |

Restarting every node and calling 2,000 cold vats with distinct modules takes 2.2 s.

With 2 million open offers, no node uses more than 1.2 GiB. Upgrading the ledger then takes 3.4 s, during
which that contract serves nothing. Both answer 2.1 s after a restart of every node. With 4 million purses on three
two-worker nodes beside other work, an earlier commit took 3.7 to 6.8 s and 5.5 to 8.5 s for the upgrades.

The [HTTP API](../docs/performance.md#calls-through-each-client) page compares the Rust client, curl and the TypeScript client.

## Overload and hostile contracts

Each run has a `--rate` of half the capacity. A burst is a `--burst-rate` of four times the capacity, with `--duration-s 15`.

| Burst on | Capacity per second | Share of that in the burst | Latency is normal after |
|---|---|---|---|
| `swap --scale 0.03 --local-nodes 3 --workers-per-node 2 --warmup-s 10 --threads 6`, three runs | 66,900, with `--in-flight 12000` | 97%, 97%, 65% | 1, 1 and 2 s |
| `swap --scale 0.1 --local-nodes 6` | 220,000, with `--in-flight 36000` | 81% | |
| `hot-mint --purses 20000 --local-nodes 3 --workers-per-node 3 --warmup-s 2 --threads 8` † | 472,000, by the default closed loop | 123% | 1 s |

The largest node took at most 22% more memory than in the run that measured the capacity.

With `swap --scale 0.1 --local-nodes 6 --warmup-s 15 --duration-s 30 --hostile`, no honest swap was rejected:

| Settled per second | Normal p99, ms | p99 with hostile contracts, ms | In their first two seconds | In their other eight |
|---|---|---|---|---|
| 68,100 | 74 | 249 | 360, 168 | 72-95 |
| 73,700 | 113 | 651 | 708, 823 | 84-132 |
| 80,600 | 261 | 461 | 634, 203 | 132-393 |

## With the native escrow, before the committed profile

These are of `a71bb71`, beside 0.1.0, with the seeds 2, 3 and 4. A cell gives the median and the range.

### Swaps at a71bb71

```sh
kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 15 --duration-s 8 --seed 2
```

| Load | Build | Settled per second | Per CPU-second | p50, ms | p99, ms | Rejected |
|---|---|---|---|---|---|---|
| Saturated | Plain | 149,000 (114,000-179,000) | 6,750 (5,400-7,700) | 80 (65-97) | 795 (241-1,196) | 77 (0-80) |
| | Profile-guided | 192,000, 209,000 | 8,550, 8,990 | 75, 78 | 198, 136 | 0 |
| | 0.1.0 | 147,000 (142,000-147,000) | 5,700 (5,530-5,720) | 107 (102-111) | 257 (232-281) | 0 |
| `--rate 66500` | Plain | 60,700 (60,400-60,700) | 3,510 (3,490-3,860) | 31 (25-31) | 49 (42-50) | 0 |
| | Profile-guided | 60,600 | 3,730 | 28 | 49 | 0 |
| | 0.1.0 | 59,900 | 2,910 (2,890-2,930) | 31 (30-31) | 43 (42-140) | 0 |
| `--rate 66500 --realistic`¹ | Plain | 60,500 (60,300-60,600) | 3,030 (3,020-3,170) | 43 (42-44) | 66 (66-70) | 0 |
| Idle¹ ² | Plain | 46 (45-47) | | 5.2 (4.3-5.3) | 13 (13-16) | 0 |
| | 0.1.0 | 45 (44-46) | | 6.1 (5.8-6.5) | 13 (13-18) | 0 |

¹ The third run of `a71bb71` was on another host of the same kind. ² `--rate 50 --scale 0.01 --warmup-s 2 --duration-s 6`.

By the medians, the plain build settles 1.2 times as many swaps per CPU-second as 0.1.0, both saturated and at 60,000 per second.
Its saturated runs vary widely: two of the three rejected swaps, and had a far higher p99 than 0.1.0.

At 60,000 per second, a swap writes 1.5 kB of log on each replica, against 2.1 kB in 0.1.0. All nodes together take 5.8 GiB
of memory, against 6.2. With `--realistic`, these figures are 2.5 kB and 8.0 GiB.

### Hostile contracts at a71bb71

```sh
kenvat bench swap --local-nodes 6 --scale 0.1 --rate 66500 --warmup-s 15 --duration-s 15 --seed 2 --hostile "$BEHAVIORS"
```

`BEHAVIORS` lists the 13 [behaviors](../docs/internals/benchmark.md#overload-and-hostile-contracts) that 0.1.0 has, which are all but `cancel_flood` and `shared_deadline`.

| Version | Normal p99, ms | p99 with hostile contracts, ms | In the worst second | Rejected |
|---|---|---|---|---|
| `a71bb71`, with seed 3 | 43 | 90 | 104 | 0 |
| 0.1.0 | 41 (39-41) | 99 (88-119) | | 0 |

With all 15 behaviors, two runs exceeded a timeout of 85 s and left no report. A third, beside other work that had raised the
normal p99 to 688 ms, rejected 122,800 of 2.0 million swaps. Its last swaps ended a minute after the load, and it had no violation.

## Swaps of the releases 0.1.0 to 0.3.0

On one virtual machine with 32 AMD EPYC cores. The figures of 0.2.0 are of commit `a235e22`, and those of 0.1.0 of `014d72c`. Runs have the seeds 2, 3 and 4,
and the commits alternate. No run had a violation or an unfinished swap.

```sh
kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 15 --duration-s 8 --seed 2
```

| Load | Version | Settled per second | Per CPU-second | p50, ms | p99, ms | Rejected |
|---|---|---|---|---|---|---|
| Saturated¹ | 0.2.0 | 170,000-184,000 | 11,058; 11,396; 10,475 | | 130-143 | 0 |
| | 0.1.0 | 117,000-136,000 | 5,586; 5,554; 5,754 | | 224-233 | 0 |
| `--rate 66500`² | 0.2.0 | 60,200-61,400 | 5,857; 6,389; 5,772 | 160; 33; 36 | 754; 48; 54 | 141; 0; 0 |
| | 0.1.0 | 59,900-62,100 | 4,231; 2,928; 3,124 | 259; 32; 46 | 477; 46; 73 | 0 |
| `--rate 66500 --realistic --warmup-s 17` | 0.2.0 | 60,700 | 4,047 | 49 | 92 | 0 |
| Idle³ | 0.2.0 | 45-47 | | 6.4; 4.5; 5.5 | 17; 14; 13 | 0 |
| | 0.1.0 | 44-46 | | 6.5; 5.8; 7.5 | 22; 11; 16 | 0 |

¹ Commit `1a0e221`, which differs only in how penalties are shared. ² In the first run of each version, other tenants took much of the host's cores.
³ `--rate 50 --scale 0.01 --warmup-s 2 --duration-s 6`.

Version 0.2.0 settles about twice as many swaps per CPU-second as 0.1.0, both saturated and at 60,000 per second. The execution profile accounts for 13% to 25%.
At 60,000 per second, a swap writes 1.4 kB of log on each replica, against 2.1 kB in 0.1.0, and 2.4 kB with `--realistic`.

Version 0.3.0 (commit `2f0b88be`) settles 0.87 times as many swaps per CPU-second as 0.2.0 (`5849d1d`), by the medians of three alternating runs
with `--rate 66500` and seed 2 on another such host. No run rejected a swap. Both builds use the execution profile of 0.2.0, which does not cover the functions that have changed since.

| Version | Settled per second | Per CPU-second | p50, ms | p99, ms | Log bytes per swap and replica |
|---|---|---|---|---|---|
| 0.3.0 | 60,200-60,400 | 4,792; 5,067; 5,041 | 37; 37; 38 | 57; 57; 58 | 1,560-1,570 |
| 0.2.0 | 60,200-60,300 | 5,693; 5,792; 6,027 | 31; 33; 32 | 47; 49; 47 | 1,443-1,448 |

## Speed of the TypeScript client

This section and the next were measured on another host, at commits that were not recorded.

`npm run bench-swaps` times the swap of `kenvat bench swap` through this client, between two traders on `kenvat dev`. These are the ranges
of three rounds with a release build, on a shared 32-core machine with a load average of about 30:

| Swaps in flight | Swaps per second | p50 | Client CPU time per swap |
|---|---|---|---|
| 1 | 98–102 | 9.6–10.0 ms | 2.5–3.2 ms |
| 32 | 2,580–2,750 | 11.5–11.9 ms | 92–109 µs |
| 1,024 | 12,800–15,300 | 67–73 ms | 39–41 µs |

## Speed of the Python client

Calls per second of one session with asyncio, as the range of three alternating rounds of [`npm run bench`](../docs/performance.md#calls-through-each-client). The cluster had three local nodes
of a development build, and TLS. The 32-core machine was shared and had a load average of 40 to 70, so compare the columns rather than read them as limits.

| Call | In flight | Python | TypeScript |
|---|---|---|---|
| Small | 1 | 217–283 | 209–294 |
| Small | 200 | 10,500–16,400 | 2,700–22,900 |
| 64 KiB argument | 1 | 99–110 | 123–150 |
| 64 KiB argument | 16 | 490–620 | 440–640 |
| 64 KiB result | 1 | 150–188 | 175–204 |
| 64 KiB result | 16 | 570–610 | 840–970 |

## Commits between 0.3.0 and 0.4.0

### Growth before the release

`TMPDIR=/dev/shm scripts/bench-growth KENVAT 125` adds nine two-core nodes to three. In one run of `7a6abc88`, the three settled 35,800 swaps/s. The vats spread under half of that load at a p99 of 28 ms,
without a rejection, and the busiest node used 1.39 times the mean CPU time. A timeout of 175 s ended the run before it had the rate of twelve nodes.

The p99 with [a million vats](disk-pool.md#a-million-vats) is not measured on this code.

### Failover before the release

```sh
echo '[{"at_s": 3, "action": "kill", "target": {"leader_of_issuer": 0}, "duration_s": 3}]' > fault.json
kenvat bench swap --local-nodes 6 --scale 1 --rate 66500 --warmup-s 12 --duration-s 12 --faults fault.json
```

Each row is one run of commit `e2092c0b`, and none had a rejected swap or a violation. The last two have `--local-nodes 9 --local-zones 3 --rate 44400`, and a fault of 11 s.

| Fault | Scale | Longest stall, ms | p99 before, ms | p99 in its first second, and in the next, ms |
|---|---|---|---|---|
| A leader's node is killed | 1 | 189 | 198-206¹ | 249; 204 |
| It is paused | 0.1 | 141 | 39-42 | 175; 37 |
| It is cut off | 0.1 | 186 | 39-41 | 214; 45 |
| A zone is killed | 0.1 | 152 | 33-35 | 467; 33 |
| A zone is cut off | 0.1 | 177 | 33-35 | 203; 32 |

¹ Other tenants took about one of the host's cores.

At commit `0148c170`, on a host whose other tenants took several cores, one run of `scripts/bench-zone-loss` stalled for 188 ms after the kill and 256 ms after the cut, and rejected
nothing. The p99 was normal after a second, but two to four times as high for up to 8 s after the zone's return.

A saturated cluster had no timeout and no election in 15 s, also with each node pinned to two cores and three of them sharing those with busy loops.
[The journal](failure-detection.md) has the figures for unhealthy nodes, distant zones and 200 machines.

### Swaps before the release

```sh
kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 12 --duration-s 6 --seed 701   # and 702, 703
```

Commit `558b7192` alternated with 0.3.0 (`068312f7`); rows marked † are one run of `7a6abc88` on another host. `--realistic` has a warm-up of 16 s, and the idle load is
`--rate 50 --scale 0.01 --warmup-s 1 --duration-s 3`. Other tenants took about one core in the second round of 0.4.0, and five to eight in the third round of both. No run had a violation,
and only the third realistic run of 0.3.0 rejected swaps.

| Load | Version | Settled per second | Per CPU-second | p50, ms | p99, ms |
|---|---|---|---|---|---|
| `--rate 66500` | 0.4.0 | 60,100-60,500 | 6,253; 6,335; 7,916 | 16; 16; 204 | 34; 31; 492 |
| | 0.3.0 | 58,100-60,200 | 5,404; 5,363; 5,247 | 35; 40; 92 | 53; 59; 721 |
| The same with `--realistic` | 0.4.0 † | 60,400 | 4,460 | 19 | 38 |
| | 0.3.0 | 59,300-64,700 | 4,080; 4,558; 4,447 | 105; 182; 418 | 532; 717; 942 |
| `--rate 66500 --http` | 0.4.0 † | 60,600 | 3,529 | 31 | 53 |
| Saturated | 0.4.0 | 184,000; 120,900; 106,000 | 11,380; 10,181; 9,276 | 84; 112; 129 | 172; 399; 408 |
| | 0.3.0 | 128,500; 133,300; 37,800 | 8,881; 8,763; 5,077 | 118; 111; 442 | 264; 255; 729 |
| Idle | 0.4.0 | | | 3.8; 9.9; 4.2 | |
| | 0.3.0 | | | 5.3; 5.3; 13.6 | |

The undisturbed runs miss all targets but one:

| Figure, as a multiple of 0.3.0's | Measured | Target |
|---|---|---|
| `--rate 66500`: swaps per CPU-second; p99 | 1.17; 0.57 | 2.2; 0.5 |
| `--realistic`: the same | 1.0; 0.07 | 2; 0.25 |
| Saturated: swaps per CPU-second | 1.28 | 1.8 |
| Idle p50 | 0.72 | 0.65 |
| CPU time with `--http`, as a multiple of the Rust client's path | 1.8 | 1.5 |

The set-up takes 12 s, against 7 s. With `--realistic` it took 45 s, against 9 s, because the limiter throttled it; all three such runs of `558b7192` exceeded a timeout of 80 s.

At commit `0e5e11ab`, with the same nodes:

| Load | 0.4.0, per second | 0.3.0 |
|---|---|---|
| `swap --hot-share 1`, saturated | 148,200 | |
| [Converted purses](../docs/compatibility.md#converting-the-ledgers), saturated (`scripts/bench-conversion OLD_KENVAT NEW_KENVAT 0.1 66500`) | 104,700, and 6,231 rejected in 16 s | 142,400 |
| `hot-mint --purses 4000000 --warmup-s 3 --duration-s 5` | 723,700 | 361,900 |
| The same with `--remote-destinations` | 476,600 | |

### Hostile contracts before the release

`scripts/bench-isolation` runs the [hostile behaviors](../docs/internals/benchmark.md#overload-and-hostile-contracts), a burst and a sale. Each result is one run of commit `9c82dbab`, without link-time optimization or the
execution profile. None had a violation.

The attack got no swap rejected, but raised the p99 from 46 to 256 ms, which misses the target of twice the normal value. [On 48 machines](cost-limiter.md#48-machines), with eight colluding accounts for each
behavior, three runs rejected nothing, and the p99 rose 2.4, 1.9 and 5.2 times.

### Other disturbances before the release

| Load | Commit | Result |
|---|---|---|
| Burst | `9c82dbab` | 146,000 to 166,000 swaps/s settled after its first second. Refusals lasted for 3 s after it. |
| Sale | `9c82dbab` | No attempt was rejected, and 38,000 settled in its first second. The others' p99 rose from 22 to at most 45 ms, apart from one second with 132 ms. |
| `swap --scale 0.1 --rate 66500 --mass-offers 1000000` | `69e364b`, before 0.4.0 | No swap was rejected, and the last refund took 7.3 s. The p99 rose from 58 to 2,114 ms. |
| `backlog` | `69e364b` | It drained at 2.3 million messages per second. The p99 of unrelated calls was 31 ms, and no node grew by more than 177 MiB. |

### Archive and backup before the release

In three rounds of `swap --local-nodes 6 --scale 0.1 --rate 66500 --warmup-s 10 --duration-s 12` shortly after `eb58c221`, `--archive` settled 4,729 to 5,516 swaps per CPU-second, against 5,222 to 5,319 without it.
It lagged by at most 1.41 s, and wrote 122 to 126 bytes per swap. The host was too noisy to resolve a cost of 10% in the p99.
