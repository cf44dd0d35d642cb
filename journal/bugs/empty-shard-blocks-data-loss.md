# One shard without data made `accept-data-loss` refuse all others

**Found** by an independent test of the operator's tools.

**Symptom.** After three nodes had lost their disks, one shard had no replica with data. The shards that still had one could not be
resumed, so not even their intact state could be read.

**Cause.** The command checked all waiting shards before it resumed any.

**Fix.** It resumes those that have data, and then fails with the names of the others. Without `--yes` it names both groups.

**Test.** `shard_without_data_keeps_no_other_from_continuing`.

**Cost.** None.
