# The whole-cluster simulator

## Problem

100,000 seeds must run, so a seed may cost about 0.2 CPU-seconds, and must still reach snapshots, eviction and replacement.

## Choices

- **Small limits instead of long runs.** Each seed lowers a random half of the limits and enables a random subset of the
  faults. A seed is about 16 simulated seconds and 50 swaps. It took 0.19 to 0.25 CPU-seconds in the `dev` profile on a
  shared machine. The first 80 seeds installed 551 snapshots and evicted 7,793 vats.
- **Workloads and faults are `async` functions** on the simulator's own clock. A swap or a drain then reads as a sequence.
- **Direct checks where chance is too weak.** Output before commit is visible only if a leader fails within one commit. A
  phase that stalls all disks but one needs no such luck. A vote from a rolled-back disk needs three faults in order, so
  that order is one fault, `RollbackOfQuorum`.

Seeds of 60 that caught each defect in the first version:

| Defect | Seeds |
|---|---|
| Skipped sync | 53 |
| Output before commit | 35, of which 26 by the stalled disks |
| Dedup disabled | 58 |
| Vote from a rolled-back disk | 5 |
| Dropped payout | 60 |

## What was wrong at first

The first version stopped at a node's own alarm. All 53 skipped syncs were reported by storage itself, which proved nothing
about the checks of the promises. An alarm now fails a run only at its end.

It also checked liveness only after all faults had stopped, and 3 of 15,000 seeds failed. Two of those showed that routing
had no fallback when both grid relays were dead. A final phase in which one node stays faulty found the same defect in 5% of
the seeds, and then two more:

- A relay that could send but not receive was never abandoned, because any frame from it counted as an answer.
- A client whose known nodes had been replaced within its 30 s refresh interval stayed on an isolated node.

## Still open

A shard can wait for an isolated voter although the other two replicas are healthy, if the leader began to demote one of
those two just after the isolation. It takes two overlapping faults, so the availability phase does not start while a disk
is still reported as full.
