# A proxy's page or a foreign file misled the archive

**Found by** independent tests of the stores (cases `proxy_page_is_empty_listing`, `proxy_page_changes_restored_time` and `foreign_file_blocks_archive`).

**Symptom.** An HTML page with status 200 made an intact archive unrestorable, or made a restore silently drop up to an hour. A file `Icon\r` failed every listing. Staging files of interrupted writes stayed for ever.

**Cause.** `object_store` parses any XML document as a listing, fails a listing for one name that its `Path` cannot hold, and hides its staging files.

**Fix.** An HTTP layer below the library fails a listing whose root is not a complete `ListBucketResult`, and an HTML page in place of an object, so that the request is repeated. It drops the keys that
no `Path` holds. Directories are listed with the standard library. Both omit names that kenvat cannot have written, such as the `._*.json` of macOS in a collection. The retention deletes the staging files of old log directories.

**Tests.** `page_of_a_proxy_is_not_an_empty_listing`, `page_of_a_proxy_is_not_a_damaged_object`, `accepts_only_a_whole_listing_and_omits_its_foreign_keys`, `listing_ignores_foreign_files`, `retention_deletes_the_staging_files_that_a_power_loss_has_left`.
