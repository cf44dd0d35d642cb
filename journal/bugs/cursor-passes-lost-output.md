# The cursor passed output that was lost

**Found by:** an independent test of the clients (cases `settlement_cursor_after_failed_sync`, `cursor_passes_unread_pipe`).

**Symptom:** After a failed sync, or the exit of a loader that had not read its pipe, the repeated export lacked settlements.

**Cause:** The last save synced again, which Linux lets succeed. A pipe counted as synced at once.

**Fix:** No cursor is saved after an error of the output. A save waits until a pipe or a socket is empty, and fails if its reader has left.

**Test:** `test_cursor_stays_after_a_failed_sync_although_the_next_one_succeeds`, `test_cursor_does_not_pass_what_the_reader_of_a_pipe_has_left`.

**Cost:** With `--cursor`, the command ends only once its pipe has been read.
