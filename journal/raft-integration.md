# How the raft crate is used

## Problem

One worker runs dozens of groups over one borrowed storage, with heartbeats per pair of workers and flow control in
bytes. `raft` 0.7's `RawNode` owns its storage, ticks each group and limits appends by count.

## Options

1. `RawNode` with `Ready`. Not built. Reading the source showed that it applies only locally persisted entries
   (`applied_to`), so a leader with a 200 ms sync would delay every commit by 200 ms.
2. A Raft of our own. Not built. It would be about as long as the adapter, but lose the library's tested election and
   log matching code and its assertions.
3. **Chosen:** `Raft` itself, over a log that holds only terms. We drive campaigns and send appends. Entry data goes from
   the received frame to storage without passing through the library.

## What the library's source required

| Behaviour of 0.7 | Handling |
|---|---|
| A delayed rejection can move `next_idx` to or below `matched`. | Clamped after every response. |
| A successful probe at `matched` leaves the progress paused until a heartbeat response. | We send no Raft heartbeats, so we resume it. |
| `matched` never decreases. | A rejoin query with a new nonce resets the progress. |
| An absent index has term 0, so an append with that term matches and then panics. | The decoder refuses it. |
| `become_leader` asserts that the log is persisted. | A campaign waits for the disk. |
| A term's first entry is sent from the unstable log, without asking storage. | We drop that append and resume the progress. I missed this at first: failover took 281 ms at a round trip of 50 ms, one round trip more than the scripted bound allows. |
| Its build runs a bundled `protoc`, and bundles none for macOS on ARM. | Unsolved: that platform needs a `protoc` 3 on its path. |

## Defects that the random fault test found

| Seeds | Defect | Fix |
|---|---|---|
| Within the first 100 | With one snapshot chunk in flight and a round trip of 50 ms, the log outgrew its pin during each transfer, so a learner never caught up. | A window of 8 chunks. |
| 4 of about 7,400 | A delayed first chunk request opened a second snapshot under the same transfer id. The receiver installed a mixture, which silently lost committed data on that replica. | Each upload has a nonce. |
| 5 of about 7,400 timed out; 2 were examined | A replica that refused its vote campaigned at once. Two replicas then deposed each other for thousands of terms, with the vote of a third that lagged. | A refusal also waits for the result. |

## Real processes

`kenvat bench swap --local-nodes 6 --workers-per-node 1 --scale 0.002 --rate 2000`, with a 3 s fault of the hot mint's
leader. The 32-core host was shared, at a load average of 39 to 59, and seconds without any fault had a p99 of up to
about 700 ms, so the stalls include host noise. Each figure is one run.

| Fault | `max_stall_ms` |
|---|---|
| kill | 276 to 349 in four runs (p99 in the second of the kill: 115 to 242) |
| wipe | 163 |
| pause | 627, 635 |
| one-way partition | 610, 798 |
| slow disk | 36 |
| kill of all nodes, counted from the restart | 1,229, 1,495, 2,013 |

The logs of one run show hand-overs that served after 10 to 25 ms. After the kill of all nodes, about 550 ms passed
between the start and the first rejoin, and 100 to 450 ms more until each shard served.

A voter was at first demoted after 5 s without an acknowledgment, even if only its disk was slow. That reduced the group
to two voters and gained nothing, since such a replica still answers rejoin queries. It now stays a voter.

[recovery-latency.md](recovery-latency.md) continues with failover under load.
