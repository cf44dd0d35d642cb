# A quorum that returns to an earlier state

## Problem

The rejoin rule covers one disk. If a quorum returns to an earlier state, it reuses terms and indexes, and Raft takes two histories for one.
*Eras* separated them when an operator accepted a loss. They needed acceptances, announcements and renumbered maps, each fix found another
race, and they did nothing for a rollback that nobody had noticed. Three more bugs lost turns through a quorum with old state:
[a superseded voter](bugs/superseded-voter-of-two.md), [a resumed snapshot](bugs/resumed-snapshot-diverges.md) and [a returning directory](bugs/rollback-starts-no-era.md).

No complete fix exists. Two replicas that have exactly an earlier state, and hear nothing from the third, must act as they would have then.
So the design prevents the cases that leave evidence in time, stops at the others once evidence is reachable, and leaves recovery to a new cluster.

## Prevention

| Rule | Cost |
|---|---|
| An empty voter awaits every member. Its successor has done so too, so the third replica knows that one's epoch. | A disk that is lost while the third replica is down needs that replica, or `declare-lost`. |
| A pause of over 2 s is a restart. | An election, and a wait if another voter has just failed. |

The model with two voters, a replaced process and an emptied disk loses an entry without the first rule, and none with it (83,204 states). With an old disk
in place of either empty one it still does, and a test keeps that counterexample.

The pause keeps the epoch. The existing restart for a clock that has lost time raises it by 256 generations, exactly as a replacement does, so a hung
process that woke would have tied with its successor, and won half of the time.

## Detection

Each leadership draws an id. The options differed in how much history a comparison sees:

| Option | Result |
|---|---|
| Terms alone | The model loses a confirmed batch: both branches reach the same term. |
| The last N leaderships, in every vote request | It misses a directory that is more than N elections ahead, as after a month of balancing. |
| The whole history in messages | It grows without bound. |
| The whole history in the state, and a query | Complete, but a round trip in every election. |
| The same, with the last two leaderships in the request | Chosen. A failover costs no further round trip, and a replica that has missed a whole leadership costs one. |

A committed entry is weaker evidence than it seems: a deposed leader's higher log may lack it. The model's variant that requires it there raises a false alarm.
Only a leadership whose first entry committed in its own term is in every log that reaches that term, and a second entry records that. It was first written
before the first batch. Writing it at once is simpler, and covers membership entries too.

The first version compared a committed entry only with the log to be copied. A returning directory then stopped one of the two other replicas, and the third
campaigned for ever and was missing from the alarm. Two committed positions can always be compared, so now each pair finds its fork.

A restart moves the applied index back to the last flush, so a directory that had continued the *same* leadership showed no evidence. The commit position is
therefore stored once a second. No message waits for that write.

## Stopping

Refusing only the other replica would let a majority continue. But that majority may be the rolled-back side, and each further turn may spend money twice. So both
replicas stop. The state is soft: it is found again at every tick and expires after 2 s, so erasing one side needs no command, and a wrong verdict costs 2 s.
A pause of one side then [ended the stop too](bugs/fork-stop-lapses.md). The state is now stored, and expires only while that side is reachable.

## The cluster map

The map forks too, and at first the higher version won. One returning directory could then make every replica of a shard erase itself, so a replica asks its group before it does. But
the abandoned placements and token [still spread](bugs/abandoned-map-spreads.md). Now the map lists the first version and a random id of each control leadership, and each leadership writes
a version at once, so that a cluster which continues without any change also differs from the abandoned one. That costs one version per election, and about 7 bytes. The last 1,024 are kept.

Detection does not say who wins. Only the last option was built:

| Option | Result |
|---|---|
| Refuse every contradicting map | An empty node adopts whichever it sees first, and refuses the other for ever. |
| The branch that began later wins, or the control group's | If only the control group was rolled back, it undoes confirmed changes on all other nodes. |
| The control group's leader sides with most of the nodes, as their reports show | It adopts their map, or sends the others its own after a commit. Without a majority both sides keep theirs, and raise an alarm. |

A node counts for the leader's side only once it has a version of that leadership. Otherwise the first reports would be corrected one by one before the majority had been heard. The winner's version is
raised above the loser's, so versions still never decrease on a worker. A worker refuses a correction that would drop a shard of which it has turns, revive a token or undo a removal, and asks for an operator.
It also refuses one that [undoes a completed move](bugs/corrected-map-hides-a-rollback.md).

## Checks

| Model | Elections, batches, membership changes | States |
|---|---|---|
| All disks, and one directory returns | 3, 2, 0 | 7,719,954 |
| The same | 1, 1, 2 | 1,737,082 |
| The same, with four voters | 1, 0, 1 | 434,436 |
| Two voters, from before a promotion | 2, 1, 2 | 1,233,456 |
| One disk, which must be no fork | 3, 1, 1 | 4,028,954 |
| The same, during a move | 1, 0, 2 | 993,897 |

Four replicas with a batch and two changes did not end within four minutes.

With membership changes, a leader can lack a batch that was confirmed after the rollback: the abandoned membership may leave out the only replica that has it.
That replica keeps the batch, and stops the shard when it is reachable. The random fault tests of replication and the simulator fail on any fork.
