# A resume after a drop lost receipts

**Found by** two independent tests of [an attempt to fix stalled dropped calls](rust-dropped-calls-stall.md), which had caused it. No release has it.

**Symptom.** A handler made 4,000 offers and dropped its `Session`. The same client resumed at once, and got about half of the receipts as events. So did any
client if the offers had ended during an outage, and the `Session` was dropped with one unadmitted call.

**Cause.** The replies to dropped calls were discarded beyond 256 KiB while any command was unadmitted. Ending that at a resume was not enough: after an
outage, the saved events arrive before the resent call is admitted, and before the resume completes.

**Fix.** The discarding is undone. Every reply that arrives for a dropped session stays unconfirmed.

**Tests.** `resumed_session_keeps_the_replies_to_its_released_calls`, `replies_that_arrive_after_an_outage_stay_unconfirmed_for_a_released_session`.

**Cost.** Dropped calls wait again once their replies fill the session.
