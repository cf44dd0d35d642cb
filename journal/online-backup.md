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

The target is a backup under 60,000 swaps/s at scale 1 that rejects no swap and stalls none for over 500 ms. The first three runs on one host
rejected 17,762, 11 and 9,802 swaps, and their longest stalls were 702, 190 and 1,457 ms. The suspects were the hold, reads of cold tables on
the workers' threads, and the disk, which the backup shares with all logs.

A temporary patch saved every worker's status each 200 ms. It was the disk: the refusals began seconds after the hold, and the workers' busy time fell
while commits slowed. The mean commit takes 5 ms without a backup. One run each, none of which finished its backup within the load:

| Writer | Mean commit, ms | Longest stall, ms | Rejected |
|---|---|---|---|
| Parts of 8 MiB from 16 workers at once¹ | 18 to 79, from the second second | 401 | 14,687 |
| One piece of 256 KiB at a time¹ | 9 to 19, and 57 around one stall | 432 | 931, all after that stall |
| The same, with the excuse of a stalled commit | 5 to 6 for 12 s, then 35 to 74 | 252 | 4,559 |
| The same, with the pauses below | 5 to 6 for all 49 s | 116 | 0 |

¹ Ledgers were interpreted, through an unrelated fault, so the hot worker was near its limit.

The third run shows a second cause. The backup wrote 2 GB at 150 MB/s without any effect. Then the virtual disk slowed for all writers, and stayed
slow for 16 s although the backup got only 15 MB/s. Whether that is a burst allowance or the host's cache is not visible from inside.

| Option | Outcome |
|---|---|
| A lower default rate | Not tried. It would slow every backup to another disk, and the right rate depends on the disk. |
| Workers report their commit latency with each fragment | Not built. It would cover every shared resource, but slow a backup for causes that it has no part in. |
| **Pause when a part takes three times as long as the fastest** | Kept. A disk that is always slow causes no pause. |

With the pauses, the backup copied 60 MB/s on average, and had 2.9 GiB when its timeout ended it. That run was on another host of the same kind and a later
commit, so it does not prove that the pauses made the difference.

## Complete runs

The run without a rejection had ended before its backup. Three complete runs at a235e22 rejected 1, 3,030 and 9,660 swaps ([figures](../docs/backup.md)); the slower the
backup, the more. The script does not print when they were rejected, so the hold and the copy are both still suspects. A backup to another disk would tell them apart.
