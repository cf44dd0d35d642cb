# A reference that an added shard had shortened was expired at once

**Found** by two independent tests, of the kernel and of the operator's tools.

**Symptom.** After `reset-time` and `add-shards`, a contract on the new shard shortened a valid reference to ten minutes. Each call got
"the reference expired before the shard's time was reset".

**Cause.** An added shard has [generation](reset-time-revives-references.md) 0, like the limits from before the first reset. Two limits of one
generation were merged into the new time and the lower shard, which is older than the reset.

**Fix.** A limit from a lower shard is kept beside the new one. A generation keeps eight, after which its two oldest are merged, so that no
reference is revived. The symptom then needs eight shortenings in a row on ascending added shards.

**Test.** `limit_from_an_added_shard_neither_expires_nor_revives_an_older_reference`.

**Cost.** About 12 bytes for each such limit.
