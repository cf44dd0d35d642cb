# The stop at a rolled-back move ended when its witness restarted

**Found by** an independent fault test (case `map_fork_lapses_at_restart`).

**How it showed.** After a rollback of all directories, a drained node returned with its newer one, and its cluster map stopped the shards.
Another node stopped, and the drained node restarted. 4 s later, the rolled-back side paid the whole supply again.

**Cause.** A restarted witness reports the fork again only once a control leader with a majority of the nodes has contradicted its map.
The replicas took 2 s of a reachable peer without a report for an erased directory.

**Fix.** A replica stores the disk id from the witness's heartbeats with the fork. That fork expires only while the witness names another
disk, or when it is declared lost. A fork between two logs keeps its rule, because the replicas compare those by themselves.

**Cost.** An older copy of the witness's directory has the same disk id, so it no longer ends the stop; an empty directory does.

**Test.** `fork_of_a_peer_without_a_replica_lasts_until_its_disk_is_replaced`.

**Without a heartbeat.** A witness that restarted within a tick of its first report had named no disk, and was still judged by the timeout. The report now carries the disk id, after the
bytes that 0.4.0 reads. Found by reading; `fork_lasts_if_its_peer_restarts_directly_after_its_first_report` failed before.
