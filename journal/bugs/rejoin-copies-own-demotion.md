# A rejoin took the only copy of its own demotion

**Found by** reading the code, and reproduced in the replication tests.

**How it showed.** While four voters became three, the outgoing replica restarted and copied its uncommitted demotion from the leader,
which then failed. Three of four replicas were running, and the shard waited for the leader.

**Cause.** With that entry the replica may not campaign, and its longer log makes it refuse the others, which still need its vote. Appends
withhold the entry for this reason, but the rejoin's copy did not.

**Fix.** A replica that takes part in Raft reports its log only up to the recipient's unapplied demotion. The recipient has acknowledged
nothing after that as a voter, and the earlier membership makes it wait for the same electors.

**Tests.** `rejoin_does_not_take_the_only_copy_of_its_own_demotion` failed before. In the model, every such report may now be shortened
or not.

**Cost.** None. A reporter that is itself rejoining still gives its whole log, because the choice of a survivor after two lost nodes
needs all replicas to see the same logs.
