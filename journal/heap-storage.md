# Where a vat's heap lives

## Problem

A process may hold 70,000 vats, and most turns find theirs cache-cold. An engine instance per vat takes several memory
mappings, of the 65,530 that Linux allows, and has its own cold stack, constants and page tables.

## Method

A temporary patch recorded every turn of one worker in `kenvat bench swap --local-nodes 3 --workers-per-node 1 --scale
0.03`: 100 ledgers, 200 distinct agent modules and about 3,700 traders. A temporary program replayed the turns against the
sandbox alone, and wrote 32 KB of other memory between turns. The host (32 virtual AMD EPYC cores) had a load average of 35
to 60, and consecutive runs differed by 30%. The variants of one comparison therefore ran at the same time on one core,
which left about 5% of noise. Figures are mean microseconds per turn in three such runs. Compare them only within a table.

## Options

**Point one instance at each vat's memory.** Rejected from the engines' sources, and not built. Wasmtime copies a memory's
base into the instance and refreshes it only on growth, and pooled heaps without guard regions need a bounds check on every
access. `wasmi` cannot change a memory's pointer, and fills the buffer with zeros when it creates one.

**Copy the vat into one instance (compact).** The vat is the list of 64-byte blocks that differ from the module's image. A
turn copies them into a workspace that many modules share, and erases them afterwards. A trader takes 4 KB and an agent 1
to 2 KB. The stack and the block map stay warm, and native code keeps its guard pages.

**A mapping per vat (mapped).** Nothing is copied, and the heap grows in place.

| | Trader | Agent, interpreted |
|---|---|---|
| Compact | 4.0, 4.7, 4.5 | 15.5, 18.8, 17.8 |
| Mapped | 7.3, 7.7, 7.2 | 15.9, 17.1, 15.6 |

Both are kept, because copying cannot serve a large heap. With the threshold at 64 KiB, the ledgers that were still compact
took 18.1, 15.0 and 14.9, against 8.6, 6.9 and 6.8 for the mapped ones. With 4 KiB, the traders that became mapped took
8.3, 7.9 and 8.5, against 4.8, 4.6 and 5.3 for the compact ones. The threshold is 16 KiB.

## Cold turns

| Change | Mapped ledger before | After |
|---|---|---|
| SSE2 block comparison, and a separate barrier path for one store | 9.8, 8.8, 9.6 | 9.5, 8.6, 9.6 |
| Prefetch the stack chunks and the first 16 blocks that the vat's last turn wrote | 9.5, 8.6, 9.6 | 7.7, 6.8, 7.8 |
| Also prefetch one turn ahead (dropped: it slowed warm heaps by as much) | 6.5, 7.0, 7.2 | 6.4, 6.7, 6.8 |
| Do not zero the stack (only to learn its cost) | 6.1, 7.4, 7.0 | 6.1, 7.3, 6.5 |

Callgrind attributed 1,500 instructions per turn to the barrier's slow path, so the first change looked important. It was
not: the time is in cache and TLB misses.

A heap of 4 MiB or more asks for huge pages; the gain was not measured. A typical ledger of 280 KB cannot use them, because
its guard region starts at its last page.

## Deltas per turn or per batch

A heap accumulates a mask of changed words per block, and encodes it when the kernel asks. One run each, with batches of
consecutive turns of the worker, and 10 bytes counted for each patch's key:

| Turns per batch | 1 | 8 | 32 | 128 |
|---|---|---|---|---|
| Log bytes per turn | 127 | 116 | 114 | 111 |
| Encoding, ns per turn | 175 | 199 | 251 | 465 |

Merging saves less than expected, because few vats run twice in a batch, and after a long batch the heaps have left the
first-level cache. It is kept because the saved bytes would be sent, logged and applied on three replicas. The same call
gives deltas per turn.

Commit `be7684f` encodes after each turn. On a saturated cluster (`--local-nodes 3 --workers-per-node 4 --scale 0.05`, a shared
machine), a switch alternated the designs every 2 s:

| Encoding | Swaps per CPU-second | kB of log per swap, all replicas, first two phases |
|---|---|---|
| Per batch | 5,900, 6,810, 6,940 | 5.6, 6.2 |
| Per turn | 5,990, 6,660, 7,200 | 6.6, 6.6 |
| After a vat's consecutive turns | 6,100, 6,710, 7,370 | 5.9, 5.8 |

The CPU differences are smaller than the drift of the run, so the choice stands.

## Later changes to the turn path

Shares of the saturated workers' samples, in one profile before and one after all three, on a shared host. Swaps per CPU-second
went from 7,230 to 7,030, which is within the noise, and other changes lay between the two.

| Change | Before | After |
|---|---|---|
| A drain reads only the changed blocks of a compact heap | 2.6% | 1.8% |
| A turn borrows its message instead of moving it (`memmove`) | 8.5% | 7.4% |
| A reused buffer for methods and payloads (removed; commit `ee6023e` has it) | 1.2% in the allocator | 1.3% in reference counts |

## Memory per vat

`crates/core/kernel/tests/vats/memory_use.rs` counts what dropping 2,000 vats frees. Each has a reference and a timer. Storage's caches
and the module, which is estimated at eight times its size, are not included.

| Vat | Bytes | Beyond its heap |
|---|---|---|
| Evicted | 71 | |
| Compact, with 16,000 bytes written | 22,458 | 6.3 KiB |
| Mapped and interpreted, with two 64 KiB heap pages | 161,257 | 29 KiB |

The interpreter touches every page of a mapping, so the last vat also pays for the one of its two pages that it never wrote.

## Mistakes

- The control memory first lay just below the guest memory. Wasmtime assumes a 4 GiB reservation for every memory, and
  panicked when a fault address belonged to two. It now follows the guard region.
- Neither engine can shrink a memory. A workspace's instance is replaced after growth. A mapped heap keeps the pages of an
  undone growth, since `wasmi` would zero the heap on instantiation, so `memory.size` reads a register and the barrier
  checks stores against it.
