# A backup deleted its own parts after status 409

**Symptom.** An object store answered the request for the manifest with 504, and its repeats with 409 until it had committed the first. The backup deleted its
parts, and the location then had a manifest without them.

**Cause.** The store's client reports 409 like 412, as an existing object. The backup read no manifest there, and took that for another backup's.

**Fix.** Status 409 is repeated like an outage. Parts are deleted only if no request for the manifest was sent, or another manifest has been read.

**Tests.** `backup_continues_after_conflicts_with_its_own_write_of_the_manifest` and `backup_keeps_its_parts_if_its_manifest_is_refused_but_not_visible`.
