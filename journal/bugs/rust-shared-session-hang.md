# `wait_for_reply` hung after another process had submitted the command

**Found by:** an independent test of the clients.

**Symptom:** The survivor of two processes repeated a numbered command, and never got its reply.

**Cause:** The repeat of an admitted number did not make the session listen, so the event went only to the dead process.

**Fix:** Such a repeat makes the session listen.

**Test:** `repeat_of_a_command_that_a_crashed_process_submitted_gets_its_reply`.
