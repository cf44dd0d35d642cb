# The first second of a burst stays below its floor

**Found by** restoring the floor of 103,500 transfers per second in the model's fourfold burst.

**How it shows.** The first second completes 100,775 transfers, and the next 105,507. The ledger's peak is 107,305, and calls that complete in the
first 53 ms were made at the earlier rate, so at most about 104,300 are possible. The cause of the remaining 3% is not known.

**Tried.** Twice the receive credit gave 100,914.

**Closed** by the [ledger service](../native-ledger.md): the burst now spreads over all shards, and its first second completes 453,440 transfers.
`fourfold_burst_at_one_ledger_keeps_its_throughput_and_spares_the_others` checks the floor.
