# `flush` did not wait for numbered commands

**Found by:** an independent test of the clients (case `rust_flush_skips_numbered_calls`).

**Symptom:** It succeeded at once, the process exited, and none of ten transfers ran.

**Cause:** `flush`, `detach` and the delivery after a drop counted only the numbers that the client had assigned.

**Fix:** They count every submitted command. A dropped session abandons those behind a number that it never submitted.

**Test:** `flush_covers_numbered_commands`, `released_session_delivers_its_numbered_commands_up_to_a_gap`.
