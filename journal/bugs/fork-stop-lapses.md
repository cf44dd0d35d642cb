# The stop at two histories ended when one side paused

**Found by** an independent fault test (case `fork_stop_lapses`).

**How it showed.** After a rollback of all directories, a node returned with its newer one, and the shards stopped. 2 s into a pause of that
node, the rolled-back side paid the whole supply again.

**Cause.** A fork was only in memory, and expired when it was not found again, whether its peer was erased or unreachable.

**Fix.** The forked peers are stored at the end of the replica's metadata, where 0.4.0 ignores them. A fork expires only while its peer is
reachable, or when that is declared lost. A worker that shares no shard with the asking replica answers its query with a heartbeat,
because an erased node may have no replica any more.

**Cost.** A side that is gone for good now needs `declare-lost`.

**Tests.** `fork_outlasts_the_outage_of_its_peer_and_restarts`, `fork_ends_when_its_peer_is_declared_lost` and
`fork_ends_when_its_peer_runs_without_a_replica`.
