# A crash at the start of an era discarded two intact replicas

**Found by** an independent test of the operator's tools.

**How it showed.** All nodes were killed during the elections of `reopen-channels --yes`, or of an `add-shards` after an accepted loss.
They restarted with intact directories, but shards stayed unavailable, and `status` said that two nodes had lost their data.

**Cause.** Only one replica had stored the first entry of the new [era](returning-disk-replaces-later-turns.md). The logs of the other
two ended in an earlier one, so both were discarded like returning directories.

**Fix.** A replica stores the last term in which it voted, in the same record as the vote, and belongs to that term's era. No leader writes
an entry before a quorum's votes are durable, so a quorum keeps its logs. A returning directory has cast no such vote, unless it
[returns before that election](directory-returns-before-first-election.md). The stored ballot
would not do, because a rejoin adopts its peers' term. Neither would a comparison with committed entries only, because a restart forgets
the commit index, or of log positions, which a rollback reuses.

**Tests.** `group_recovers_from_crashes_at_any_time_during_the_start_of_an_era` failed before.
`replica_that_has_not_voted_in_an_era_is_discarded` checks the other side.

**Cost.** One more number in a replica's metadata. Metadata without it still opens.

**Later.** An [announcement in the log](directory-returns-before-first-election.md) has replaced the stored term of the vote. Both tests still apply.
