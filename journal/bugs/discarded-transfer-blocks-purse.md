# A purse whose transfer 0.2.0 had discarded stayed blocked after the upgrade

**Found by** an independent test of the update from 0.2.0.

**Symptom.** After [a transfer to a partition that had not started](transfer-before-partition-starts.md), the update and
`kenvat ledger upgrade`, the source purse's `get_balance` and the calls behind it still got no reply.

**Cause.** The upgrade imported the purse's count of transfers in flight, and no message would ever decrement it.

**Fix.** Once all partitions have the new code, one with transfers in flight sends `check_transfers` to the others. Messages keep
their sender's order, so an earlier transfer that is unanswered when all have confirmed is lost, and is no longer counted.
Clearing the counts at the import would instead have exposed balances that a returning transfer can still change. The units
are not restored, because the count does not include an amount, so the audit keeps reporting them.

**Tests.** `upgrade_unblocks_a_purse_whose_transfer_was_never_answered`,
`upgrade_keeps_waiting_for_the_transfers_that_can_still_return`.

**Cost.** Two new messages between partitions, which follow only an upgrade or a reset. The exported state is unchanged.
