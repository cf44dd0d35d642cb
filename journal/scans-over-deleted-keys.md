# Queues must not scan their deleted keys

`kenvat bench operations --local-nodes 3 --workers-per-node 1 --period-ms 50 --large-count 5000` opened 600,000 offers in
11 s but 2,000,000 in 242 s. Over half of the agent's worker was in the store's `scan_range`, refilling the agent's inbox.

A refill read 64 messages of each sender, starting at that sender's first key. The store keeps a deleted key until it
compacts, so each refill passed every message consumed before. Tests on `MemoryState` could not see this, because it
really removes keys.

An inbox now remembers a read position for its busy senders, and splits its scan at them. A position for every sender
would cost one scan per sender and unbounded memory, so senders are sampled by the messages read. The same 2,000,000
offers take 30 s (one run, on a shared host at a load average of 44). The inbox has a test with a store that never
compacts.

The deletion of an ended session's slots, and of a revoked token's sessions, had the same flaw and got cursors. Timers,
the reclamation of deleted vats, saved events and outbox chunks already read forwards only.

## A blocked sender keeps an inbox spilled

Sampling assumed that a spilled inbox drains. Once flow control could postpone one sender's calls at a ledger, it did not: the postponed calls stayed on
disk, so every other message was spilled too, and each refill scanned the deleted keys of all unsampled senders twice. On 200 machines, after ten seconds of
`--hostile`, the popular ledger's worker ran 16,000 turns/s in iterations of 100 ms, with three storage reads per turn and 39% of its own samples in the store's cursor. It lost
three elections, and honest swaps took 30 s. The model of 200 shards missed it, since its store really removes keys and its reads cost nothing.

`SpillIndex` replaces the samples. It has a position for exactly the senders that have spilled messages, so a refill scans no other key. A new leader builds it
in its first pass. Beyond 65,536 senders, passes scan the gaps again, but then find at least that many messages.
