# The history checker, and the fence for resumed sessions

## Problem

The benchmark and the simulator judge results with their own bookkeeping while they run. The guarantees also need a
check that knows only what clients sent and received.

## Design

A general linearizability search is exponential, so the workloads reveal their own order instead. An add returns the new
count, and a pair of traders runs one swap at a time on purses that nobody else uses. Every check is then a sort and a
scan. The price is that two pairs never contend for one purse; they share only ledgers and escrows.

## Runs

Debug builds, on a shared 32-core machine with a load average of about 40. No run had a violation, a crash or a hang.

| Nodes × workers | Faults | Calls | Notes |
|---|---|---|---|
| 3 × 1 | 120 | 286,150 | |
| 5 × 1 | 204 | 565,361 | |
| 5 × 2 | 204 | 501,243 | Relay routing, 1 MiB of vat memory |
| 4 × 1 | 200 | 350,460 | Wipes, rollbacks, kills, pauses and partitions only |
| 3 × 1 | 160 | 1,048,193 | Half of the faults lose data; `--scale 8 --delay-ms 4` |
| 5 × 1 | 120 | 319,470 | With the fence, and crashes during ordinary calls |
| 3 × 2 | 120 | 306,549 | The same |

As a control, all three nodes were rolled back by 2 s, which no guarantee covers. The checker failed the run, but not as
expected: it reported 48 liveness violations and no lost effect. A client whose session has gone back waits for ever, so
it never reads the older state.

## The fence

Reading the client found what these runs had not, because their crashing clients first used numbered commands only. A
process sends `add(1000)` through a paused node and crashes. Its successor resumes the session, the node continues, and
the successor calls `add(1)`. Both calls have number 1, so the second never runs and gets the first one's reply. This
happened in 1 of 3 attempts on a real cluster, and in 0 of 10 after the change.

| Option | Verdict |
|---|---|
| A hash of the command in each reply | It only detects the mix-up. Not built. |
| An epoch in every request | It costs bytes on every call, and processes that share numbered commands need an exemption. Not built. |
| One command that skips every number a predecessor can have used | Chosen. It costs one round trip before the first ordinary call of a resumed session. |

Calls wait until the fence is admitted. Otherwise a process could crash with its fence and its calls in flight, and its
successor would choose the same numbers again.

## Upgrades, membership changes and rotations

These had scripted tests only, as had hostile contracts, suspensions and settlements with fees. Most needed no new check: they
run beside the existing workloads, whose counts, checksums and balances reveal any loss.

| Nodes × workers | Faults | Calls | Notes |
|---|---|---|---|
| 5 × 1 | 180 | 3,508,110 | All 18 kinds; 1,230 upgrades, 101 rotations of the administrator token |
| 5 × 2 | 100 | 2,474,218 | Grid routing, 16 MiB of vat memory; 30 membership changes |

Both were release builds on a shared machine, with data in memory, and had no violation.

- **A wrong first design.** Every heap was upgraded and suspended, and an upgrade was repeated until it succeeded. A large one
  takes over 10 s, so suspensions kept ending it, and the vats did little else: 773 verifications in 610 s. Only the counts showed
  this. With separate heaps and no repetition, there were 4,349 in 427 s.
- **Found by reading again.** A worker with an old map refused a valid token of an added shard. No run hit it; a scripted
  simulation did. Dropping such requests would turn a mistyped token into a timeout, so the control group now gives the refusal.
- **A corrupt heap.** A later run (4 nodes, 108 faults) left 69 calls to six large vats unanswered for good. Their inboxes were empty,
  and one answered `get_count` with its own vat id. A recent change had made a load start its mapping job one step earlier.
  With a due timer and a message, the same dispatch continued the load into the placeholder heap, so the vat lost its first pages.
  No test had noticed. A load now never continues while its vat waits.
- **A false alarm.** A rolling restart sent SIGTERM to a node 34 ms after its start, before it handles signals, and the run
  ended. The local cluster now accepts that exit from a process that has never been ready.

At commit afcfc53, three clusters ran at once on one disk of a shared machine, with no violation:

| Seed | Nodes × workers | Faults | Calls | Notes |
|---|---|---|---|---|
| 101 | 5 × 1 | 90 | 2,392,069 | |
| 102 | 3 × 1 | 90 | 1,937,337 | |
| 103 | 4 × 2 | 72 | 1,270,361 | Grid routing, 16 MiB of vat memory |

## Would the tests notice?

Thirteen mechanisms were disabled, one at a time: two checksums, a table's sync, the rejoin's wait for every voter, a session's
duplicate detection, the receiver's restriction check, a shard's saved time, the order after a suspension, two generation checks
of the administrator token, and three steps of an upgrade. The tests that `docs/guarantees.md` named caught ten.

| Not caught | Remedy |
|---|---|
| An upgrade starts before earlier turns have committed; a new leader forgets an upgrade | An existing test catches both, and is now named. |
| The root shard adopts an older administrator token | A new test |

The checker ran against four of them:

| Defect | Result |
|---|---|
| A failed upgrade keeps what its export did to the heap | Found within 16 s |
| New messages overtake those of a suspension | Missed with 12 faults, found once with 60 |
| A new leader ignores the shard's saved time | Missed with 12 and with 60 faults |
| An upgrade starts before earlier turns have committed | Missed with 12 faults |

A defect that needs a narrow coincidence therefore depends on its scripted test.

On five real machines, `afcfc53` passed 1,748,515 calls through power loss on one and on all, a pause, a partition, a one-way partition, a wiped disk and a
rolled-back one, with 520 upgrades, 14 drains and 38 rotations of the administrator token.
