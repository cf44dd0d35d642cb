# A backup request answered `complete` and wrote nothing

An independent test of the operator's tools moved the backup `nightly` to an archive and requested it again. The node answered `complete` with the old summary.

**Cause.** The gateway answered from the result of its last job, even after the store had said that it holds no backup.

**Fix.** Only the store says that a backup is complete. The last job says only that one is running, or why it failed. A backup to a
directory also checks that all its parts are still there before it writes the manifest.

**Tests.** `request_for_a_backup_that_was_moved_away_writes_a_new_one`, `backup_fails_if_its_directory_was_moved_away_meanwhile`.
