# A keyed call that had waited out an outage paid again

**Found by** independent tests of the ledger (cases `repeat_outlasts_key` and `first_call_outlasts_key`).

**Symptom.** With a retention of 1 minute and an outage of 80 s, a keyed transfer paid twice. Either its repeat waited for the purse's shard, or its first call
waited in the caller's stopped shard while another session made the repeat.

**Cause.** `StepRequest::Submit` carried no age, and the key had expired when it arrived. The same held for a call in the service's inbox or among a shard's undelivered
messages, and for the credit of a `redeem`.

**Fix.** Each keyed call carries its time, and the key's shard compares it with the latest expiry of the account's keys: see [the design](../key-expiry.md). A new leader
also forgets no key for 8 s, so a repeat that has waited for it gets the first outcome. The first part takes effect with format version 5.

A call also waits in its client while its session's shard is down. All three clients and the gateway therefore send its age with each repeat, from 1 s on.

**Open.** An age cannot include the time for which the request then lies in a socket, as of a paused node, or in a proxy. If that and an outage of the session's shard both last
until the key has expired, the stale copy can arrive before the client's next one, and pay. An absolute time would need clients that know the cluster's. The test is
`known_issue_repeat_that_has_waited_in_a_socket_beyond_the_retention_has_no_effect`.

**Tests.** `repeat_that_has_waited_in_its_client_beyond_the_retention_has_no_effect`, `resend_adds_the_wait_to_the_age_of_a_call`, and one for the age in each HTTP client. `calls_within_the_retention_take_effect_once_after_any_wait` runs all five methods under outages, failovers and steps of the clocks. Also
`repeat_that_has_waited_for_a_new_leader_gets_the_first_outcome`, `call_is_refused_only_after_a_long_wait_during_which_a_key_has_expired` and
`new_keys_work_while_their_shard_is_ahead_and_after_its_reset`.
