# A wallet's changes are reordered, or rejected after their first effect

**Found by** an independent test of accounts (cases `wallet_calls_reordered`, `rejected_replace_closes_wallet` and `name_quota_closes_wallet`), and by reading.

**Symptom.** Of two pipelined changes, the one with more purses wins. A replacement that is rejected during an outage leaves the old facets closed. While one
purse's shard is unavailable, `delete_wallet` stops neither the other purses nor the tokens. One account could store 3 GB of waiting changes.

**Cause.** Each change was an independent task, which closed the old facets one at a time before it changed the record, and repeated its checks after each.

**Fix.** The changes of a subject have a queue. Each checks everything and creates its facets, then changes the record, and then closes all old facets with requests that
nothing refuses. See [wallet-changes](../wallet-changes.md). Before `finalize-upgrade`, a change only skips its checks once it has closed a facet.

**Tests.** `pipelined_calls_of_one_subject_take_effect_in_their_order`, `replacement_is_not_refused_once_it_has_taken_effect`,
`deletion_stops_the_available_purses_at_once_and_is_answered_when_all_have_stopped` and `changes_that_wait_for_a_shard_are_bounded`.
