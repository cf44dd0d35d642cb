# The HTTP feed never read a slow shard, and waited for an unavailable one in each batch

**Found by:** an independent test of the clients (cases `feed_omits_slow_shards`, `feed_outage_delays_each_batch`).

**Symptom:** With syncs of 0.7 s, a reader got nothing. During an outage it got one batch per second.

**Cause:** Each request had a new reader, which gave every shard one second.

**Fix:** The requests of a node share each shard's latency, and a probe of each silent one. The clients stay at a node for 5 s after leaving another.

**Test:** `short_lived_readers_wait_for_a_slow_shard_and_not_for_an_unavailable_one`.

**Cost:** A slow shard delays each HTTP batch by its latency.
