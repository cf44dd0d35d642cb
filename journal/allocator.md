# The allocator and huge pages

## Problem

A loaded worker is bound by cache and TLB misses. `mimalloc` requests transparent huge pages, but returns free memory to
the kernel in units of 64 KiB, which splits them: under load, less than half of the nodes' memory was in huge pages.

## Measurements

`kenvat bench swap --local-nodes 3 --workers-per-node 1 --shards-per-worker 16 --scale 0.02 --in-flight 1500`. The host was
shared (load average 45 to 49 on 32 cores), so the four variants ran at the same time, three times. Ratios are to the
default of the same round.

| Variant | Swaps per CPU-s | Anonymous memory | In huge pages | Page faults/s |
|---|---|---|---|---|
| No huge pages | -8% to -11% | -14% to -17% | 0% | 1,776-2,992 |
| Default | 2,576-2,749 | 920-1,004 MiB | 38-49% | 2,309-2,588 |
| Return only whole huge pages | +3% to +8% | +10% to +17% | 68-75% | 128-185 |
| Never return memory | +5% to +11% | +28% to +40% | 96-97% | 11-18 |

## Choice

Whole huge pages. Never returning memory gains another 0 to 7%, but keeps the peak of every burst resident for good. An
operator with memory to spare can choose it with `MIMALLOC_PURGE_DELAY=-1`. Free memory is returned after 10 s
([kernel-turn-cost.md](kernel-turn-cost.md#wrong-guesses)).
