# Converting Wasm ledgers

Versions 0.1.0 to 0.3.0 have stored each ledger as a vat. The ledger service must take over their purses, holds, keys and waiting
calls with the same ids. The code is in `kernel/src/migrations/ledgers/`, `ledger/src/conversion/` and `vats/src/wasm_ledger/`.

## The whole cluster stops

| Option | Cost |
|---|---|
| Convert each ledger while the others run | The service would speak three versions of the protocol between partitions, and a contract's calls would have two orders. |
| **Drain the old protocol everywhere, then convert** | One outage, which a new wire version causes anyway |

The stored modules finish their own messages in flight, so nothing translates those. Contracts, sessions and timers are paused meanwhile.
Flow control admits everything, because a receipt that waits for room at a paused contract would wait forever.

The root detects the end by freezing: an idle shard whose messages are all acknowledged saves that, and takes no input. If all freeze in
one wave, no message is left. Otherwise the root starts a new wave. Comparing counters between two waves was rejected, because a message
that flow control releases later could start new work after the second. The root's packets wait for a commit like all output, so a
backup taken during the conversion is consistent, and continues it.

A new shard cannot tell a new cluster from an old one, so it asks the root once before it takes input.

## The old state stays until all totals are equal

A module's own export is the source, because the layout of a heap depends on the compiler. The escrow's conversion saves each export turn.
This one saves none, so a failure leaves the heap as it was. The export is deterministic: a new leader repeats it, and skips the actions
that have committed. Each shard then scans what it has stored, and compares the units, items, purses and holds with the export's. After a
difference it deletes the new records, raises an alarm and retries. No shard resumes or deletes a heap before all have passed.

A ledger that was unbalanced before converts as it is. Refusing would keep the whole cluster down for something that no retry changes.
`unbalanced_converted_ledgers` counts them, and `kenvat audit` names them. For the same reason, a payout without a hold is discarded and
recorded instead of blocking the drain.

## Waiting calls are made again

An operation that waits for a verdict has had no effect. Refusing it would lose a one-way call, and would turn the conversion into an error
of the application. Each becomes a call again, with its right to reply, and enters at its caller's shard before anything resumes. A
deposit from another partition waits at its source, so it first returns to the partition that was called, whose later calls must follow it.
The policy may see a request twice. Only its second verdict counts. The state of 0.1.0 and 0.2.0 does not name the sender of a one-way
call, which then keeps its order with the first known caller of its account.

Charges are recomputed: a heap's growth was charged to whoever caused it, and never returned.

## What the tests found

| Case | Rule |
|---|---|
| An offer named a destination that was already revoked. The service checks that when an offer opens, and the Wasm ledger did at the payout. | The times of the old revocations are kept, and decide as before for the offers of fixed purses. |
| A ledger of 0.2.0 that lists itself twice passes a freeze to itself without end, so one tenant could stop the drain for good. | The drain refuses those five methods from a ledger to itself. |
| Only an upgrade released the holds that 0.2.0 had stranded. | Each imported hold is checked with its escrow. |

## Measurements

A debug build with optimization converted three nodes of 0.3.0 with four workers each, which had been killed under `swap --scale 1`. Three
more kills hit the conversion. It imported 29 million records in 33 s with at most 2.5 GB per node, and all 10,000 ledgers were balanced.
The release build of `45a862f5` repeated that on six nodes, on a tmpfs (`KILL_COUNT=3 scripts/bench-conversion OLD_KENVAT NEW_KENVAT 1 66500`). The cluster was healthy after 15 s, with at most 2 GB per node and
all ledgers balanced. It then settled 60,000 swaps/s between the converted purses at a p99 of 65 ms, without a rejection or a violation.

`KILL_COUNT=3 scripts/bench-conversion` repeated that with a release build of `81381939`, on six nodes of an overloaded host. It took 55 s and at most 1.7 GB per
node, the directories grew from 17 to 22 GB, and all 10,000 ledgers were balanced. A later run on the converted purses had no violation, but reached 4,600 of 20,000 swaps/s and had 78,000 rejected, at load averages near 200.

A converted purse stays on its ledger's shard, so [a swap between such purses costs more](ledger-speed.md#result) than between a trader's own.
A trader that withdraws its balances into new purses avoids that.
