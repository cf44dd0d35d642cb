# `status` called shards available that ran no kernel

An independent test of the operator's tools saw "3 of 3 shards are available" after a failed restore.

**Cause.** The diagnosis looked only at the Raft roles.

**Fix.** A shard whose leader runs no kernel is unavailable. That includes a stopped shard.

**Test.** `shards_are_unavailable_until_they_are_restored`.
