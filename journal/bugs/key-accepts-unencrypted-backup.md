# With a key, a restore accepted an unencrypted substitute

**Found by** an independent test of the backups (case `key_accepts_unencrypted_backup`).

**Symptom.** Whoever could write to a location replaced an encrypted backup by a plain one of another cluster. `verify` and `restore` accepted it although the key was set.

**Cause.** The manifest decided whether to decrypt, and nothing authenticated it. Archives and collections did the same. A writer could also remove parts from a manifest.

**Fix.** With a key, every reader refuses plain text. The manifest and a collection's copies have an HMAC. Those of 0.4.0 have none and must stay readable, so removing
the HMAC must not work: new parts have a marker in their salt, which derives their key, and an unsigned list of such parts is refused. The format version is unchanged, and 0.4.0 reads the new backups.

**Cost.** To read an unencrypted backup, unset `KENVAT_BACKUP_KEY_FILE`. For a backup of 0.4.0, one part is read twice.

**Limit.** A writer can still substitute another backup that was made with the same key. The commands print its time.

**Tests.** `key_refuses_an_unencrypted_backup_collection_or_archive`, `key_refuses_a_manifest_that_was_written_without_it`, `key_reads_the_unsigned_manifest_of_release_0_4_0`.
