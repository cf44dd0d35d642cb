# A move to a replica with a slow disk changed the membership without end

**Found by** seed 121 of `elections_and_moves_end_after_random_faults_although_workers_stay_slow_or_distant`.

**How it showed.** With syncs of 1.3 s on the leader and 2.5 s on the new replica, that replica had every entry, but was not promoted within 5 minutes.

**Cause.** A follower was in sync only for 1 s after each response. The leader made it transitional just after one. That entry took over 1 s to commit, so the leader
then found it lagging, undid the step, and began again at its next response.

**Fix.** The second is counted from when the response was due, by the follower's last delay. A steadily slow follower is thus steadily in sync, which a hand-over needs too.

**Test.** `move_ends_although_commits_outlast_the_time_for_which_a_slow_learner_counts_as_in_sync` failed before, with 15 changes.

**Not this bug.** In seed 541 the load exceeds the new replica's disk, which [never catches up](snapshot-outrun-by-log.md). Seed 871 fails too: such a disk's
leader hands over once, after 276 s, when its backlog has delayed a write for 10 s. The test's 20 seeds include neither.
