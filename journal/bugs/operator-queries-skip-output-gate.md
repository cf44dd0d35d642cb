# An operator's query of a kernel revealed uncommitted state

**Found** by reading the code.

**Symptom.** A leader without a quorum answered a query of a channel's position. `kenvat cluster reopen-channels` takes such
positions as durable, and makes the peer skip to them.

**Cause.** The worker sent the answers about channels, payouts and a shard's time at once. All other output of a kernel waits
for a commit.

**Fix.** Each such answer waits for the commit of the open batch, and becomes a refusal if the leadership ends first.

**Test.** `leader_answers_a_query_of_its_kernel_only_after_a_commit`.

**Cost.** Each query takes one commit.
