# A home's requests to a stopped shard accumulated without limit

**Found by** reading `unpublish`, and reproduced in the harness.

**Symptom.** While shard 1 was stopped, each one-way `list_directory` of a contract left a record and a queued request on its home's shard: 20,000 records after 20,000 calls,
with `max_waiting_bytes` at 64 KiB.

**Cause.** `publish`, `unpublish`, `lookup`, `list_directory`, `get_usage` and `export_token` sent their requests to other shards without asking flow control. Only
`max_pending_calls` bounded them, which does not count one-way calls.

**Fix.** They pass admission before their first write, like `list_vats` and `spawn`. The removal of an existing name or token is still never refused, since each follows an admitted call.

**Cost.** These methods fail with `Overloaded`, instead of waiting, once the account's queue for that shard is full.

**Test.** `one_way_calls_of_a_home_do_not_accumulate_for_a_stopped_shard` failed before.
