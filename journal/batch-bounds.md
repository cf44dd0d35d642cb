# Why every batch can be replicated

## Problem

One turn that spawned 25 large uploaded modules made a batch of 100 MB. Followers dropped the link at their frame limit of
64 MiB, and each new leader built the same batch: 458 elections. The shard checked the size of its batch between packets,
but a packet was delivered whole, and a spawn of 60 bytes copies 4 MB.

Reading every writer of a batch found more ways to the same state:

| Step | Largest size before |
|---|---|
| A packet of `spawn`, `describe`, `get_logs` or listing calls | 512 calls of up to 4 MB each |
| Refusals of calls that each carry 1,024 rights to reply, with a reason of 2 KB | 84 MB per slice, counted as 4 |
| A turn's restricted references, timers and dropped rights to reply | Limited by fuel alone: 150 MB at the highest quota |
| The switch of an upgrade, which answers every dropped right to reply | 75 MB at the default `max_references` |
| A long turn's outcome, followed by a whole slice | Two largest turns |
| A legal turn of 32 MiB and 16 MiB of messages, in a frame that already held 24 MiB | Above the frame limit |

## Options

| Option | Result |
|---|---|
| Refuse a spawn when the batch is full | Fixes one method, and refuses honest calls for a reason that ends a millisecond later. |
| Accept only a prefix of the packet | Needs the channel to undo an acceptance, and does not cover messages within the shard. |
| Split a batch over several log entries | Removes the limit, but every replica must stage and apply fragments atomically, also in snapshots. Memory and time per batch would still be unbounded. |
| A durable queue per account for built-in calls | Requests between kernels depend on their order across accounts: a module before the spawn that names it. |
| **Save the rest in one durable FIFO, and take no input until it is empty** | Chosen. Saving a message costs its own size, so the queue is at most one packet. Every message passes this one point. |

A turn cannot be resumed, so it has a limit instead, which one check after every syscall enforces. `batch_limits.rs` adds up
the limits, and the build fails if the sum exceeds what a link carries. The worker also refuses to propose a larger batch, and
stops the shard with an error, should a later change miss a writer.

The limit of 240 MiB is far above any batch that default quotas permit, because the sum assumes the largest turn, the largest
delivery and the largest spill of the channels' journal in one batch.
