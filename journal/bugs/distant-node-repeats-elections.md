# Hand-overs to a distant node repeated without end

**Found by** an independent test of replication (case `distant_node_repeats_elections`).

**How it showed.** A node with a round trip of 300 ms or more restarted under load. The shards that preferred it then held elections for ever.

**Cause.** `HANDOVER_TIMEOUT` ignored the round trip. The leader appended its proposals before the successor's request for votes arrived, so the
successor lost, but its term deposed the leader. The next leader repeated the hand-over. From 500 ms on, the election's own timeout did the same.

| Option | Judgment |
|---|---|
| A backoff that outlasts the leadership | On paper: the elections only become rarer, and the placement is never reached. |
| Treat a distant replica like a slow disk | On paper: a cluster whose zones are all distant could not move its leaders. |
| Add the measured delays to both timeouts | Chosen |

**Fix.** A leader times one acknowledgment of each follower at a time, and gives a hand-over three times that delay more. An election waits two round trips more. The rounds
of fencing measure those, also in an idle group and without a new message.

**Tests.** `leadership_settles_with_a_preferred_replica_at_350_ms` and `distant_preferred_replica_gets_the_leadership_and_keeps_it` failed before.

**Cost.** A hand-over that fails after slow commits holds the proposals back for longer: 5.7 s after syncs of 0.9 s. It therefore also ends once its successor is unreachable, which
`handover_to_a_failed_successor_ends_promptly_although_the_last_commit_was_slow` tests.
