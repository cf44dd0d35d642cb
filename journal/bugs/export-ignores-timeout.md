# Exports ignored `--timeout-s` and Ctrl-C while their pipe was full

**Found by:** an independent test of the clients (case `journal_ignores_timeout_on_full_pipe`).

**Symptom:** `journal` and `statement` kept running, and by the code `cluster events` too.

**Cause:** They wrote on the only thread of their runtime.

**Fix:** They share `write_output`, which uses another thread.

**Test:** `test_journal_ends_at_its_timeout_although_its_pipe_is_full`.
