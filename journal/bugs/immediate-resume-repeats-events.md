# A resume within 100 ms of a detach got confirmed events again

**Found by** an independent test of the clients. Behind round-robin nginx, 80 handled messages returned in 40 rounds, and none after a pause of 200 ms.
Version 0.2.0 has it too.

**Cause.** The resume reached a node that had missed the confirmation, and [trusted its cache](gateway-stale-cache.md) for 100 ms after its last answer.
A node also trusted an empty cache. After a pause, it returned an event that had waited in its socket and was confirmed meanwhile.

**Fix.** Every batch requests the session's position after its commands, and returns no event before the answer. While the events
come to this node, that request does not make the shard repeat those that are on their way.

**Test.** "a resume directly after detach gets no handled event from another node", and "a node returns no event that was confirmed while it was paused".

**Cost.** One small request to the shard for each HTTP batch. An event that is ready when a batch arrives waits for its answer, and a batch gets
503 while the shard is unavailable. The Rust client's calls, and so the main benchmark, are unchanged. Two alternating runs of the TypeScript client's benchmarks, with
development builds at a load average of 37 to 59, showed no cost beyond their noise:

| Per second | Before | After |
|---|---|---|
| Swaps, 1 in flight | 58–83 | 70–89 |
| Swaps, 1,024 in flight | 9,500–18,300 | 11,900–17,900 |
| Small calls, 1 in flight | 225–374 | 214–319 |
| 64 KiB results, 16 in flight | 608–828 | 437–839 |
