# `status` did not explain the wait for one of two voters

**Found by** an independent test of the core. 0.2.0 has it too.

**Symptom.** After one replica's demotion, a second node died. Its shards waited, as documented, but `status` said that the replicas had not elected a leader,
advised a check of the network, and did not mention `declare-lost`.

**Cause.** The diagnosis counted the unreachable members of the placement, and ignored which of them vote.

**Fix.** If a shard has no leader, and its longest reachable log has two voters, `status` names the unreachable one and both remedies.

**Test.** `names_the_unreachable_one_of_two_voters` failed before.
