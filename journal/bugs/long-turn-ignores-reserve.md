# A long turn that used a reserve of `max_pending_calls` was discarded

**Found** by reading the code, and reproduced in a test. The [second check of quotas](long-turns-exceed-quotas.md) caused it, so no release has it.

**Symptom.** A long turn that relayed a one-way call, or sent an urgent one, beyond the quota was discarded and repeated for as long as the
account's other vats added calls.

**Cause.** The second check compared with the plain quota. The syscall also grants the [relay's reserve](relay-deadlocks-at-quota.md), and twice the limit to urgent calls.

**Fix.** The syscall records the margin by which it has admitted the turn's calls. The turn is discarded only if other vats have taken more than that.

**Test.** `long_turn_within_a_reserve_of_pending_calls_finishes_while_other_vats_call`.
