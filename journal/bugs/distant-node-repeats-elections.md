# Hand-overs to a distant node repeat without end

**Open.** Found by an independent test of replication (case `distant_node_repeats_elections`).

**How it shows.** A node with a round trip of 300 ms or more restarts under load. The shards that prefer it then hold elections for ever.

**Cause.** `HANDOVER_TIMEOUT` ignores the round trip. The leader appends its proposals before the successor's request for votes arrives, so the
successor loses, but its term deposes the leader. `handover_backoff` ends with that leadership, so the next leader repeats the hand-over.

**Test.** `known_issue_leadership_settles_with_a_preferred_replica_at_350_ms`, with the control `leadership_settles_with_a_preferred_replica_at_100_ms`.
