# The payments of a policy that reads their destination timed out

**Found by** an independent test of the update from 0.3.0 (case `paying_policy_times_out`).

**Symptom.** A policy paid a purse, and its `approve` read that purse's balance. That worked in 0.3.0, and failed after `policy_timeout_us` in 0.4.0.

**Cause.** The read waited behind its caller's payment, which awaited the verdict.

**Fix.** The ledger cannot tell such a read from one that the policy has merely pipelined behind its payment, and that must see it. So a read of the policy waits in order for 3 s, or half
of `policy_timeout_us` if that is less, and then overtakes. Setting `set_policy_exempt` in the conversion would have skipped vetoes on which a policy may rely.

**Cost.** Such a payment takes 3 s, where 0.3.0 took milliseconds. `set_policy_exempt` avoids that, and is still needed if `approve` awaits a debit behind the policy's own payment.

**Tests.** `read_of_the_policy_overtakes_its_own_payment_whose_verdict_does_not_come`, `policy_can_read_the_destinations_of_a_cycle_of_its_own_payments`.
