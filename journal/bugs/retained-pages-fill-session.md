# The pages of iterators filled a session that retains replies

**Found by:** an independent test of the clients (case `retained_pages_fill_session`).

**Symptom:** After 43 statements the session admitted no command.

**Cause:** The caller never learned the numbers that it had to confirm.

**Fix:** Both HTTP clients confirm the replies of their own steps, and the rejections that `retry_while_overloaded` repeats.

**Test:** `test_pages_of_a_list_are_not_retained`, `test_repeats_after_overload_confirm_the_rejections_and_report_the_last_number`.
