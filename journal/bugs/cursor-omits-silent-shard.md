# A reader's start was lost in a shard that had not answered

**Found by:** an independent test of the clients (cases `tail_skips_returning_shard`, `tail_replays_unavailable_shard`, `tail_cursor_replays_history`, `oldest_start_gets_false_gap`).

**Symptom:** With a shard unavailable at its start, a reader with `--tail` skipped what the shard settled at its return. One that continued from the first cursor replayed the shard's history, or got a false `FeedGap`.

**Cause:** The start was resolved at each shard's first answer, and a cursor omitted a shard until then.

**Fix:** A cursor has an entry for every shard from the start, with the cluster's time for `--tail`. [The design](../feed-starts.md) has the options.

**Test:** `test_readers_that_start_during_an_outage_get_exactly_the_settlements_from_their_start`, `position_is_found_across_a_restore_and_expired_settlements`.

**Cost:** One request for a worker's status at such a start. If no settlement from before the start is retained when the shard returns, the gap's count includes the earlier ones.
