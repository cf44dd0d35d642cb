# A resume within 100 ms of a detach gets confirmed events again (open)

**Found by** an independent test of the clients. Behind round-robin nginx, 80 handled messages returned in 40 rounds, and none after a pause of 200 ms.
Version 0.2.0 has it too.

**Cause.** The resume reaches a node that has missed the confirmation, and [still trusts its cache](gateway-stale-cache.md).

**Left to try.** A batch with a fence could always ask the shard.

**Test.** Only that of [the same cause for single confirmations](resume-redelivers-confirmed-replies.md).
