# `archive start` could return before any time was restorable

**Found by** an intermittent failure of `cluster_that_loses_every_directory_is_restored_from_an_s3_server` on a loaded host: the archive's first time was a second after the
one that the command had printed.

**Cause.** The restorable time is the earliest end of the shards' logs. When one shard's base was taken after another shard's log ended, every shard had reported, but they shared no cut.

**Fix.** The command waits until every log reaches the interval of the latest end that it saw when all had a base. Waiting for the current time again would have cost a whole further interval.

**Test.** `start_waits_until_every_log_reaches_the_latest_base`, and the drill.

**Limit.** For up to an interval after a shard's first base, or its base after a gap, `kenvat status` can still name such a time. `archive status LOCATION` and a restore read the store, and are exact.

**Closed.** Each leader reports the first and the end cut of its chain as metrics, which needs no new format. `status`, `archive status` and `archive start` name a time only if all shards share a cut.
`names_no_time_until_every_log_reaches_the_latest_base` replaces the test above.
