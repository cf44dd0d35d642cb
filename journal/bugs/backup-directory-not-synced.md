# A backup was confirmed before its directory was durable

An independent test of the operator's tools traced `backup create`: the parent of a new directory was never synced, so a power loss could remove the backup.

**Cause.** `BackupStore::create` made the directories without a sync, and the later writers sync only those that they create.

**Fix.** Every ancestor is synced. A failure counts for the parents of new directories; the others may be unreadable.

**Test.** `backup_syncs_each_new_directory_into_its_parent_and_needs_no_hard_link`, which records `fsync` through a preloaded library.
