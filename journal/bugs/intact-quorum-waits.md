# A shard waits although two intact replicas run

**Open.** Found by reading [Resuming without a replica](../resuming.md), and reproduced in the replication tests.

**A pause before a demotion.** One voter is down, and another pauses for over 2 s before the first is demoted. The pause counts as a restart, whose
rejoin awaits every voter. The shard waits for the first voter or for `resume-without`. Test:
`known_issue_two_voters_serve_after_a_pause_that_precedes_the_demotion_of_the_third`.

**Two voters.** After a demotion, one of the two voters stops, and the third replica returns. It is a learner, and its promotion needs both voters, so
`resume-without` does not help either. Test: `known_issue_one_of_two_voters_resumes_with_the_returned_third_replica`.
`group_of_two_voters_resumes_only_with_both` asserts today's rule, and would change with a fix.

**Why the first stays.** Let C be unreachable for the leader A, and B fall silent for 3 s. In one history C is dead and B was paused. In the other, C is cut off from A, B elects C and commits with it, and B is then reset to a
snapshot of its memory. A and B have the same states in both, and A's commits in the second would replace confirmed ones. The model has this as `report_from_a_leader_is_not_enough` and
`reports_from_a_majority_are_not_enough`. The wait is thus the price of [fencing a snapshot](resumed-snapshot-diverges.md). A faster demotion only shortens the 5 s, and would change the membership at every restart.

**Why the second stays.** The survivor B has every entry, and could make the learner C its second voter. But the absent A keeps a membership without C as an elector. If B's disk is later rolled back while C is down, A and B are
exactly as after a restart of both, and lose all that B and C have committed. That is one disk's fault. `declare-lost` is safe only because A never returns. The rule that would close this, in which two voters always await
the learner, [was tried](superseded-voter-of-two.md).
