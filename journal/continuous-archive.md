# The continuous archive

## Problem

The recovery point was the last full backup: up to 216 million confirmed swaps with hourly backups at 60,000 per second. The target is 10 s, for at most 10% of
CPU time and p99, and 500 bytes per swap. No transaction spans two shards, so there is no global log to ship, and a hold every second would show in the p99.

## Numbering the cuts

| Option | Outcome |
|---|---|
| The backup's hold, once a second | Not built. Output pauses for a round trip to the slowest leader, and one missing leader fails the attempt. |
| A number in every channel packet, and the time in units of 100 ms | The first design, not built. The kernel has three kinds of packet, and each future kind would have to remember the number. After a clock had been a day ahead, no cut would end for a day. |
| The audit's rounds | They mark only one ledger's messages, and a home drives them. |
| A Lamport clock of the worker, in the frame header | Chosen. It covers every record, relayed or local, in about ten lines outside the kernel. |

The worker's clock orders more than it must, which costs nothing: all workers change their number at about the same moment anyway. The number follows the Unix second only so that
cuts are aligned, and so that a cluster that was rolled back reuses none. A cut's time comes from the stamps that end it.

A first sketch stamped batches only while the map had an archive. A shard that had not heard of it could then consume a stamped message, restart, and stamp a lower number. Stamping now
depends on the number alone.

With the frames' numbers ignored (`--defect unordered-cuts`), the simulator finds cuts whose channels disagree.

## Uploads

| Decision | Alternative | Reason |
|---|---|---|
| The leader uploads. | A follower | An idle follower learns of a commit 500 ms later, and the followers would need to agree on one of them. The work is on another thread either way. |
| One object per shard and cut | One per node | Fewer requests, but every read and deletion would need an index. `--interval-s` lowers the count instead. |
| Each shard takes its own bases. | Ordinary backups | A gap in one shard would copy all of them, and a base would need every leader at once. |
| The queue is in memory, and the log is never pinned. | A spool on disk | No outage can fill a disk or delay a truncation. |
| The names hold the metadata. | Manifests | A new leader and a search need only listings, and nothing is overwritten. |

A base was first listed as soon as its parts were stored. A small one is complete before the segment around it, so a failover in that second found no log to continue, and left a gap.

A new leader first read nothing until it had listed the store, and a returning one waited for its earlier queue. Any change of a leader during a store's outage then left a gap,
although the queues had room. An added shard first started from a snapshot like any other, which left 2 to 4 s without a restorable cut.

A leader's crash late in an outage still lost its queue. A spool on disk would not survive a lost disk, and could fill one. Permanent queues on followers would triple the compression. So followers copy only on request.
The leader asks when its *queue* waits, not when the archive lags: a lag can come from a lack of CPU time, which copies would make worse. Followers upload only into holes, so that a slow store gets no duplicates.
Their copies are [also on disk](bugs/archive-gap-at-leader-change.md) now, because a restart of all replicas lost them.

The search for a time first stopped at the next base with a later time. A unit test with clocks that had been a day ahead then got a cut from before the requested time.

The retention first counted only cut numbers, so a jump of the clocks by a year deleted everything before the newest bases. It now also counts the hourly directories, which takes one listing.

## Libraries

| Need | Tried | Outcome |
|---|---|---|
| Encryption | `age` 0.13 | Nodes would need only a public key. It adds about 95 crates, with second versions of `sha2`, `p256` and `toml`, and a localization framework. |
| | `ring`, AES-256-GCM | Chosen. TLS uses it already. The nodes hold the key, but they also hold the plain data. |
| Compression | `zstd` | Not measured. It adds a C build, and DEFLATE was already far below the goal. |
| | `flate2` with `zlib-rs`, level 2 | Chosen |

Compaction uses the code of storage's flush. Within a second, the channel log, holds, offers and session events are mostly created and deleted again, so only their deletions remain.

A swap's 1,290 bytes of log become 123 in the archive. In a profile of a development build at 11,000 swaps per second, the archive's threads had 5.3% of the nodes' samples, and nearly half
of that was DEFLATE. Level 1 would trade bytes for that time, and is not measured. [Performance](../docs/performance.md#archive-and-backup) has the runs of release builds.

## A stopped archive

No cut begins while an archive is stopped. After the next `start`, one segment spanned the whole stop if the log still had it, and `--to-time` within the stop restored its end: on real
nodes, 3.5 s of later calls. Its names look like those of a cluster that was down, whose times are restorable.

| Option | Outcome |
|---|---|
| Keep stamping while it is stopped | On paper: a `start` would first upload up to hours of segments, and be behind meanwhile. |
| Start a new chain | On paper: every `start` would need new bases. |
| `start` records the period in the store | Chosen. It changes no node. The period begins at the stored log's end, because a node with an outdated map can begin a cut within it. |

## Distant backups

A backup read one fragment of 256 KiB per round trip, and paused for each upload. With the nodes 70 ms away, 141 MiB took nine times as long as without a delay.

| Change | 462 MiB without a rate limit: no delay, distant store, distant nodes, in s |
|---|---|
| Up to 16 fragments in flight, and reads that continue during an upload | 3.9, 6.7, 8.1 |
| Also four uploads at once | Not run at that size. With about 150 MiB, on a loaded host, the distant store went from 3.3 s to 2.7 s, against 1.9 s. |

About 2 s of the distant nodes' time does not depend on the size: the handshakes, the seven round trips of the protocol, and TCP's slow start. A fixed window would collapse on a slow link,
because the client repeats a request after 400 ms, so the window halves at a slow response.

## Open

- A cause that a client carries from one session to another passes no frame, so a cut can have the later call alone. Both were confirmed after the cut's time. Ordering
  them would need the number in every client's requests, also over HTTP, or a wait before each reply.
  Test: `known_issue_call_is_in_no_earlier_cut_than_a_reply_that_another_session_got_before_it`.
- A restore reads every object twice, so that a damaged one is found before the new cluster is written.
- Not measured: the restore at scale 1 after 10 minutes of 60,000 swaps per second, whose target is 5 minutes, and the loss when all nodes are killed at that rate.
  `ARCHIVE_S=600 scripts/bench-backup target/release/kenvat 1 66500` gives both in about 16 minutes. A development build on an overloaded host, at scale 0.05 and 11,000 per second
  for 100 s, lost 1.7 s and restored its 339 MiB in 14 s.
