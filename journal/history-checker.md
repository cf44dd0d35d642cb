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
