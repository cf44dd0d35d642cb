# A sender that restarted before its first delivery skipped settlements

**Found by:** an independent test of the clients (case `tail_start_is_not_saved`).

**Symptom:** A webhook's receiver refused the first batch, the sender restarted, and `--tail` chose a later start.

**Cause:** The first cursor was saved only after the first delivery.

**Fix:** The command saves the reader's start before it delivers anything.

**Test:** `test_start_is_saved_before_the_first_delivery`.
