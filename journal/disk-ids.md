# Telling a lost replica from a new one

## Problem

In a shard that no map shows as initialized, the rejoin rule took empty replicas for normal. At 98cc0fe, 100,000 simulator seeds had
these failures, which all come from guessing what an empty replica means:

| Seeds | Faults | Result |
|---|---|---|
| 173, 43141 | Two empty disks, and an unreadable log on the third | The shards formed again, and their data was lost. |
| 8154, 86093, 88720 | A crash before a disk's first sync, and one real loss | The restarted disk had another id and counted as lost, so the shard waited for good. |
| 77309 | Failed reads on two nodes that had not synced yet | Their logs had no frame, so a later start never took them for readable, and the shards waited for good. |

Two empty disks beside a third replica with only the first entry were a known gap too.

## Options

| Option | Outcome |
|---|---|
| The simulator saves the current map, as a real node does | Alone, it hides the seeds and leaves the window. Half of the runs now do so, and the others keep the map of the join, which is harder. |
| A shard serves only once identity files show it as initialized | Rejected on paper. It could still form twice before that, and two logs would have different entries under one term. The third replica may also be dead. |
| No group forms beside a damaged replica | Safe, but one bad sector during a formation would need an operator. |
| A replica writes a marker file before its first entry | A third replica that has reported and is then cut off has no marker. |
| Three phases: all write the first entry, all write a marker, all vote | Safe, but two more rounds of syncs, and it cannot serve added shards, which must start with a dead replica. |
| The disk ids outlast the log, and precede every message | Chosen. It needs no new round, and replaces both guesses. |

## Design

A replica of a formation's shard becomes complete only with a report from every peer. Its query now carries its disk id, and the
peer stores that before it reports. So if the replica ever took part, every peer knows its disk, and a new disk is evidence of a loss. A report from a
stalled disk does not count for such a replica, because the peer could forget the id.

Founders ask nobody, so their placement names their disks, as it names their epochs. The ids follow the epochs in
`founding_incarnations`, since the encoding of a placement is stored in four places.

The ids are names of empty files. A small file with a checksum would be unreadable in the same outage as the log, and a flipped bit in both would
leave no safe answer. If the directory cannot be listed, the process does not start.

The own id is written synchronously at the start. An earlier attempt announced it only after the first ordinary sync, and let the replica take part
meanwhile; a peer that was cut off then took the second disk for the first (seed 14239). The id is dropped if the log has no frame, so deleting only the
segments still counts as a lost disk. That is why the start writes one frame first.

The first version named the disk of each worker's last report. In 13 of about 40,000 seeds, a shard was added just as two nodes ran on unmounted
volumes, so the placement named those. When the real disks returned, they counted as lost, and rightly: the founders might have committed. A worker now
reports its disk only once a replica has rejoined on it, and `add-shards` waits for that.

## Evidence

The model starts three empty replicas, and empties two disks at any step, with or without the third log. It finds no violation in 1,446,084 states, or
284,795 with founders. If the ids are ignored or stored in the log, it elects two leaders in one term. With the three faults as separate steps, the
search did not end in 8 minutes.

## Cost

A worker syncs its directory once for each batch of peers that it meets for the first time. Two workers whose disks were both replaced before a
formation's shard first had a leader make it wait for `accept-data-loss`.
