# An account's quotas did not apply on added shards

**Found** by an independent test of the operator's tools.

**Symptom.** With `max_purses` and `max_open_offers` of 5, an account got 101 purses and 100 offers in another account's
ledger on a shard that was added later.

**Cause.** A home sent its overrides only at a change, a query or a spawn. A call of a ledger passes through none of those.

**Fix.** Each shard records how many shards have been sent the overrides of its homes, and sends them in bounded steps when
it learns of more. A change reaches all recorded shards, even from a leader with an older cluster map.

**Test.** `quotas_apply_on_a_shard_that_is_added_later`,
`home_with_an_old_cluster_map_sends_a_changed_quota_to_the_added_shard`,
`first_leader_after_an_update_sends_the_quotas_to_every_shard`.

**Cost.** One message per account with overrides and added shard, and once per shard after the update. One new key.

## Before the home has learned of the shard

**Symptom.** Until then, and while the home's shard was unavailable, the added shard still applied the defaults. Holding each account's first
call until its home has answered would have blocked payouts.

**Fix.** Every shard has every account's overrides, and nothing on an added shard can be called until another shard has created it. So that
creator first sends its own copy, in pages of 256 accounts. While further pages are fetched, no vat starts there and no new account is confirmed.
Each answer to `set_quotas` tells the home how many shards its sender knows, so a change also reaches every shard that has got such a copy.

**Tests.** `quotas_apply_on_an_added_shard_before_the_home_has_learned_of_it`,
`change_of_a_quota_reaches_an_added_shard_that_only_other_shards_know`,
`added_shard_confirms_no_vat_or_account_before_it_has_copied_many_quotas`.

**Cost.** If any account has overrides, each leader sends one page to each shard on which it creates something. With more than 256 such accounts,
a shard's first spawn waits for one round trip per page. `get_usage` and `set_quotas` wait for a shard that any other shard knows.
