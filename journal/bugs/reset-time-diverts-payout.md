# After wrong clocks, a revocation diverted the payouts of open offers

**Found by** an independent test of the ledger. It was a regression of [an earlier fix](offer-to-revoked-destination.md).

**Symptom.** Offers were made while the clocks were an hour ahead. After `reset-time`, their destination was revoked, and their payouts
went to new purses. The same happened without a reset if only the offer's shards were ahead. Conversely, a reference that was revoked
while the clocks were ahead received new offers after the reset.

**Cause.** A payout compared the time of the offer with that of the revocation, although either could be wrong.

**Fix.** The escrow and the ledger also store their steady time. A payout carries the offer's age, and each of the two times is lowered to
the present time minus its age, if that is earlier. Ages alone would not do, because a restart of all nodes loses steady time. With correct
clocks the result is unchanged.

**Limit.** Without a round trip to the destination before each offer, no shard knows the order for certain. If the shards' times differ, an
offer can count as later than a revocation that followed it by less than both that difference and the delay of its payout, or while a
step of the clocks had reached only some shards. After wrong clocks, lost steady time adds to the error. While a shard catches up at half speed, a later offer can still reach the revoked purse, as in 0.2.0.

**Tests.** `reset_keeps_the_order_of_offers_and_revocations`, `offer_from_a_shard_that_is_ahead_is_paid_after_a_revocation`.
`known_issue_delayed_payout_from_a_shard_that_is_ahead_reaches_a_purse_that_was_revoked_later` shows the limit.

**Cost.** An offer's record and its payout each grow by a few bytes, and a revocation by 8.

**Closed** by the [native ledger](../native-ledger.md), which checks the destination before the offer opens, and compares no clocks.
