# An offer's timeout started again when it opened

**Found** by an independent test (case `postponed_offer_outlives_timeout`).

**Symptom.** An offer that had waited for its destination's shard could settle up to twice as late as its `timeout_us`.

**Cause.** The escrow dropped the time of arrival when it resumed the offer.

**Fix.** The wait counts towards the timeout. An offer whose timeout has ended meanwhile is refunded as `expired`, and its agent never sees it.

**Test.** `postponed_offer_keeps_the_timeout_from_its_arrival`.
