# A repeat through a spending facet still waited after its caller's cancel had ended

**Found by** an independent test of the [fix for waiting repeats](repeat-waits-for-outage.md).

**Symptom.** During an outage, a caller pipelined `cancel_offer` and `wait_for_receipt` through a spending facet. Only the cancel was answered before the outage ended.

**Cause.** Nothing woke the repeat when the urgent call left the queue.

**Fix.** The end of an urgent call wakes its sender's oldest keyed call of a spending facet, and each wakes the next.

**Test.** `repeats_through_a_spending_facet_are_answered_once_their_callers_cancel_has_ended`. `key_outlasts_a_repeat_that_waits` relied on the bug,
and now keeps a repeat waiting with overlapping cancels.
