# A node that was down before its move began never voted again

**Found by** an independent test with faults (case `early_demoted_voter_never_returns`).

**Symptom.** A node failed, was drained, and returned intact during the long copy. The next failure stopped the shards, although two replicas had all data.

**Cause.** [The return of outgoing voters](restart-during-move-drops-voter.md) recorded only the electors that were already outside the target. A voter that was demoted as silent is a learner by the time its move begins.

**Fix.** A replica records every elector. The condition for safety is unchanged: the record is cleared by a membership that has reached its target, and only such a membership lets the control group erase a replica.
A leader still returns only replicas that its placement lists as outgoing.

**Test.** `voter_that_was_demoted_before_its_move_votes_again_during_a_long_copy`.
