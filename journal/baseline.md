# The baseline

Later versions are compared with commit `9f6acb7`. Three runs on a 32-core AMD EPYC virtual machine, with seeds 2 to 4, of
`kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 8 --duration-s 6`:

| Swaps/s | Per CPU-second | p50, ms | p99, ms | Log bytes per swap | Violations |
|---|---|---|---|---|---|
| 60,174 | 3,311 | 63 | 194 | 2,827 | 0 |
| 42,757 | 2,728 | 95 | 143 | 2,818 | 0 |
| 57,744 | 3,078 | 69 | 124 | 2,826 | 0 |

Its generator keeps 256 swaps in flight per worker, against 768 now. Part of any later gain at saturation is therefore
due to larger batches, and not to faster code.
