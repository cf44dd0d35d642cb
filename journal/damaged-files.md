# Keeping the files of a damaged replica

## Problem

One `EIO` at the start of each of three nodes deleted a whole cluster, which then formed again and reported itself healthy.
No byte on any disk was damaged. Three decisions combined:

1. A single failed read counted as damage.
2. Damage was answered by deleting files, on the assumption that the two other replicas are intact. Read errors are
   correlated, though: the disks of a cluster often share a storage network, a driver and a reboot.
3. The cluster map was only in the log. Without it a worker fell back to the map of its join, in which no shard is
   initialized, and three empty replicas of an uninitialized shard form a new group.

## Options

| Option | Outcome |
|---|---|
| Only retry | It passes the example, and an outage that lasts one read longer still deletes everything. |
| Exit on every `EIO`, and change no file | Nothing is lost, but one bad sector becomes a crash loop, because scrubbing finds it again 10 s after each start. It also leaves the deletion after a failed checksum. |
| Delete only after the peers have confirmed that they are intact | All three can confirm, and then all three find their damage. |
| Rename the files, for the operator to move back | The tables of a replica are useless without the entries after them, which share segments with every other replica. Renaming many files is not atomic. |
| Leave the files where they are, and replay them at the next start | Chosen. |

## Design

Discarding a replica or a log writes an *incident* into the log: the last segment, and for one replica its shard and last
entry. Segments through that one and the replica's tables are not recycled. The log is already a complete history, so no
second format is needed: each start replays the kept segments with the ordinary recovery code, and captures the replica at
its `Removal` record. If all of it reads and verifies, and its log is further than that of the current replica, it is
appended to the current log in one frame.

Only an exact copy is restored. A prefix would load just as well, but it would present a rolled-back disk as an intact one.
The recorded last entry rules that out for a replica, and an undamaged scan for a whole log.

The files go once the worker has been ready for 5 s. The delay lets a worker that fell back to an older map learn of
replicas that this map lacks.

Two independent guards stop a second formation:

- A worker never writes the first entry of a group that its kept files may hold. A first version checked only for an
  unreadable log; 2 of 800 simulator seeds then discarded all replicas of a shard just after its first election, and formed
  it again. Marking its shards as initialized instead would
  block a new group for good after a single damaged disk; refusing only the write lets the other two replicas form it.
- The identity file follows the newest map, which covers worker directories that are deleted outright. A leader reports an
  uninitialized shard every tick instead of every second, to shorten the time before the map shows it.

## Cost

A worker needs room for the kept files and the new copy at once. Before, a disk that was more than half full could repair
itself; now its operator has to erase the directory, after checking that the other replicas are healthy.

## Two damaged replicas of a new shard

Six of 100,000 seeds near 6caf6ff lost an open session in the cluster's first second. Two replicas had committed it, and both were discarded after read errors.
The third held only the first entry, and the placement did not yet show the shard as formed. The rejoin rule took that for a group that is still forming, in which empty replicas are
normal, and copied the third's log. Two reports of a discarded replica now rule that exception out, so the shard waits for the kept files.

Still not covered: two *erased* disks in that same moment, before the third replica has the second entry. Requiring the first term as well would cover part of it, but would make a shard wait
for an operator after one fault, if a founder had never seen its peer's disk.

Seeds 173 and 43141 at 98cc0fe still lose data: two nodes restart on empty disks while the third cannot read its log, and the shards form again. A replica with kept files does not form a group itself, but its
empty report lets the other two do so if no map shows the shards as initialized. A real node keeps the current map in its identity file for that reason, and a simulated one keeps only the map with which it joined. So real nodes should be
exposed only until that file is first rewritten, but this is from reading the code, not from a run. The simulator should save the map as a node does. Refusing to form beside any damaged replica would close the rest, but one damaged file before the
formation would then need an operator.

Both gaps were then closed in another way, by [disk ids](disk-ids.md) that outlast the log.
