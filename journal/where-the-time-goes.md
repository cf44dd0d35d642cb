# Where the time goes

[Profiling](../docs/internals/profiling.md) has the method.

## Questions for 200 machines

One host cannot answer these, because its frames are full and its links cost a tenth as much.

1. Does the native ledger settle 600,000 swaps/s on 200 two-core machines in three zones, without partitions? If not, are the machines busy, or do they wait?
2. What is its capacity there, and which machines limit it?
3. What does the loss of a zone do at that load?
