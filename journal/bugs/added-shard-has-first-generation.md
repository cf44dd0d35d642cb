# Payments and keyed calls from an added shard counted as older than every reset of the time

**Found by** an independent test of the fixes of keys and revocations (`reset_time_undoes_revocation_for_fees`, `reset_time_refuses_fresh_keys`). No release had it.

**How it showed.** After `reset-time` and `add-shards`, the new shard's fees ignored every revocation, and its new keyed calls got `Overloaded` after each change of leader.

**Cause.** Times of different shards were ordered by their generation first, and an added shard starts with generation 0.

**Fix.** Generation 0 proves no order. A payment with it is compared by its time alone, a call with it is fresh if its time is, and a horizon with it also
refuses the calls of later generations that have an earlier time, which could have paid twice.

**What remains.** A purse on such a shard cannot tell whether its own revocation's time was right. A fee or an offer that was in flight from an older shard is therefore
diverted, as in 0.4.0, until the next `reset-time` gives all shards one generation. The fix is that an added shard copies the generation together with the quotas.

**Tests.** `revocation_diverts_only_later_fees_of_a_shard_that_was_added_after_a_reset`, `new_keys_work_from_a_shard_that_was_added_after_a_reset`,
`repeat_that_waits_through_the_first_reset_of_an_added_shard_is_refused`, and `known_issue_revocation_on_a_shard_that_was_added_after_a_reset_diverts_no_earlier_fee`.
