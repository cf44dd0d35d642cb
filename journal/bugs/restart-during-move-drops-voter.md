# A restart during a move left two voters until the copy ended

**Found by** an independent test with faults (case `restart_during_move_drops_voter`).

**Symptom.** A drained node was down for 2 s while its replacement copied for minutes. The next failure stopped the shards, although two replicas had all data.

**Cause.** A silent outgoing voter is demoted after 1 s, and is then no member, so nothing promoted it again.

**Options.** The ordinary timeout of 5 s for a voter that was running when its move began passed the test with an outage of 3 s, but not the case on a loaded host, and no longer outage. A list of outgoing
learners in the membership would change the format of every report.

**Fix.** A leader with two voters makes a running former voter the transitional replica, and promotes it once it has caught up. That is safe only while no leader can have reported the move as complete, since the replica
would then be erased. The leader's map may be too old to tell. So each membership entry lists the former electors since the last one that had reached its target.

**Test.** `outgoing_voter_votes_again_after_a_restart_during_a_long_copy`. The model does not have the first of the two steps.

**A restarted leader.** At first each process kept that list in memory, so a leader that had restarted since the demotion lacked it. In the replica's metadata, a snapshot or an earlier release could
leave it stale, which is unsafe. It follows the membership in the same value, where 0.4.0 ignores it, and erases it with its own next change.
Test: `outgoing_voter_votes_again_although_its_leader_has_restarted_too`.
