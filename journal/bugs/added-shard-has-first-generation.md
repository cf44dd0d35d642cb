# Payments and keyed calls from an added shard counted as older than every reset of the time

**Found by** an independent test of the fixes of keys and revocations (`reset_time_undoes_revocation_for_fees`, `reset_time_refuses_fresh_keys`). No release had it.

**How it showed.** After `reset-time` and `add-shards`, the new shard's fees ignored every revocation, and its new keyed calls got `Overloaded` after each change of leader.

**Cause.** Times of different shards were ordered by their generation first, and an added shard starts with generation 0.

**Fix.** The key's shard maps each generation to its own resets, and knows from them which shards were added later. A payment and a revocation compare only their times, and a
revocation from before a reset diverts every payment that arrives afterwards.

**Tests.** `revocation_diverts_only_later_fees_of_a_shard_that_was_added_after_a_reset`, `new_keys_work_from_a_shard_that_was_added_after_a_reset`,
`repeat_that_waits_through_the_first_reset_of_an_added_shard_is_refused`, and `revocation_on_a_shard_that_was_added_after_a_reset_diverts_no_earlier_fee`.
