# Where a reader starts in a shard that does not answer

`--tail N` and `recent_count` were resolved at each shard's first answer. A returning shard first settles the offers that have queued for it, so a running reader skipped
those. A cursor omitted the shard, so a restarted reader replayed its history.

| Option | Result |
|---|---|
| Store "recent" in the cursor | It ends the replay, and spreads the skip to HTTP. |
| Give no batch until all shards have answered | An outage then stops a new reader and the console, and the reader still skips what the shard settles before its answer. |
| A query by time in the shard | It needs a new format, and so a second way until an update is finalized. |
| Store the time, and search with the existing queries | Chosen. It takes at most 20 small queries in the test with 600 settlements and a restore, and only after an outage. |

The time is the median of the nodes' clocks, from one worker's status, because the reader's own clock can be wrong. A shard that answers its first attempt needs no search.
The new entries have the old syntax with the number 0, so a node of 0.4.0 accepts them during an update, and treats them as it treated an omitted shard.

## Slow shards over HTTP

Each request has its own reader. Caching readers by cursor fails behind a load balancer, and caching late pages makes `is_caught_up` stale. So a node keeps only each
shard's last latency, and whether a probe is waiting for it. All data is read anew. Only the chosen designs were built.
