# A superseded voter rebuilt the other voter of a two-voter group

**Found by** reading the code, and reproduced in the simulator.

**How it showed.** A and B are the only voters. B hangs and is replaced by B', which commits with A. A then loses its disk, and with it
the epoch of B'. If B wakes and answers A's rejoin, the two elect a leader that lacks those commits.

**Cause.** By B's membership, B's report is the only one that the rule needs. The rejoin finished at once, even when the report of the
third replica, which knew B', was a few milliseconds away.

**Fix, in part.** A rejoin with two electors waits for the other members while they are reachable: up to 300 ms for a first message, and
then up to 2 s for the report. `rejoin_of_one_of_two_voters_waits_for_a_reachable_third_replica` fails without that.
That test also showed a stall: B then took over, rejoined beside A without reaching the leader, and for good rejected the entries after
those that B' had acknowledged. A leader now probes a follower anew if a rejection shows its log to be shorter than that.

**Why the rest cannot be fixed.** If only B answers, compare two histories. In one, B was paused and A lost its disk. In the other, B' also
ran meanwhile. B's memory and A's empty disk are the same in both. The first is one lost disk while the third replica is down, from which a
shard must recover by itself, so A must finish in the second too. Waiting for the third replica after every start would close the gap,
since a rolled-back A cannot tell that it has lost anything, but then no node could restart while another is down. Making B' register
with a third node does not help either, because A cannot reach that node.

`known_issue_superseded_voter_is_accepted_if_it_alone_answers_an_empty_disk` shows it.

**Cost.** A restart in a group with two voters takes up to 300 ms longer, unless the third node refuses connections.

**Closed.** An empty voter now awaits every member, so its successor has registered with the third replica ([forks](../forks.md)). `empty_disk_does_not_rejoin_through_a_superseded_voter_that_alone_answers` tests it. With an old disk in place of an empty one, it is a limit of the fault model.

**The old disk** stays open, as the model check `known_issue_two_voters_are_safe_if_the_duplicate_or_the_other_voter_starts_from_an_old_disk`. A on its old disk and B's woken process
are exactly as after a restart of A while the third replica is down, and every trace of B' is on the two lost disks. The control group could record B', but in a cluster of three it has the same two
voters. In a larger one that would work, if each rejoin of two voters waited for the control group; this was not built.

**The attempt.** If every rejoin of a voter awaits the learners, as that of an empty one does, the model check passes, with 317,201 states. But no voter can then restart while a demoted replica is down, which is the
purpose of the demotion: `silent_replica_is_demoted_so_that_it_blocks_no_restart` and `two_voters_serve_after_a_pause_that_follows_the_demotion_of_the_third` fail. It was undone. Awaiting the control group instead has the same
price in a cluster of three, and in a larger one breaks the promise that shards recover without a control quorum.
