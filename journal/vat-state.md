# How a vat's kernel state is stored

## Problem

Beside its heap, a vat has references, queued messages and timers. They must add little to the log of a swap, use bounded memory, and not slow a failover. The alternatives below were rejected by calculation; only the chosen designs were built.

## Choices

**C-list.** A key per slot would be 20 million keys per replica for the purses alone. Slots are 32-byte entries in patched pages instead, like a heap, so a trader has one key. A kept slot logs a 24-byte record and a freed one 8 bytes. Slot names have a generation, so a stale name is refused. A stored generation counter would cost log for every right to reply, so the counter starts at a random value on each load. A stale name then matches with probability 2⁻³¹, and only a reference that the same vat holds.

**Inbox.** New messages go into one array per shard, and only those left at the end of the batch are stored, keyed by sender and sequence. A queue head per sender would need memory for every sender, so the reader scans round-robin from a cursor. Sending every new message to disk while any is spilled has a trap: under constant input some message is always uncommitted, so spilling never ends. Uncommitted messages therefore stay in a tail that the reader takes over when it catches up.

**Timers.** One index per shard, ordered by deadline, lets a vat with many simultaneous timers delay all others. Timers are keyed by vat, with one lower bound per vat that is raised only when it has passed. A due timer is then an ordinary input of its vat.

**Time.** The shard stores a limit 10 ms ahead, so that most batches need no write. Stopping time while the wall clock is behind would stop every escrow's deadline, so it runs at half speed.

**Upgrade.** Undoing every `Export` turn would force the contract to serialize its cursor. Instead, the old heap's changes are never written, and a failed upgrade reloads the vat. The transfer must therefore wait until the vat's earlier turns have committed.

**Retried inputs.** At first every pre-admitted call or reply between system contracts was kept if its turn failed. A third party can aim those at a ledger, as an agent or with a forwarded right to reply, so any decoding trap would have blocked payouts. Only calls to the peer object are kept now.

## Figures

From `crates/core/kernel/tests/vats/measurements.rs`: release build without LTO, state in memory, on a shared 32-core machine with a load average near 50.

A call that adds to a counter and replies, from delivery to the written batch, sandbox included, in batches of 32 (three runs):

| Vats, chosen uniformly | µs per turn | Log bytes per turn |
|---|---|---|
| 1 | 0.67, 0.75, 1.06 | 0.4 |
| 2,000 | 0.91, 1.41, 2.35 | 14.9 |
| 40,000 | 2.65, 3.64, 4.70 | 15.9 |

The profile is flat. Its largest kernel entries are the first accesses to the table, the vat's entry and its c-list.

With 2 million timers in one escrow (two runs): setting took 1.6 s and 18 log bytes each, the vat held 0.8 MB, a failover with its first call took 2.4 and 3.0 ms, and firing them all took 1.4 and 1.8 s.

The ledger with 4 million purses and 1,000 open holds was upgraded in 9.7 s (one run of `large_upgrade.rs` in `crates/modules`, on the interpreter, without a disk). Its messages wait for that time.

## Cache optimizations that gained nothing measurable

`kenvat bench swap --local-nodes 3 --workers-per-node 1 --scale 0.02 --shards-per-worker 16` under `perf`, three alternating runs each, with a load average of 45 to 70. No function of the vats module had more than 0.8% of the samples.

| Version | Samples in the vats module, % | In the sandbox crate, % | Swaps per CPU-second |
|---|---|---|---|
| Unchanged | 8.9, 8.7, 8.3 | 6.3, 6.4, 6.4 | 1,840, 1,663, 1,704 |
| Idle scheduler groups removed, first queued vat inline, quotas boxed | 8.3, 8.3, 8.7 | 6.3, 6.2, 6.6 | 1,672, 1,615, 1,649 |
| Also prefetching the heap blocks and the free slot at delivery | 8.6, 8.6, 8.6 | 6.6, 6.5, 6.3 | 1,663, 1,745, 1,804 |

The differences are within the noise, so neither change was kept. The workers were often preempted, which may have hidden the gain of prefetching; it is worth another try on a quiet machine at a larger scale.

## Checks of the tests

Four defects were injected together: forgetting a sender's position before its deletions commit, ignoring uncommitted timer changes, evicting before the commit, and starting an upgrade before the commit. The inbox, timer, eviction and upgrade tests each failed.
