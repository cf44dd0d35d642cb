# A directory that returned before an era's first election was kept

**Found by** an independent test of [the fix for a crash at the start of an era](crash-during-era-start.md).

**Symptom.** After `accept-data-loss --yes`, a stalled sync delayed the first election. A directory with the lost turns returned
meanwhile, and its node then paused for 2 s. In 4 of 5 runs that replica never caught up. Once, after a rolling restart and a change of
leader, a counter that had been confirmed at 1001 read the lost value 51.

**Cause.** An era began with a term, and reached the logs only after an election. Until then nothing distinguished a lost log from the
survivor's, and a replica got the term, and with it a vote, from any peer.

**Fix.** An era begins in the log, and its terms follow. A term of an era therefore proves that the era's initial log is durable, and every log
that lacks the era is discarded, whenever it meets such a term.

- After `accept-data-loss`, the waiting replicas store the acceptance, which names the survivor. The survivor then appends the era's first entry.
- A leader commits an announcement in its old term before it adopts the new one. This replaces the stored term of the last vote.
- A rejoin counts a log of an earlier era as a lost disk, and copies neither entries nor a snapshot from it.

**What failed.**

- With an acceptance that a returning directory could cancel, 2 of 600 seeds lost values. The survivor had been demoted in the lost period, so
  the directory and one empty replica committed without it. A replica that knows an acceptance now waits for the survivor.
- A rollback reuses log positions, so a returning directory contradicted the checksum of the leader's last entry, and the leader discarded itself
  as a resumed snapshot. A log of an earlier era no longer counts for that check.
- Random faults alone missed the original bug in 100 seeds. The tests now also stop the other replicas until the directory has rejoined.

**Tests.** In `eras.rs` of the replication tests, a directory returns at each step of an acceptance, and at random times among crashes, pauses,
partitions and slow syncs. The first test failed before, as did 22 of 800 runs of the two random ones. Now 2,000 runs pass.
`directory_that_returns_before_the_first_election_of_an_era_is_discarded` failed before too.

**Cost.** A leader that starts an era serves nothing during one more commit, and [waits for its followers](era-discards-briefly-paused-voter.md). One that lags
further is copied anew, as is a second replica with data after `accept-data-loss`. A shard whose survivor stops before the era has started waits for it. The replica's
metadata and four messages have changed, and the log has a third kind of entry.

**What remains.** A directory that returns after a rollback, but [before an era has started](rollback-starts-no-era.md), is not detected.
