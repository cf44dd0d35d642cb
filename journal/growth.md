# Growth

## Problem

Three two-core nodes had six shards, and vats never leave their shard. A cluster that grew to twelve nodes left six of them idle.

## Options

| Option | Result |
|---|---|
| Move single vats | Not built. A vat's id contains its shard, an agent shares batches with its escrow, and order would need a flush from every sender. |
| Split shards | Not built. Purse ids contain the shard too, and the escrow, sessions, tokens and quotas belong to the whole shard. It is the only option that would help existing clusters. |
| Many shards in every cluster | Channels grow with the square of their number, and among 400 shards nearly every message is already a packet. |
| More shards only in a small cluster | Chosen. The default suffices for twelve nodes: one shard per kernel thread of those, and three per node. |

Three nodes with one thread each get 36 shards, and with four threads 48. Six nodes of four threads keep their 48, and 200 two-core nodes their 400. From six nodes on, the default thus allows for only twice the threads.

## Balancing the grown cluster

Twelve nodes have four times the capacity only if they are even. The controller alone ran 40 clusters whose shards' loads differed by up to a factor of two. They spread within 65 to 106 s, if each copy takes a second.

| Rule | Busiest node over the mean: range |
|---|---|
| Unchanged (80 clusters) | 1.14 to 1.51 |
| A margin of 0.9 instead of 0.8 for a move that ends an overload | 1.14 to 1.40 |
| That, overload from 1.2 times the mean, and a follower may pass a shard on with the same margin | 1.10 to 1.23, but noise moved a shard three times |
| Overload from 1.25, and a margin of 0.8 for such a pair of moves. Chosen. | 1.13 to 1.39, and at most 1.25 in 34 of the 40 |

## Result

`scripts/bench-growth BINARY 125` on a 32-core host, with data on a tmpfs and no link-time optimization. Each row is one run, without a rejection or a violation.

| Version | 3 nodes, swaps/s | 12 nodes | Ratio | Busiest node's CPU time over the mean |
|---|---|---|---|---|
| The second rule, and kernels on the worker's thread | 37,914 | 98,135 | 2.59 | 1.15 |
| The chosen rule, on a loaded host with one core per node, two for the load, and a fifth of the data | 31,343 | 55,302 | 1.76 | 1.12 |

The work spreads, but three times the load is not shown. The second row's ratio says little, since its nodes shared the host's cores with builds; the first configuration was not repeated with the chosen rule. Growth also makes
a swap more expensive: a twelfth of the messages stay on their node instead of a third.

## The cost of a shard

`bench swap --local-nodes 6 --workers-per-node 1 --scale 0.02 --rate 16000` ran twice for each count on a loaded host, whose noise exceeds the differences in CPU time.

| Shards | Swaps per CPU-second | Log bytes per swap |
|---|---|---|
| 24 | 4,153, 5,261 | 1,264, 1,190 |
| 48 | 4,547, 4,845 | 1,242, 1,248 |
| 96 | 4,370, 4,937 | 1,320, 1,291 |

What 36 shards instead of six cost three small nodes was not measured.
