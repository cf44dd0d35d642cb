# Slow credits delayed other accounts' messages in their channel

**Found** while checking [measured slices](../measured-slices.md). One account pipelines 400 transfers of 4,096 scattered items between shards. On three nodes of a busy host, another account's
calls then took up to 0.35 to 0.8 s, depending on the purses' shards. No call of it was refused, and there was no election.

**Cause.** A credit runs on delivery and takes about 10 ms. Windows count bytes, so even a throttled one held about 16 of them, and a channel delivers in order.

**Fix.** A credit of items in *n* ranges takes *n*² more bytes of its flow's window. The largest fills any window, so the next waits at its sender until it is acknowledged. Another account's message waits for
at most one of each account. The credit keeps its position in the channel, on which the order of calls relies. The refund of an offer counts likewise, and so postpones its account's expiries.
Cancels and an agent's decisions still do not wait.

**Tried.** A small window for slow deliveries, and credits that wait for it, had lowered the worst delay of a debug build from 2.6 s to 0.7 s. With 128 bytes for each range, grants grew to four credits before the account was throttled.

**Cost.** One account moves about 4,096 scattered items per round trip between two shards, and its other calls to that shard's purses wait meanwhile. Adjacent items cost nothing.

**Tests.** `credits_of_many_scattered_items_enter_their_channel_one_at_a_time` and `refunds_of_many_scattered_items_enter_their_channel_one_at_a_time`
