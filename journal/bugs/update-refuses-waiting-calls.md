# The conversion refused the transfers that waited for their policy

**Found by** an independent test of the update (`update_refuses_waiting_calls`).

**How it showed.** With 28,000 transfers waiting for a verdict when 0.3.0 stopped, all got `Overloaded` after the update.

**Cause.** Each call asks the policy again, and that request had to be admitted while the old ones still filled the flow.

**Fix.** A converted call is not admitted a second time, neither to the policy's flow nor by `max_open_offers`.

**Test.** `calls_that_wait_for_a_verdict_are_not_admitted_again`.
