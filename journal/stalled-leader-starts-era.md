# A leader whose disk stalled at the start of an era left its shard without a leader

**Found by** an independent test of the operator's commands.

**Symptom.** A leader's sync stalled just before `reopen-channels --yes`. Its shard had no leader for the whole stall, although both followers were healthy.

**Cause.** The leader had resigned into the era's term, so it could not hand over, and its vote requests waited for its sync. Its worker was
reachable, so the followers did not campaign. The adoption of any other later term had the same defect.

**Fix.** If the disk counts as stalled before the adopted term is durable, the former leader asks a follower with the whole log to succeed it in
the previous term. That one completes the start of the era.

**Test.** `followers_start_the_era_of_a_leader_whose_disk_stalls` failed before.

**A stalled follower.** A voter with a stalled disk was never demoted, so the era waited for its whole timeout: an independent test measured a pause of 10.3 s. The
era then started while that voter might lack the announcement. During the start of an era, such a voter is now demoted like a failed one, once it has not answered
for 5 s. `stalled_follower_stops_no_commits_at_the_start_of_an_era` failed before.

**Cost.** The shard pauses until that demotion, as for [a voter that has just failed](era-discards-briefly-paused-voter.md), and has two voters until the stall ends. If one of those crashes meanwhile, the shard waits until it returns or is declared lost, as an independent test has shown.

**A shutdown.** A leader hands over nothing during the start of an era, but exits once that ends or no successor has a quorum.
`leader_that_shuts_down_during_the_start_of_an_era_does_not_time_out` passed without a change.
