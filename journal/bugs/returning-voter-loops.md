# A returning replica that could not vote changed the membership at every commit

**Found by** an independent test with faults (case `returning_voter_loops`). No release has it: it came with [the return of outgoing voters](restart-during-move-drops-voter.md).

**Symptom.** An outgoing replica that shared a zone with a remaining voter restarted during a long copy. The idle cluster then made about 1,000 membership changes a second until the copy ended.

**Cause.** `plan_return` made the replica transitional without asking whether it could be promoted. Once it was in sync, `plan_change` refused to give its zone a quorum and ended the transition, and `plan_return` began the next.

**Fix.** `plan_return` asks the same planner, assuming that the replica is in sync. It also returns no replica while a learner can be promoted, since `plan_change` would undo that step too.
With a target of two replicas, two outgoing ones replaced each other in a similar loop, so an outgoing replica is now promoted only if the target has more than two.

**Test.** `membership_is_stable_after_the_restart_of_an_outgoing_replica_that_cannot_vote`.

**Cost.** Such a group keeps two voters until the copy ends, as in 0.4.0.
