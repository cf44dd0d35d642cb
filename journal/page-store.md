# The page store

## Problem

All three replicas apply every swap. The estimate was 60 operations and 3 KiB per swap, mostly small patches of 64 KiB pages
and short-lived keys, with a budget of 5 µs per swap and replica. Leaders read rarely, and followers never.

All figures come from one shared virtual machine with a load average of 20 to 57 on 32 cores. The synthetic load is that of
`crates/core/storage/examples/swap_load`: 2,763 bytes per swap, and 5,000 vats per shard with Zipf 0.8.

## redb or a log-structured store

| Store | Background CPU per swap, three runs |
|---|---|
| redb 3, one shard, one transaction per 2,000 swaps, not counting the grouping of operations by key | 41.8, 40.2, 36.7 µs |
| Own store, eight shards, all flushes and merges | 13.5, 16.1, 14.5 µs |

redb wrote 12.5 KB per swap. A B-tree has no merge operator, so a 100-byte patch of a cold vat reads and rewrites its whole
page value. The log-structured store writes only the patch, and combines patches when it merges.

## The flush

User-mode CPU of the background thread per swap, in µs, three alternating runs:

| Variant | Runs |
|---|---|
| Patches copied into key order, then compacted with AVX-512 | 12.2, 11.1, 12.5 |
| The same with a linked list of versions per key, the first design (73cf12c) | 14.4, 14.9, 17.1 |
| The same with the portable word loop | 13.8, 13.6, 14.0 |
| The same, touching each cache line of a batch before decoding it (chosen) | 10.9, 12.1, 12.3 |
| That, and probing all Bloom filters without a branch | 11.1, 11.7, 11.3 |

Touching the batch is within the noise here. It stays because, on the real swap workload, 37% of the samples of
`Flush::run` were on the load of the next operation's first byte. The branch-free probe was dropped.

Wrong guesses:

- The paper estimate was 2 to 3 µs per swap. It counted instructions, but the flush waits for memory: Bloom filter words,
  cold batches and per-key groups.
- Filling the page cache was assumed to be nearly free. This machine returns free pages to its host, and clearing a fresh
  page took a fifth of the background thread's time. Writing tables with direct I/O would avoid that, but then every cold
  vat after a failover would wait for the disk. Recycling table files might avoid both. It was built later
  ([background-disk-writes.md](background-disk-writes.md)).

## Against the budget

The real workload is lighter than the estimate, with 1,794 bytes of log per swap. From a profile of
`kenvat bench swap --local-nodes 3 --scale 0.02`, per settled swap and replica: about 4 µs in background jobs, 1.5 µs on the
worker, and 13 µs in the log thread ([write-ahead-log.md](write-ahead-log.md)). That run was too short for large merges.
The budget is missed, mostly by the fixed cost of a sync.

Reads on the synthetic load, with the tables in the page cache, three runs:

| Read | Time |
|---|---|
| Cold vat, three scans | median 30 to 34 µs, p99 82 to 138 µs |
| First read of a replica, which indexes its memtable | median 2.8 to 4.4 ms, worst 10 ms |
| 100 MB heap | 13 to 29 ms |

## A failure that a test found

Deleting all keys of a replica did not free its disk. The threshold for a full merge varies from 50% to 150% of the oldest
table, to keep replicas out of phase, and deletions could weigh at most 100% of it. They now count double.
