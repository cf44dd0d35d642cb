# A shard waits although two intact replicas run

**Open.** Found by reading [Resuming without a replica](../resuming.md), and reproduced in the replication tests.

**A pause before a demotion.** One voter is down, and another pauses for over 2 s before the first is demoted. The pause counts as a restart, whose
rejoin awaits every voter. The shard waits for the first voter or for `resume-without`. Test:
`known_issue_two_voters_serve_after_a_pause_that_precedes_the_demotion_of_the_third`.

**Two voters.** After a demotion, one of the two voters stops, and the third replica returns. It is a learner, and its promotion needs both voters, so
`resume-without` does not help either. Test: `known_issue_one_of_two_voters_resumes_with_the_returned_third_replica`.
`group_of_two_voters_resumes_only_with_both` asserts today's rule, and would change with a fix.

Both waits protect against a rolled-back disk or a resumed snapshot. No safe rule without them is known.
