# Pipelined TypeScript calls barely progressed on a slow uplink

**Found by:** an independent test of the clients. Version 0.2.0 has the bug too.

**Symptom:** Of 40 pipelined calls of 50 KB over 1 Mbit/s, 2 were answered after 330 s.

**Cause:** A timeout halved the batches, but not the window of 8 MiB. The backlog was sent again as up to 32 parallel
requests, which starved each other.

**Fix:** When a slow request fails, the window starts again from 4 KiB. It grows by half of each batch that succeeds within
1.5 s, and by a sixteenth of a slower one. Those 40 calls take 25 s, of which the link needs 16.

**Test:** "pipelined calls pass a link on which parallel uploads starve each other".

**Cost:** After a timeout on a fast link, a busy session needs about 20 round trips to regain its whole window.
