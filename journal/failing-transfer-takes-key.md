# A failing transfer to another partition takes the key of the next call (open)

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** A caller pipelines a keyed transfer to a closed or revoked purse of another partition, and a valid one with the same key. The second fails with `Conflict`,
or with the first one's `Retired`. An ordinary ledger runs it. No units move, and a later repeat succeeds.

**Cause.** Only the destination's partition can refuse the first call, so its key has a record meanwhile. A call whose key has a record waits in no queue.

**Designs that were worked through.** None was built. If every call waited for such a record's result, each retry during an outage would block its caller's later calls
of that purse. Making only calls with other arguments wait avoids that. It needs the exact destination in the record, since a fingerprint ignores revocations, and under
a policy a way to tell a wait for the destination from one for the verdict.

**Tests.** `known_issue_failing_transfer_to_another_partition_takes_the_key_of_the_next_call` is expected to fail.
`transfer_to_a_closed_purse_leaves_the_key_to_the_next_call` shows an ordinary ledger's answers.
