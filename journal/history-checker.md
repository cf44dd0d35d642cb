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

## Replacements, full disks and wrong clocks on real machines

The checker could not have judged two of these faults. No one-way message grew a heap, so a full disk had none to drop. No offer had an
absolute deadline, so a shard whose time was ahead went unnoticed. Receivers now keep 256 bytes of each message, and one swap in 40 has a
deadline that is 60 s away, and is cancelled.

Five nodes ran on two-core machines, with a spare machine and a client, at the default scale. A node's address was a host name, which was pointed
at the spare machine for a replacement. Each data directory had its own 8 GiB file system.

| Set | Faults |
|---|---|
| A | A disk at 91% for 30 s, and another for 18 s with a kill. A clock a day ahead for 2 s, and another for 13 s with a kill. A paused node is replaced, and resumes 8 s later while a third is paused. The paused founder is replaced, and resumes after 1 s. One more kill. |
| B | A node that only the client reaches is replaced, and the partition heals. Power loss on one node, then on all. A one-way partition. |

These runs used debug builds, and had no violation:

| Commit | Faults | Calls | Messages between vats | Notes |
|---|---|---|---|---|
| 465c387 | B | 1,157,315 | 776,361 | With 9 added shards and 9 drains |
| 465c387 | A | 1,118,681 | 717,317 | |
| d3fb502 | A | 1,135,574 | 704,793 | |
| 98cc0fe | A, then B's replacement and power loss on all | 1,542,958 | 980,732 | One `kenvat status` during the partition printed nothing within 8 s; the cause is unknown. |

Every replaced process exited with `this process is superseded` at its first contact, and one that was started again after a power loss refused its
directory. `kenvat status` named the blocked vats and the wrong clock.

As a control, a build used each node's own clock, and consumed an input that a full disk had failed. The check reported 14 early expiries, and
the run ended at the first turn that the disk failed. That happened to be a call, so the control did not show a dropped one-way message.

Three failures were the checker's own:

- **A refused call in a burst of large replies** ended the burst, whose earlier replies then went uncounted. Such a call has no effect, so it is now
  skipped; if it had taken a number, the next reply would be out of sequence.
- **A refused session** ended the first run of set A after 912,211 calls, with messages in flight. A nearly full disk lowers `max_sessions`, as documented, although
  the error names only the quota. `--permit-full-disks` accepts that refusal and failed upgrades, and nothing else.
- **Lines after the end** of a failed run made its history unreadable.

## A second reading of changed fault tests

| Change | Verdict |
|---|---|
| The simulator permitted the alarm for a shard's time in every run. | Too loose. It is now permitted only with several wrong clocks; 1,500 seeds pass. |
| The fourfold burst compares with its own peak, after it had reached 101,327 of a required 103,500. | Weaker: the floor is now 93,150. |
| A resumed contract gets 30 s instead of 5 for its 300 large replies, and the state may be 1 MiB larger. | Weaker, with a cause: results are no longer discarded, and a kept turn is retried once a second. In 5 s, 141 arrive. |
| The spread overload has three overloaded shards instead of one. | It follows the design, in which one slow receiver no longer sheds a worker's calls. |
| The defect `skipped-sync` also disables the wait for two lost disks. | It now shows only that the check finds both together. |
| Clock jumps strike one node in three runs of four. | Several wrong clocks get a quarter of the runs, and the others gain the `Deadline` check. Its 0.5 s applies only after such a lag was injected. |
| The simulator destroys no disk while another node has unreadable replicas, ends read faults on swapped disks, and repeats refused reads. `CAN_RECOVER` permits a wait after two wipes. | As strict: each concerns only a new fault, or a refusal without effect. |
| `disk_space`, `queue_quotas`, `sessions`, the other overload tests, and the pipelined calls of partitions | As strict. The last no longer audits during crashes, which the checker and the simulator do. |
| The audit test of partitions pays from the higher balance. | As strict: every transfer must still succeed, and none can now lack funds. |

## A third reading, for version 0.2.0

