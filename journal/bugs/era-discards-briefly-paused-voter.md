# The start of an era discarded a voter that had paused briefly

**Found by** an independent test of [the fix that announces eras](directory-returns-before-first-election.md), which caused it.

**Symptom.** A node paused for 4.4 s during `reopen-channels`. One crash of another node then stopped their shards, and one lost disk made them
wait for `accept-data-loss`.

**Cause.** The leader did not wait for an unreachable voter. That replica lacked the announcement, was discarded, and counted as a lost disk.

**Fix.** The leader adopts the era's term once every voter has the announcement or is demoted, and changes the membership meanwhile.

**Test.** `voter_that_pauses_briefly_during_the_start_of_an_era_keeps_its_log` failed before. Two tests of a replica that is down throughout
the start of an era assumed that the start takes under 2 s. They now wait for it, with the same assertions.

**Cost.** If a voter has just failed, its shards serve nothing until its demotion, after 5 s. The interval in which
[a returning directory is not detected](rollback-starts-no-era.md) ends that much later. A voter that cannot be demoted, because only the leader cannot
reach it, is still discarded after 10 s.
