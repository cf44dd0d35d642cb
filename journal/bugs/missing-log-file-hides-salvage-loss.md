# A salvage counted a log without its newest file as intact

**Found by** an independent test of the operator's tools (case `missing_log_file_hides_salvage_loss`).

**Symptom.** One disk of a shard was gone, a second had lost the newest segment of its log, and the third was behind. The salvage said only
"All shards agree", although a confirmed transfer was missing.

**Cause.** Recovery raised an alarm for the missing file, but recorded no incident, and `collect` asks only for incidents.

**Fix.** Recovery records an incident of the whole log, with no segment to replay, as it did for a log that is missing altogether. A flag in memory
would have been lost when the operator first tries to start the node, because that start prepares the file again. The incident ends once the replicas have caught up.

**Test.** `log_without_its_newest_segments_counts_as_unreadable_until_its_replicas_have_caught_up`.
