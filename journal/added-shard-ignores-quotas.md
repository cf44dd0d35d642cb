# An account's quotas did not apply on added shards

**Found** by an independent test of the operator's tools.

**Symptom.** With `max_purses` and `max_open_offers` of 5, an account got 101 purses and 100 offers in another account's
ledger on a shard that was added later.

**Cause.** A home sent its overrides only at a change, a query or a spawn. A call of a ledger passes through none of those.

**Fix.** Each shard records how many shards have been sent the overrides of its homes, and sends them in bounded steps when
it learns of more. A change reaches all recorded shards, even from a leader with an older cluster map. While the home's shard
is unavailable or has not learned of a new shard, that shard still applies the defaults.

**Test.** `quotas_apply_on_a_shard_that_is_added_later`,
`home_with_an_old_cluster_map_sends_a_changed_quota_to_the_added_shard`,
`first_leader_after_an_update_sends_the_quotas_to_every_shard`.

**Cost.** One message per account with overrides and added shard, and once per shard after the update. One new key.

**What remains.** `known_issue_quotas_apply_on_an_added_shard_before_the_home_has_learned_of_it` shows the interval before
the overrides arrive. Closing it means holding each account's first call on a new shard until its home has answered,
including the payouts and refunds that nothing may block. That was not built.
