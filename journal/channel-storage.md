# How channels store messages and counters

All times were taken on a 32-core host shared with other builds and benchmarks, at load averages of 20 to 55.

## Problem

With 800 to 4,000 shards most channels carry one message per batch or less. A key per message and per counter then costs
four state operations per message on each of three replicas: put and delete the message, and write both counters. That
is about 31 log bytes per message and 96 operations per swap. This is a count; that design was not built.

## Choice

One journal record per batch holds every sent message and accepted sequence number. It is deleted a second later. Only
then are counters saved, at most once per channel and second, and only messages that are still unacknowledged are copied
into per-channel chunks. The same step bounds memory, so spilling needs no mechanism of its own.
Acknowledged records are now deleted earlier ([background-disk-writes.md](background-disk-writes.md)).

Deleting the whole journal at a checkpoint would make sequence numbers implicit, but would copy every message that is
waiting for a lazy acknowledgment. Records therefore carry their sequence numbers and retire one by one.

Measured with `cargo test --release -p kenvat-kernel --lib -- --ignored --nocapture measure`. Payloads are 80 bytes, the
rest of a message about 14, and destinations are uniform.

| Shards | Messages per batch | Log bytes per message | Packets per message | Packet bytes per message |
|---|---|---|---|---|
| 24 | 420 | 198.5 | 0.07 | 100.8 |
| 48 | 8 | 104.3 | 0.99 | 103.3 |
| 800 | 2 | 108.1 | 1.88 | 100.4 |

The first row was 103.0 until each message in flight also took 256 bytes of credit, a change that precedes 0.2.0. Its load now exceeds the test's 256 KiB of credit, so a
backlog builds and most messages are written again to chunks. Without that overhead the row is 104.3, and a tenth of the run gives 140.3 in both 0.2.0 and 0.3.0.

After 100.8 million messages between distinct vat pairs on 24 shards, 576 records remain, as after 3.8 million.

## In memory: reference counts or ring buffers

The first version kept each message as a `Bytes` slice of its record. A profile of swaps showed the drop of that slice,
up to 50 ms later and cache-cold, and the second parse of the record at retirement. Now records share a ring buffer, a
message is an offset, and retirement walks a small index.

| | `Bytes` slices | Ring buffers |
|---|---|---|
| Share of a worker's samples in channels and `Bytes` (3 nodes, 16 shards each, scale 0.02) | 7.55%, 7.49% | 6.86%, 6.85% |
| ns per message, 48 shards in one thread, alternating | 2,093, 1,984, 2,474, 4,193 | 3,701, 1,662, 1,311, 1,989 |

The second row is mostly the host's noise. The gain is about 0.7% of a worker's CPU, less than the profile suggested.

The 800-shard case took 13 µs per message with the first version. It holds all 640,000 channels in one thread, where a
worker holds a few thousand, so it says little about a real node.

## What the fault test can find

The random test passed on its first run, so three defects were put in by hand: no save after deleting chunks, no save
after a spill, and acknowledging uncommitted input. The channel tests caught each.
