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

**Where it may come from.** The loss was not attributed. These changes are on the path of a plain swap:

- The stale profile. A new one must be recorded before the rest can be judged.
- [Measured slices](measured-slices.md) read the clock for each request and delivery, and end a phase after 10 ms.
- `count_ledger_step` updates an account's usage for each message between two shards' ledger services.
- The [guards of the call order](bugs/read-includes-later-payout.md) add checks to each offer and payout.
