# Routine operations left gaps in the archive

**Found by** independent tests of the archive (cases `archive_gap_at_leader_change`, `archive_gap_at_added_node` and `added_shard_gap_after_restore`).

**Symptom.** With a long interval, a restart under load or a drain left up to a minute that could never be restored. In a restored cluster, `add-shards` left a few seconds.

**Cause.** A new leader builds the unfinished segment from its own log. That had been truncated, or began at a snapshot. An added shard of a restored cluster began with a batch
without a stamp, so its archive had to wait for a snapshot.

| Option | Judgment |
|---|---|
| Keep the logs for the whole interval | On paper: gigabytes for each worker, and no help for a moved replica. |
| Followers always build the unfinished segment | On paper: it triples the compression, and a rolling restart within an interval loses it all the same. |
| End the cut before a log can lack its start | Chosen. The logs stay the only copy that is needed. |

**Fix.** A worker ends the cut once its log has grown by a quarter of what it keeps, and when one of its replicas starts from a snapshot. A leader whose log still starts too late ends the
cut, continues from its oldest stamp, and asks its followers for the segments in between. That also closed a gap which the simulator showed after a long loss of the quorum. The first batch of an added shard has a stamp.

**Cost.** Under load, a long interval has more uploads, but never more than the default interval.

**A restart of all replicas.** The queues were in memory, so that left a gap during an outage of the store that had outlasted the logs. Followers now also write their copies to a spool in the data
directory, and the next process uploads it. The two [objections](../continuous-archive.md#uploads) to a spool do not hold for this one: it is on two disks, and it is bounded like the copies. Pinning the logs instead
would take ten times the space, and slow every start. A store that keeps up causes no write. Tests: `restart_of_all_replicas_in_an_outage_of_the_store_leaves_no_gap`,
and `copies_stay_on_disk_through_a_restart_until_the_store_returns` with real nodes.

A log that was [overwritten during a failover](overwritten-log-leaves-archive-gap.md) left a gap too.

**Tests.** `failover_late_in_a_long_interval_leaves_no_gap`, `replacement_of_nodes_leaves_no_gap`, `shards_that_a_restored_cluster_adds_leave_no_gap`, `ends_a_cut_early_only_if_the_log_could_drop_its_start`.
