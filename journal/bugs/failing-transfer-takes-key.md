# A failing transfer to another partition takes the key of the next call

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** A caller pipelines a keyed transfer to a closed or revoked purse of another partition, and a valid one with the same key. The second fails with `Conflict`,
or with the first one's `Retired`. An ordinary ledger runs it. No units move, and a later repeat succeeds. `issue` and `redeem` do the same.
An exact repeat that follows its caller's `set_frozen` also gets `Retired`, where an ordinary ledger reports the freeze.

**Cause.** Only the destination's partition can refuse the first call, so its key has a record meanwhile. A call whose key has a record waits in no queue.

**What was built.** Until such an operation had ended, its partition kept a hash of the method and the arguments, including the epoch of the purse's reference. A call with that
hash joined the operation, so a retry during an outage blocked nothing. Any other call with the key waited in the queue (3793c63c). A second change kept an exact repeat
behind its caller's waiting freeze (dd140db7), which helped only `redeem`.

**Why it was undone.** The wait began when the operation was submitted, so under a policy it included the wait for the verdict. An independent test on real nodes found two regressions,
both worse than the bug:

- A policy that reads each destination and also pays deadlocked if one of its payments reused a key. Its read followed its later payment, which followed the conflicting
  call, which waited for a payment behind the one under approval. That valid payment failed after `policy_timeout_us`, and its key stored the error.
- Behind a conflicting key, a slow policy delayed `cancel_offer` and `set_frozen` by 3 s, and `list_holds` and `get_deposit_facet` by the whole timeout.

**What a fix needs.** A call may wait for the other partition's check, but never for a verdict. That design has not been built.

**Tests.** `known_issue_failing_transfer_to_another_partition_takes_the_key_of_the_next_call` and `known_issue_repeat_of_a_failing_transfer_ignores_its_callers_freeze` are expected to fail.
`transfer_to_a_closed_purse_leaves_the_key_to_the_next_call` and `repeat_of_a_failing_transfer_follows_its_callers_freeze` show an ordinary ledger's answers.
`conflicting_key_among_the_payments_of_the_policy_does_not_block_its_read` failed with the undone change.

**Closed** by the [native ledger](../native-ledger.md), which only reserves the key of a transfer in flight.
