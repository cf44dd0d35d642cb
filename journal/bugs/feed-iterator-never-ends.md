# The HTTP clients' feed iterators never ended on a busy cluster

**Found by:** an independent test of the clients (case `feed_iterator_never_ends`).

**Symptom:** Without `follow`, they neither ended nor failed while any shard had traffic.

**Cause:** They ended only at `is_caught_up`, and any settlement restarted their timeout.

**Fix:** They record each shard's end, stop there, and time out once only unavailable shards remain.

**Test:** `test_feed_iterator_stops_at_the_end_that_a_busy_feed_had_at_its_start`.
