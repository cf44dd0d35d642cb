# An archive without a part of its base was reported as restorable

**Found by** independent tests of the archive (cases `archive_base_lacks_parts_after_remount`, `archive_ignores_missing_part` and `lost_part_response_stalls_archive`).

**Symptom.** After a short unmount, or the loss of one object, no time could be restored until the next base, while `status` was healthy. An upload of a part
that got no response stopped the node's bases for 35 minutes, without an alarm.

**Cause.** The store had four write paths. Only that of segments checked that the directory was mounted, and had a short timeout. The leaders, the search for a cut
and the retention took a base's name as proof of its parts.

**Fix.**
- The store has one write. An archive's writes check for the descriptor before and after it, its listings after them, and parts have the segments' timeouts.
- A base counts only if the listing has all its parts, with its size. Otherwise a restore uses an earlier base, which the retention then keeps.
- A leader lists a base's parts before it lists the base. At its start and every 10 minutes it checks the chain, and reads each object back once. It reports a defect as an
  error until it has written a new base.

**Cost.** One listing for each base, one read of each object for each leadership, at most 64 MiB per shard and check, and three `stat` calls for each write to a directory.

**Changed bytes.** `archive status LOCATION` only listed, so it named the times that need such an object even after a leader had found it. The leader now leaves a note in the store, and the command reads the
noted objects. It does not delete the object, and the note proves nothing by itself, because a faulty read would then destroy or hide an intact one.
Test: `listed_times_exclude_those_of_an_object_that_a_leader_has_found_damaged_until_it_is_repaired`.

**Limit.** The listing is the same before and after a byte changes, so only a read can find an object that no leader has checked since: `known_issue_listed_times_exclude_those_of_an_object_with_changed_bytes`.
Reading everything is what `backup verify` does, and takes as long as a restore of the whole retention. A fixed budget of reads would pass that test, but 4,096 objects are 32 s of an archive with 128 shards.

**Tests.** `leader_reports_a_lost_or_damaged_object_and_writes_a_new_base`, `base_is_not_listed_if_a_part_has_vanished_during_its_upload`,
`part_whose_upload_is_never_answered_is_sent_again`, `base_without_its_part_restores_nothing_and_replaces_no_earlier_one`, `writes_nothing_of_an_archive_into_its_empty_mount_point`.
