# A shard with an old cluster map omitted an account's vats on added shards

**Found** by reading the code.

**Symptom.** Under a leader that was cut off from the control group, `list_vats` and `get_usage` succeeded without the
account's vats on added shards, and `recover_control` and `recover_mint` denied that they existed.

**Cause.** The built-in objects took the number of shards from their worker's map alone.

**Fix.** A shard stores the highest count that any of its leaders has had, or that a message to a built-in object has proved
by its sender or its references. A listing carries the home's count to each shard. A home therefore knows every shard on
which it has created a vat. A bare id of a shard of which it has no evidence is still refused, because a message to a shard
that does not exist would wait for ever.

**Test.** `new_leader_with_an_old_map_lists_and_accepts_the_vats_of_an_added_shard`,
`home_that_never_had_the_new_map_lists_its_ledger_on_an_added_shard`.

**Cost.** Those calls now wait until the worker has a route to the added shard. One new key, and one new request between
kernels.

**What remains.** `known_issue_shard_without_evidence_of_an_added_shard_does_not_refuse_its_id`. A fix is possible, but was not built: such a call would have to wait until the control group has confirmed
the number of shards, as a token does, and the calls behind it would have to keep their order.
Refusing with another status while the control group is silent is no substitute: `Overloaded` is the only one that means "repeat it", and none of its causes is true.