| Change | Verdict |
|---|---|
| The search for a defect got 1,500 seeds instead of 400. | Weaker, and restored: 9 of the first 400 seeds reveal a rejoin of two empty disks. |
| `skipped-sync` also disabled the wait for two lost disks. | Weaker, and replaced. Alone, it violates some check in 414 of 500 seeds, but `Durability` in only one, because the shards wait. The test now requires the stall from the defect alone, and the loss from both. |
| The fourfold burst compares with its own peak. | Still weaker. Its seconds complete 100,775 and 105,489 transfers, and the original required 103,500 of each. |
| The scheduling model counts at most 25,000,000 fuel per iteration. | Weaker, with a cause: it has one thread, and an extended turn has its own. Only the endless turn needs the cap (a p99 of 210 ms without it, against 8 ms). The model no longer shows that such a turn leaves the worker's thread. |
| Four floods together no longer bound the p99 at their ledger. | Weaker. The assertion left with the mechanism that met it; no honest call may be refused. |
| The harness resends a session's commands in one frame. | Weaker, with a cause: a real client does that. First transmissions are still lost and reordered one by one. |
| `crash_before_the_first_sync_does_not_count_as_a_lost_disk` | Expects the recovery again. It uses an added shard, because a formation now waits for every first sync, which has its own test. |
| The recovery of channels, the random schedules of inboxes, the models, the simulator's saved maps, the choice of damaged files, and a token holder's flood | As strict, or stricter |
| The benchmark's repeated offers, `oversized_native_code_is_refused`, and the test without a control quorum | As strict: only the order or the set-up changed. |

Reading the ledger's idempotency keys found one fault. Closing a purse forgot its revocation, so a revoked reference could repeat a keyed
withdrawal and get the new purse. The checker now repeats keyed transfers from two sessions, but it revokes no purse, and would not have found that.

Local runs then raised three alarms, none of them a broken guarantee:

- **A purse lacked one fee**, once in six runs. The read followed the offers' receipts, but a fee has none, and was still between two partitions.
  The workload now waits for the fees before that read, which must still be exact.
- **A replacement exited as superseded**, twice. The replaced node had joined less than 2 s before, and had finished no rejoin, so it also counted as a
  process on an empty directory. It had never voted. The fault now waits until the node has a replica.
- **A contract answered nothing for 59 s.** The first guess was a stuck upgrade. It was a slow one: a large heap is transferred at its account's
  rate, and each new leader starts again. In a debug build with a fault every few seconds, one took 117 s, and then succeeded.

## Version 0.2.0 on real machines

A debug build of 2aa6163 ran on five two-core machines, with a spare machine and a client, for 190 s at the default scale. The checker had
`--rotate-admin-token`, `--change-membership` and `--permit-full-disks`. Replacements used host names, as above. It was the only run, and had no violation.

