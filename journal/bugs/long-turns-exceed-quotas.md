# Concurrent long turns each got the account's whole unused quota

**Found** by an independent test of the kernel, and the other two places by reading the code.

**Symptom.** With a `max_shard_heap_bytes` of 64 MiB, 20 concurrent calls that each added 48 MiB all succeeded.

**Cause.** A job's limits were computed when it was queued, and never checked again. Imports and `max_pending_calls` had the same gap.

**Fix.** The worker checks both quotas again before each step of a checkpoint and before it applies the turn. A turn that no longer
fits is discarded and runs again with the current limits. An upgrade checks its new heap after each import, and fails.

**Tests.** `concurrent_long_turns_share_the_unused_heap_quota`, `concurrent_upgrades_share_the_unused_heap_quota`,
`concurrent_long_turns_share_the_quota_of_pending_calls`.
