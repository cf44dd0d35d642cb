# One relay for each node

## Problem

With six nodes of four workers, each commit released messages for 20 workers behind sockets. Linux took 18% of all CPU on
the worker threads at saturation, and TLS and framing another 4%. At 6,000 paced frames per second, serving all peers once
also took almost 4 ms.

## Options

- **Direct links**, the design of commit `3d6f23b`. Raising the frame rate trades that wait for CPU.
- **Buffers that a node's workers share**, one for each destination. Not built: it needs locks outside the simulator.
- **The grid.** Its rows ignore nodes, so most records would cross two sockets.
- **A relay on the receiving node**, which passes records on through the mailbox. If it is a replication partner, records
  share the frames of appends and acknowledgments. With the initial placement that covers four of five nodes.

A temporary switch changed the route every 2 s within a run of `kenvat bench swap --local-nodes 6 --scale 0.1`. The machine was
shared with compilers. Each cell lists one figure for each pair of neighbouring phases.

| Load | Route | Swaps per CPU-second | p50, ms |
|---|---|---|---|
| 60,000/s | Direct | 3,250, 3,610, 3,600 | 39, 55, 42 |
| | Relay | 3,560, 3,780, 4,130¹ | 35, 42, 38¹ |
| Saturated | Direct | 4,390, 7,150 | |
| | Relay | 4,720, 7,920² | |

¹ This phase also sent its frames before it started the sync. ² This one also had short time slices for the log threads.

In the first saturated run, frames over sockets fell from 96,000 to 50,000 per second.

## Choice

The relay, below `max_direct_workers`. Nodes with one worker are unaffected. The price is that a stalled worker delays records
for its siblings until its link counts as failed, after 150 ms. The direct link is then the alternative hop.
