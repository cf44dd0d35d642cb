# A slow transfer never ended in the TypeScript client

**Found by:** an independent test of the clients.

**Symptom:** A reply of 1 MB at 2 Mbit/s was aborted 17 times in 70 s while another session was active.

**Cause:** The timeout covered the whole exchange, and any success reset its backoff.

**Fix:** Each received chunk restarts the timeout. The progress of an upload is not observable, so a large body gets
time in proportion to its length. That allowance grows after a timeout, and only a faster upload lowers it. A request
that starts during a download asks for no events.

**Test:** "large calls and replies cross a slow link beside an active session".

**Cost:** With 8 MiB of uploads in progress, a silent node is left 1.7 s later.
