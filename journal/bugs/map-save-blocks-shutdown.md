# A node that saved its cluster map to a stalled disk ignored `SIGTERM`

**Found by** an independent test of the limits.

**Symptom.** The syncs of one node stalled, and `cluster add-shards` changed the map. The node ignored two signals and `shutdown_timeout_ms` until the disk returned.

**Cause.** The thread that handles shutdown requests and failed threads also wrote and synced the `identity` file.

**Fix.** The thread `map-saver` writes the file. A shutdown still waits for the last map, but only until its timeout or a second signal.

**Test.** `stalled_save_of_the_cluster_map_does_not_block_the_shutdown` failed before.

**Cost.** One more thread. A node whose worker fails exits without waiting for a save, as in a crash.
