# Regressions of the new call order

**Found by** an independent test of that change, before its release.

| Case | Symptom and cause | Fix | Test |
|---|---|---|---|
| `guard_ignores_covered_debit` | Two transfers of 10 from a balance of 10 succeeded. A payout compared the guarded one with the balance, without the covered one before it. | Both count in one total, which items have too. | `guarded_debits_count_the_covered_ones_before_them` |
| `guard_limit_stops_offers` | Behind 257 transfers that awaited verdicts, no offer opened, since further steps confirmed no guard. | A covered debit is not among the guarded steps, and any other beyond the limit fails with `Overloaded`. | The same |
| `update_defers_offers_behind_verdict` | Before the finalization, any verdict deferred all later offers without a limit. | Format version 4 keeps the rule of 0.4.0. | `only_calls_of_its_destination_defer_an_offer_before_the_finalization` |
| `cancel_waits_for_whole_verdict` | Each verdict counted as progress, and renewed a cancel's 3 s. | Behind a verdict they count from its arrival. | `cancel_overtakes_verdicts_that_keep_arriving` |
| `policy_auditor_read_times_out` | The policy's read of the auditor waited 3 s at its entry, beyond a short `policy_timeout_us`. | It is parked at the home, where the rule for a policy's reads applies. | `auditor_read_of_the_policy_overtakes_its_own_payment_before_the_verdict_times_out` |
| `going_back_fails_facet_close` | Release 0.4.0 ran a waiting `close` again, and failed it. | It waits only from format version 5 on. | `close_of_a_facet_does_not_wait_before_the_finalization` |
