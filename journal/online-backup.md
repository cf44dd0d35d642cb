# Online backup and restore

## Problem

The only backup was a copy of a stopped cluster. Disk snapshots taken a second apart do not work: one shard has then
discarded a message that its receiver has not accepted, or accepted one that was never sent. No transaction spans two shards,
so there is no global log position to copy either.

## One point in time

| Option | Outcome |
|---|---|
| Markers on channels (Chandy-Lamport), or an epoch in every packet | No pause, but a client can carry a cause from one shard to another outside any channel: it gets a reply from a shard after that shard's snapshot, and then calls one that has not taken its own. |
| Stop all turns until every shard has drained its channels | Correct, but the pause grows with the backlog, and an unavailable receiver makes it endless. |
| Commit a marker, snapshot there, withhold later output until all shards have done so | The first design. The pause is a commit plus a round trip. A leader that is cut off after its marker still answers "held", while its successor reveals newer turns. |
| Snapshot at once, withhold later output, and commit *after* the release | Chosen. The pause is one round trip. |

A leader's applied state includes everything that it has revealed, so the snapshot needs no marker. What needs a proof is that
nobody else led the shard at any time during the hold, and only a commit that starts after the last shard's hold gives that.

The hold is not in the kernel. The worker just does not report commits to it, which the kernel cannot tell from a slow disk.
Every present and future kind of output that waits for a commit is therefore covered, and so is every table, because snapshots
are those of replication: the tables and the memtable as they are. A backup knows only three things about the state: the
channel counters for its check, the id counters, and how to end sessions.

The simulator makes backups while it crashes, pauses or isolates a node within 200 ms of their start, beside its other faults.
Every completed backup must agree on all channels. At first that check could not fail: with the withholding disabled, no seed
failed it, because all holds arrived within one commit latency. With the holds spread over 200 ms, the same defect fails 29 of
200 seeds.

## Who copies

The command pulls the chunks and writes them, instead of each node writing its own. Nodes then need no credentials and no shared
directory, a local directory works, and the protocol runs in the simulator unchanged. The cost is that one machine's network
bounds the copy.

A first version sent storage's chunks as they are. A chunk is at least one whole batch, though, and a batch or a single value can be
far larger than a client's frame, so one large turn would have failed every backup until the next flush. Both directions now send
fragments of 512 KiB that may end anywhere.

Each shard is stored as parts of 8 MiB with their own checksums, not as one multipart object. A restore can then verify a part
before it commits any of it, so an interrupted restore never holds damaged data and can always continue.

## Restore

| Option | Outcome |
|---|---|
| Write data directories offline | It needs the backup on every machine, and a second implementation of formation and placement. |
| Install the backup as a Raft snapshot | Fast, but all three replicas must be given the same one before the group forms, which is a new case for the rejoin rule. |
| Commit the chunks as ordinary batches | Chosen. Replication, failover and back pressure apply as they are. The data is written twice, to the log and to tables. |

A shard must not serve while it is half written. A flag in the cluster map would let `kenvat restore` replace `cluster form`
with no other step, but the map is stored in three places in an encoding without optional fields. The flag is in the settings
instead, which `cluster create --restore-from` fixes. That has a use of its own: no cluster that was not created for this very
backup accepts a restore.

Sessions end by one write, the highest ended index. The expiry sweep deletes them afterwards, so a million sessions do not
delay the start.

## Under load

The target was a backup under 60,000 swaps/s at scale 1 that rejects no swap and stalls none for over 500 ms. It is **not met**:
three runs on one host rejected 17,762, 11 and 9,802 swaps, and their longest stalls were 702, 190 and 1,457 ms
([figures](../docs/backup.md#under-load)). At scale 0.01 and 1,500 swaps/s, with a debug build, none was rejected and the longest
stall was 74 ms.

The cause is not measured. The script kept no timeline, and there was no run without a backup, so the figures do not even show
that the backup caused the rejections. The next steps, in order:

1. `RUN_BACKUP=0`, alternating with backups, and the timeline of rejections beside the start of the backup.
2. If they fall at the hold: a held receiver acknowledges nothing, which flow control may take for congestion.
3. If they are spread over the copy: the backup wrote and synced 110 to 170 MiB/s in parts of 8 MiB on the disk of all the logs.
   Storage writes its own tables 256 KiB at a time for that reason. Workers also read cold tables on their own threads. Separate
   the two with a backup to another disk, and with a lower `--max-worker-mib-per-s`.
