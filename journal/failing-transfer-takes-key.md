# A failing transfer to another partition took the key of the next call

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** A caller pipelined a keyed transfer to a closed or revoked purse of another partition, and a valid one with the same key. The second failed with `Conflict`,
or with the first one's `Retired`. An ordinary ledger runs it. No units moved, and a later repeat succeeded. `issue` and `redeem` did the same.

**Cause.** Only the other partition can refuse the first call, so its key has a record meanwhile. A call whose key had a record waited in no queue.

**Fix.** Until such an operation has ended, its partition keeps its *signature*: a hash of the method and the arguments that includes the epoch of the purse's reference. A call
with that signature would be refused alike, so it joins the operation as before, and a retry during an outage blocks nothing. Any other call with the key waits
in the queue, as do those behind it. It is then served as if it had just arrived, so it runs only if the record is gone, and nothing is paid twice. A reset of the partitions ends the wait.

**Tests.** `call_that_names_a_closed_or_revoked_purse_leaves_the_key_to_the_next_call`, `only_a_call_with_other_arguments_waits_for_the_check_of_an_unavailable_partition`,
`call_that_waits_for_a_key_survives_an_upgrade`, `reset_ends_the_wait_for_a_keyed_transfer_that_is_not_answered`.
`repeat_of_a_failing_redemption_follows_its_callers_freeze` and `repeat_behind_a_freeze_blocks_no_call_for_a_whole_outage` cover a case that a random comparison with an ordinary ledger
then found: an exact repeat overtook its caller's `set_frozen`. It now waits for that, which has a timeout.

**Cost.** A `Conflict` with such an operation comes only at its end, which an outage or a policy can delay, and its caller's later calls of those purses wait too. A keyed call that names
another partition's purse takes one more hash. An exported key and call each have one more optional field.
