# What the fixes of 0.5.0 cost the main job

**Method.** Release builds of 0.4.0 (eb2b6643) and of a candidate ran alternately, on one 32-core host that ran nothing else:

```sh
kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 10 --duration-s 6 --seed $RANDOM --json
```

The load is saturating. Both builds use the [execution profile](profile-guided-build.md) of 0.4.0, which does not match the functions that have changed.

| Candidate | Runs | Swaps per CPU-second, 0.4.0 | Candidate | Ratio of medians | Swaps per second, 0.4.0 | Candidate |
|---|---|---|---|---|---|---|
| e2263660 | 3 | 10,594 to 12,652 | 10,051 to 11,489 | 0.87 | 159,000 to 170,000 | 154,000 to 163,000 |
| cc24e8f7 | 4 | 11,857 to 13,306 | 10,217 to 11,312 | **0.82** | 166,000 to 217,000 | 152,000 to 201,000 |

No swap was rejected. In the second comparison the ranges per CPU-second do not overlap, so that loss is real. The rates per second say little, because most runs
halve their rate for about 3 s, inside or outside the 6 s that are measured.

## Where it comes from

The kernels of eb2b6643 and 10f133e6 ran the same 2,524 swaps under Callgrind, both without the profile ([method](swap-instructions.md#method)).

| Per swap | 0.4.0 | With the fixes | Difference |
|---|---|---|---|
| Instructions | 211,700 | 221,700 | +4.7% |
| Misses of the instruction cache | 11,480 | 12,330 | +7.4% |
| Misses of a 1 MiB cache | 1,510 | 1,570 | +3.8% |
| Bytes; operations in the log | 1,121; 13.4 | 1,122; 13.3 | None |

| Part of the 10,000 instructions | Instructions | Won back |
|---|---|---|
| [Measured slices](measured-slices.md): 19 readings of the clock, and their arithmetic | 3,900 | 1,800: an append to an inbox needs no reading |
| Further copies of messages and calls | 1,800 | All: messages are passed by reference |
| The delivery of a message, which starts its step and checks the time | 1,300 | None |
| The rest, of which no function has over 400: the [guards of the call order](bugs/read-includes-later-payout.md), `count_ledger_step`, the limits of groups and tokens | 3,000 | None. [Other changes](swap-instructions.md#changes) save 6,000. |

Kernel threads take 62% of a saturated node's time, so the fixes' code explains a ratio of 0.96 to 0.97. **The remaining 0.85 was not measured by itself.** The likely cause is the stale
profile: it [once gained 1.2 times](profile-guided-build.md#a-committed-profile), and the fixes changed the functions into which most of a delivery is inlined. Changes outside the kernel were not counted.

The guess that `count_ledger_step` mattered was wrong: a plain swap sends no message between two ledger services.

## Later fixes

The same program timed the kernels, twice each, without a profile.

| Kernel | Instructions per swap | Time, against 0.4.0 |
|---|---|---|
| 10f133e6, with a part of [the changes](swap-instructions.md#changes) | 218,200 | +3% |
| With six of them | 211,100 | +2% |
| f9cce2e6: with all, and with the later fixes | 213,100 | +6% |

The largest new item in the last profile is `CallOrigins` (`vats/src/execution/random_draws.rs`). A trader that another account calls allocates a box and a hash table for each offer, reads both out of the cache
for the receipt, and frees them. That takes about 2% of the kernel's time. Keeping the first entry in the `Instance` should remove most of it; that was not built. The rebuilt contracts take about 1% more.

## With a new profile

817d3448 has the later fixes, the changes for speed and overload, and a profile that was trained on f9cce2e6. It alternated with eb2b6643 on one quiet host, with warm-ups of 12 s, or 16 s for `--realistic`.
No swap was rejected.

| Load | Swaps per CPU-second, 0.4.0 | 817d3448 | Ratio of medians | p99, ms, 0.4.0 | 817d3448 |
|---|---|---|---|---|---|
| Saturated | 12,853; 12,594; 12,393 | 12,264; 12,285; 12,881 | 0.98 | 222; 190; 253 | 191; 213; 207 |
| `--rate 66500` | 7,735; 7,563; 7,970 | 7,402; 7,725; 8,296 | 1.00 | 34; 38; 35 | 35; 36; 33 |
| The same with `--realistic` | 4,663; 4,726; 4,519 | 5,742; 5,487; 5,710 | 1.22 | 57; 58; 63 | 49; 57; 49 |

The ranges of the first two rows overlap, so the loss of 18% is gone and nothing is gained. The targets were 1.35 times at the fixed rate, and 1.5 times with 0.65 times the p99 for realistic traffic, whose p99 is 0.84 times here.
All three are missed. [The kernel's instructions](swap-instructions.md) and [the rounds](round-overhead.md) stand in the way.
