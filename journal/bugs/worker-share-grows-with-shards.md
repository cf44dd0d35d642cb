# An account gains share of a worker by using more of its shards

**Found by** an independent test of the limits. Open; version 0.2.0 has it too.

**Symptom.** Eight accounts ran timer loops on one worker with four shards. Seven shared one shard and got 33 million fuel per second each. The eighth spread its
contracts over the shards and got 844 million. With all contracts on one shard, each account got 120 million.

**Cause.** Each shard has its own scheduler, and the worker gives every shard that it leads a slice in turn. Only the [cost limiter](../cost-limiter.md) applies to the whole thread, and
its pool is unlimited while all accounts there are heavy.

**Why it is open.** Equal shares need one count of each account's fuel for the whole worker, which must also size the shards' slices. That changes the scheduling
of every workload, and was not attempted.

**Test.** `known_issue_more_shards_gain_no_share` gives four shards with one runtime a slice in turn, as a worker does.
