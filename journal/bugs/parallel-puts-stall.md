# Parallel requests through several nodes ran at ten calls per second

**Found by:** an independent test of the clients.

**Symptom:** 400 parallel `PUT`s through a round-robin load balancer took 31 s, and about a quarter got 503.

**Cause:** The shard discarded each command that came before its predecessor, and its node repeated it only after a
timeout.

**Fix:** A shard keeps such commands for up to 500 ms. The same 400 calls then took 1.5 s, and all got 200.

**Test:** `command_that_overtakes_its_predecessor_runs_without_a_resend`.

**Cost:** Up to 1 MiB of memory for each shard.
