# A slow transfer never ended in the Rust client

**Found by:** an independent test of the clients. The same for uploads was found by reading the code.

**Symptom:** A reply of 900 KB at 2 Mbit/s never arrived: the client closed 72 connections in 60 s.

**Cause:** Only a complete frame counted as a sign of life, and a ping waits behind a large frame. Uploads had a fixed
allowance, and only from 256 KiB.

**Fix:** The client counts the bytes of an incomplete frame as input, and a node sends an empty frame every 100 ms while
one arrives slowly. Meanwhile the client neither probes those shards nor asks again for events that are on their way.
The timeout of a resume starts again while events arrive. The HTTP API likewise times the pauses of a body, not its
length.

**Test:** `large_calls_and_replies_cross_a_slow_link`, in which 600,000 bytes of payloads took 609,408 bytes on the
wire, and `only_a_pause_of_the_body_times_out`.

**Cost:** A node that fails in the middle of a slow frame is left after 1 s instead of 0.4 s.
