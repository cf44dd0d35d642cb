# An exception of a signal's handler stopped all Python clients

**Found by:** an independent test of the clients (cases `interrupted_call_stops_client`, `python_conversion_error_stalls_session`).

**Symptom:** After some interruptions no session answered.

**Cause:** A flag said that the loop had been woken before it was. The exception could also leave the lock of a future held. An unexpected error of a result's conversion left its call unanswered too.

**Fix:** An interrupted caller still wakes the loop, every command enqueues a callback, and a wait takes no lock that the client's thread needs. Any error of a conversion answers its call.

**Test:** `test_session_answers_after_an_exception_at_any_step_of_a_blocking_call`, `test_any_error_of_a_conversion_answers_its_call`.
