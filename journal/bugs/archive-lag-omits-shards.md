# The archive's lag omitted shards without a leader

**Found by** an independent test of the monitoring (case `archive_lag_omits_leaderless_shards`), and by reading.

**Symptom.** While the newest restorable time stood still, the lag was 0 and no alarm fired. During an outage of the store, the lag fell with each new leader.

**Cause.** A worker reported only the shards that it led, and counted from its election.

**Fix.** Once a second, a worker notes which of its replicas have no leader, wait for the store or have an error. It reports the first kind itself, and as a new leader counts from that note.

**Limit.** No worker reports a shard whose three replicas are all down. A node that is cut off reports its shards as behind.

**Tests.** `lag_includes_the_shards_without_a_leader`, `lag_does_not_fall_when_every_leader_changes_during_an_outage_of_the_store`.