| Second | Fault |
|---|---|
| 5 to 35 | Power loss on one node, a pause of 6 s, and a partition of two nodes from three for 8 s |
| 40 to 78 | A disk is filled to 91% (88% by its node's power loss). Meanwhile the founder's clock is a day ahead for 32 s, with a kill. |
| 86 to 104 | A paused node is replaced, and resumes 12 s later while a third is paused. |
| 112 to 131 | A one-way partition for 6 s, then power loss on all nodes |
| 146 to 162 | A node that only the client reaches is replaced, and the partition heals. |

| Promise | Evidence among 1,354,708 calls |
|---|---|
| P1 | 595,741 adds, 3,341 heap verifications and 3,155 trapped turns |
| P2 | 864,135 messages between vats, and 4,886 calls that a client's crash interrupted |
| P3 | 43,571 balances and 516 audits |
| P4 | 10,601 paid offers, 3,930 cancelled and 4,953 expired, none of them early; 230 settlements of three offers |
| P5 | 42,823 refusals of 21 kinds, and 44 rotations of the administrator token |
| Idempotency keys | 2,121 repeats of a successful transfer, 582 of a failed one, and 189 conflicts |
| Upgrades and membership | 412 upgrades and 158 that had to fail, 9 added shards and 9 drains |
| Fencing | Both replaced processes exited as superseded within a second of their return. The one that was started again refused its directory. |
| Liveness | Every call was answered, the slowest after 45 s. |

`kenvat status` named the wrong clock and the full disk. The last of its three runs was refused, probably because the token was rotated just after it
had read the profile. The run did not cover backups, damaged files, evictions, the grid, or keys of anything but transfers.

## Ledger programs, reports and restores, for 0.4.0

No history had `issue`, `redeem`, `deposit`, freezes, seizures, spending limits, closed purses or diverted payouts, and none compared statements, the feed of
settlements, the usage counters or a restore with the receipts. The existing workloads reveal their order by avoiding contention, which is where a ledger
over several shards can go wrong. So the new workload uses the search that the design had rejected, and keeps it small: each program has a new ledger with four
purses and about 20 calls. Reads that match are placed at once, and states are memoized.

A freeze and a revocation have no single moment: a shard refuses before the answer, and a transfer that has left a revoked purse still arrives. Their
refusals are checked against intervals, and only the successes enter the search.

The model needed four corrections, two of which the manual needed too:

| Assumption | Finding |
|---|---|
| The serial order keeps each caller's order, as the guarantees said. | By its code, rule 1 of the ledger orders only calls that share a purse, and lets a call start once the earlier one has *sent* its credit. Another caller can see the second of two pipelined transfers first. The page on order had not promised more; the guarantees now say the same. The check keeps the whole call order while one caller is active, and otherwise that of reads and refusals with the calls that name their purse. |
| A single caller gets exactly the answers of its call order. | In 1 of 1,551 programs, a read that waited for a reservation included the payout of a *later* offer in the same ledger. That was a [bug](bugs/read-includes-later-payout.md), and the model now orders a payout after the earlier calls of its destination. |
| The repeat of a key waits for its caller's earlier reads, like the first call. | It is answered at once, which cannot change its answer. In 1 of 11,780 programs, that had ordered two reads of different purses through it. |
| Closing a purse with a balance gives `InvalidArgument`. | It gives `Forbidden`, like a freeze. |

### The question for separate machines

Does a confirmed turn of 0.4.0 survive a real power loss of a node, a zone and all nodes at once? A killed process keeps its unsynced writes, so one machine cannot
show a missing sync. The last such run was of 0.2.0, before zones, the native ledger and the feed. Six two-core servers in three zones and one client suffice.

The simulated power loss of those machines keeps direct writes, and the log uses direct I/O, so the earlier runs cannot have lost a log frame. This time most
processes get `EINVAL` for `O_DIRECT`, and use the buffered fallback. A control run, in which syncs do nothing, must lose data.

A release build of 82793a30 ran for 400 s with `--programs 32 --rotate-admin-token`. It was the only run, and had no violation.

| Subject | Result |
|---|---|
| Faults | 41 power losses: 9 of a node, 19 of a zone and 13 of all nodes. Some struck during the 7 partitions, during a recovery, or at 400 disk operations per second. |
| Processes | 131 starts, 97 of them with buffered I/O. None exited or logged an error. |
| Calls | 2,020,912, all answered, the slowest after 18 s |
| P1, P2 | 625,435 adds, 5,719 heap verifications and 982,084 messages between vats |
| P3, P4 | 57,494 balances, 14,267 paid offers and 412 fills. `kenvat audit` then found all 4,120 ledgers balanced. |
| Programs and reports | 4,107 programs with 646 deleted accounts, 8,068 settlements in the feed, and 670 usage reports |
| Control | Without syncs, one power loss of all nodes lost committed state, and shards refused to serve for that reason. Its checker had already ended, so this shows only that the fault drops writes. |

After the last fixes, a release build of 1d3385e8 passed the same 41 power losses and 7 partitions in its only run: 1,950,093 calls, the slowest after 20 s, no violation, no exit or logged error in 131 starts (102 buffered), and all 3,350 ledgers balanced.

### Local runs

Release builds on a shared machine with a load average of 40 to 90, with all kinds of faults that the cluster permits.

| Nodes × workers, zones | Faults | Calls | Programs | Restores | Result |
|---|---|---|---|---|---|
| 6 × 1, 3 | 66 | 661,669 | 2,923 | 0 | No violation |
| 4 × 1 | 30 | 105,992 | 470 | 3 | No violation |
| 6 × 2, 3 | 100 | 1,673,903 | 11,780 | 3 | The false alarm about a repeated key, above |
| 6 × 1, 3 | 90 | 1,086,007 | 10,884 | 2 | No violation; with deleted accounts |
