# A resume directly after a drop lost receipts

**Found by** an independent test of [the fix for stalled dropped calls](rust-dropped-calls-stall.md), which had caused it. No release has it.

**Symptom.** A handler made 4,000 offers and dropped its `Session`. The same client resumed at once, and got about half of the receipts as events.

**Cause.** The replies to dropped calls were discarded beyond 256 KiB while any command was unadmitted, even one of the resumed session.

**Fix.** A resume ends the discarding of the replies to earlier calls.

**Test.** `resumed_session_keeps_the_replies_to_its_released_calls`.
