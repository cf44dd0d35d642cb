# Credit and admission control

All times were taken on a 32-core host shared with other builds and benchmarks, at a load average of about 40. Credit has since
been divided by backlog, and its budget can grow ([overload.md](overload.md#the-collapse-at-scale-1)).

## Credit by bytes alone was too generous

A worker divides 2 MiB among the channels that ask for credit. The first version counted encoded bytes. The messages of
`kenvat bench backlog` are about 43 bytes, so that was 48,000 messages in flight: more than the receiver runs in a batch.
It wrote the rest to inboxes and read them back. Each message now also counts 256 bytes.

`kenvat bench backlog --local-nodes 6 --workers-per-node 1`, 5 million messages for 2,000 vats, three alternating runs:

| | Bytes only | Plus 256 per message |
|---|---|---|
| Drained messages/s | 646k, 424k, 567k | 1,227k, 954k, 1,207k |
| Messages/s without a fault | 1,229k, 1,017k, 1,400k | 995k, 689k, 1,194k |
| Largest growth of a node's memory, MB | 139, 186, 153 | 91, 137, 95 |
| p99 of unrelated calls while draining, ms | 135, 94, 205 | 58, 72, 51 |
| The same when idle, ms | 10, 14, 33 | 8, 15, 8 |
| The same at the fault-free peak, ms | 146, 237, 140 | 169, 173, 183 |
| `bench hot-mint` turns/s, 4 nodes | 170k, 73k, 188k | 164k, 137k, 186k |

The fault-free flood lost 15 to 32%, probably because senders now outrun their credit and spill. Recovery is twice as
fast and disturbs others less, so the overhead stays. Memory growth follows the worker count: with bytes only it was
341 MB at two workers per node and 527 MB at three. How much of that is the storage caches was not measured here; see
[recovery-latency.md](recovery-latency.md#a-memtable-budget-per-node).

The spilling showed a gap. If credit is the bottleneck, no inbox is congested, so nothing was refused until the outbox
reached its disk limit. An account is now refused once it has queued 16 times the credit of a live channel. With that,
three runs drained 1,371k, 1,448k and 1,504k messages/s (1,009k, 1,266k and 900k without a fault), memory grew by 57, 54
and 101 MB, and the unrelated p99 was 63, 67 and 37 ms (9 to 13 ms when idle). One run with three workers per node grew by
275 MB.

An idle channel has 32 KiB of credit without asking. A handshake would add a round trip to most messages of a large
cluster.

Probes first backed off to 800 ms. Each hop of a swap can wait for its own probe after an outage, so the interval now
stays at 400 ms. The effect was not measured.

## Congestion notices are lifted, not only leased

With a short lease alone, every expiry lets a round trip's worth of calls through from every shard, so a slow vat's inbox
still grows. With a long one, a fast vat runs dry. The receiver therefore gives a one-second lease and lifts it as soon as
the inbox recovers. In the harness, at 8 times a vat's capacity, its turns per 500 ms stayed between 21,139 and 21,801,
and its inbox below 21,000 messages.

## Cancels

The first rule gave an account one cancel per admitted ledger call, plus 1,000 per second and shard. Credit could be
earned at one ledger and spent at another, and the free rate grew with the shard count, so it bounded nothing. Now the
ledger's shard decides: its notice spares cancels until a million messages wait.

## Built-in objects

They run outside the fuel scheduler, and one call can validate a module or ask every shard. Each shard charges an
estimate of that work to the calling account. Charging only at the home missed inline modules, which another shard
validates; that shard now reports the account as congested. The cost constants are estimates.

`measure_400_000_spawns` creates 400,000 vats on 24 shards in 12.5 s on one thread, with 322 log bytes each, without
replication.
