# A leader whose disk stalled at the start of an era left its shard without a leader

**Found by** an independent test of the operator's commands.

**Symptom.** A leader's sync stalled just before `reopen-channels --yes`. Its shard had no leader for the whole stall, although both followers were healthy.

**Cause.** The leader had resigned into the era's term, so it could not hand over, and its vote requests waited for its sync. Its worker was
reachable, so the followers did not campaign. The adoption of any other later term had the same defect.

**Fix.** If the disk counts as stalled before the adopted term is durable, the former leader asks a follower with the whole log to succeed it in
the previous term. That one completes the start of the era.

**Test.** `followers_start_the_era_of_a_leader_whose_disk_stalls` failed before.

**What remains.** A voter with a stalled disk is not demoted, so the era waits for its whole timeout. An independent test measured a pause of 10.3 s with a
stalled follower. `known_issue_stalled_follower_stops_no_commits_at_the_start_of_an_era` is expected to fail.

**Tried, and undone.** Demoting that voter after 5 s shortened the command from 11 to 6 s. But its groups then had two voters, and in an independent test a crash of
one of those left them unavailable until that node returned, although the stall had ended. Without the demotion they recovered in 3 s.

**A shutdown.** A leader hands over nothing during the start of an era, but exits once that ends or no successor has a quorum.
`leader_that_shuts_down_during_the_start_of_an_era_does_not_time_out` passed without a change.

**Closed** with the [salvage](../salvage.md). No leader starts an era any more.
