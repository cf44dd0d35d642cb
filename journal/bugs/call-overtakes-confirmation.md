# A fast caller's handled replies filled its session

**Found by** an intermittent `queue_full` in `test_replies_behind_an_unhandled_event_do_not_fill_the_session`. It failed when the host was fast.

**Cause.** Behind an unhandled event, the Python and TypeScript clients confirmed handled replies every 100 ms, and the Rust client every 256 KiB. A caller
that awaited each reply could make its next calls first, and the shard refused them once the handled replies exceeded the reserve. The first guess, a stale
stop of flow control, was wrong: the session's own admission refuses these calls.

**Fix.** No timer or quota decides any more. Every HTTP batch with commands carries the handled replies, including those of a request that it may overtake.
The node sends the commands right behind that confirmation instead of waiting for its commit. The Rust client confirms from 16 KiB, which is half of what a
session may hold whatever its quota is.

**Test.** `test_call_never_overtakes_the_confirmation_of_a_handled_reply`, which failed for all three clients.

**Limit.** For 10 s after a batch with `confirm_replies` has failed in a way that a proxy's rule may explain, the TypeScript client confirms only by its timer.
