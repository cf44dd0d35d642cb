# Another waiting call reordered a policy's debits of one purse

**Found by** an independent test of the core.

**Symptom.** A policy paid into a purse, redeemed more than its old balance, paid again and redeemed a covered amount. If another caller's
read of that purse was waiting, the second redemption ran first, and the first one failed for lack of funds. No units were lost.

**Cause.** The queue looked for the earlier debit only in the oldest entry of the purse's detached calls, which all senders share. The
policy's own waiting `transfer` from the treasury hid its `issue` in the same way.

**Fix.** The queue indexes the policy's detached debits and its issues by source, and wakes the oldest of each when a call leaves the lane.

**Tests.** `waiting_read_of_another_caller_does_not_reorder_the_debits_of_the_policy`,
`waiting_transfer_of_the_policy_does_not_reorder_its_issues`. `covered_debit_of_the_policy_waits_only_until_its_earlier_debit_ends` and
`finished_debits_of_the_policy_do_not_delay_its_covered_ones` guard against deadlocks.

**Cost.** Two indexes in the heap, which an import rebuilds. No format changes.
