# What the fixes of 0.5.0 cost the main job

**Method.** Release builds of 0.4.0 (eb2b6643) and of the candidate ran alternately, three times each, on one 32-core host that ran nothing else:

```sh
kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 10 --duration-s 6 --seed $RANDOM --json
```

The load is saturating. Both builds use the [execution profile](profile-guided-build.md) of 0.4.0, which does not match the functions that have changed.

| Build | Swaps per CPU-second | Swaps per second | p99 in ms |
|---|---|---|---|
| 0.4.0 | 11,666; 10,594; 12,652 | 169,637; 161,750; 158,767 | 210; 241; 231 |
| e2263660 | 10,051; 10,109; 11,489 | 156,857; 153,966; 163,278 | 201; 218; 233 |

The medians are 0.87 and 0.97 times those of 0.4.0. The runs of one build differ by up to 19%, and the ranges overlap. No swap was rejected.
