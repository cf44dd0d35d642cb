# `cluster reconcile --yes` did not end the alarm of a discarded payout

**Found** by an independent test (case `reconcile_leaves_payout_alarm`).

**Symptom.** `status` failed for ever, and named that command as the fix.

**Cause.** It sent the acknowledgment to the ledger's home, where it could also end the alarm of payouts that it had not listed.

**Fix.** Each shard gets the number of payouts that it has reported.

**Test.** `reconcile_ends_the_alarm_of_payouts_that_another_shard_than_the_home_has_discarded`.
