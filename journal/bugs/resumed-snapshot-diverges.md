# A resumed memory snapshot evaded fencing

**Found by** reading the code, and by a scripted simulation.

## Restarted before it met a witness

**How it showed.** A leader that was resumed from a snapshot of its memory appended entries at positions that the original had used for
others. After a restart, its rejoin took them for the committed ones, and a committed turn was lost.

**Cause.** Log matching compares terms and indexes, and assumes that a leader uses each position once.

**Fix.** A replica stores the last term in which it led. If its log ends with an unapplied entry of that term, its queries name that
position, and each peer answers with the checksum of its last entry of that term up to there. On a mismatch the replica is discarded and
copied again. Until all electors have answered, it serves its log to nobody. Fetching the whole unapplied log again would have been simpler,
but costs up to 16 MiB per replica at every start.

**Test.** `leader_that_restarts_with_other_entries_of_its_own_term_discards_them` failed before. The model has no entry data, so it does
not cover this.

**Cost.** A replica's metadata has one more field at its end, which older data may lack. Queries and reports have one more field. A peer
that has compacted the entry has no checksum, and only that one entry is compared.

## Resumed beside a replica that was cut off

This remains. If the snapshot's clock is advanced, or less than 2 s have passed, and it meets only a replica that heard nothing from the
original after the snapshot, both have exactly the state that they would have after a pause of the first. The two must then form a quorum, or
one paused node and one failed node would stop the shard for good. Only the hypervisor can tell the difference, and no machine with a
generation id was available to build that on.

`known_issue_snapshot_with_an_advanced_clock_makes_a_quorum_with_a_peer_that_was_cut_off` shows two leaders in one term.

**Closed.** A pause of over 2 s now counts as a restart ([forks](../forks.md)). `snapshot_with_an_advanced_clock_makes_no_quorum_with_a_peer_that_was_cut_off` tests it. A resumption within 2 s is a limit of the fault model.

## Within 2 s

This stays open, as `known_issue_snapshot_that_is_resumed_at_once_makes_no_quorum_with_a_peer_that_was_cut_off`. Let B be cut off, and C meet it while A is unreachable. In one
history C was paused for a second. In the other it committed with A, and was then reset to its snapshot. The memories and disks of B and C are the same in both, and so is their link,
which a second of silence does not close. So any rule that stops the second history stops the first, which is a short pause and a failover. A lower limit than 2 s only moves
the boundary, and turns each scheduling delay above it into a wait for A. A generation id of the hypervisor would be evidence, but a process cannot rely on having one.

**The attempt.** With `MAX_PAUSE` at 200 ms, two ticks, that test passes, because its snapshot is older. `short_stalls_and_a_short_stall_of_the_whole_host_cause_no_election` then fails: every such stall
makes all replicas rejoin, and [stops their shards](intact-quorum-waits.md) if a voter has just failed. A commit takes milliseconds, so a faster resumption still loses turns. It was undone.
