# A keyed call that had waited out an outage paid again

**Found by** independent tests of the ledger (cases `repeat_outlasts_key` and `first_call_outlasts_key`).

**Symptom.** With a retention of 1 minute and an outage of 80 s, a keyed transfer paid twice. Either its repeat waited for the purse's shard, or its first call
waited in the caller's stopped shard while another session made the repeat.

**Cause.** `StepRequest::Submit` carried no age, and the key had expired when it arrived. The same held for a call in the service's inbox or among a shard's undelivered
messages, and for the credit of a `redeem`.

**Fix.** Each keyed call carries its time, and the key's shard compares it with the latest expiry of the account's keys: see [the design](../key-expiry.md). A new leader
also forgets no key for 8 s, so a repeat that has waited for it gets the first outcome. The first part takes effect with format version 5.

A call also waits in its client while its session's shard is down. All three clients and the gateway therefore send its age with each repeat, from 1 s on.

An age omits the time for which the request then lies in a socket or a proxy. The clients therefore learn the cluster's time, the Rust client by a request in each second of use and the others from
a header of each answer, and send the time at which the call was made. That needs no correct clock of theirs. A time that is over 2 s ahead counts as arbitrarily old, and one that is too early, as after a
suspended laptop or a step of the clocks, gets calls refused until the next answer, if keys of their account have expired. For a request without a time, the gateway adds what it knows: the wait since its headers, and for 3 s after its process was paused, that whole pause.

**Cost.** A client's call of one of the six methods that take a key has 7 more bytes. A gateway wakes every 2 s, and each answer has one more header.

**Open, with no possible fix.** A request without a time that waits in a proxy, or without an age in its client, as in those of 0.4.0, has the same bytes and arrives at the same moment as a
new call that reuses the key after its retention, or uses a new key. Those must run. Dating such a call by its session's previous request was considered: that refuses the first keyed call after each idle
period of 6 s in every account whose keys expire continuously. The test is `known_issue_undated_repeat_that_has_waited_in_a_proxy_beyond_the_retention_has_no_effect`.

**Tests.** `repeat_that_has_waited_in_a_socket_beyond_the_retention_has_no_effect`, `requests_after_a_pause_are_dated_at_its_start`, `keyed_call_has_the_time_of_the_cluster`, `repeat_that_has_waited_in_its_client_beyond_the_retention_has_no_effect`, `resend_adds_the_wait_to_the_age_of_a_call`, and two for the headers in each HTTP client. `calls_within_the_retention_take_effect_once_after_any_wait` runs all five methods under outages, failovers and steps of the clocks. Also
`repeat_that_has_waited_for_a_new_leader_gets_the_first_outcome`, `call_is_refused_only_after_a_long_wait_during_which_a_key_has_expired` and
`new_keys_work_while_their_shard_is_ahead_and_after_its_reset`.
