# A client waited for ever after its session had lost data

**Found by:** the history checker, after all three nodes were set back.

**Symptom:** Calls got no reply and no error.

**Cause:** The shard waited for a number that the client knew to be admitted, and had discarded.

**Fix:** Both clients compare a fresh position with the one that they knew before they asked. If it is lower, the
session ends, and its calls have an unknown outcome. A Rust call whose reply another process has confirmed, or whose
number that process has skipped, ends in the same way.

**Test:** `session_that_its_shard_has_rolled_back_ends`,
`call_whose_reply_another_process_has_confirmed_or_skipped_ends` and "a session that has lost admitted commands ends".
