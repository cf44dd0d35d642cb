# The cost of guest code

## Problem

A swap is 13 Wasm turns. Each changed heap word is logged on three replicas, and cold agents are interpreted. With the
first SDK, a swap changed 1,068 bytes of heap, 600 of them in the two traders' `async` tasks.

## Method

`profile_swap` runs the turns in the sandbox alone. Its times were useless for small changes: the machine had a load of
50 on 32 cores, and the same modules measured 12.8 and 21.0 µs per swap compiled. Fuel is no substitute, being about
four times the executed instructions. The counts below are executed Wasm instructions, from a throwaway script that
added a counter to each basic block.

| Change, each on top of the previous | Instructions per swap | Of these, the agent | Changed bytes |
|---|---|---|---|
| First version | 38,464 | 3,990 | 1,068 |
| Straight-line decoding of arrays, inline name comparison, short heads without a call (no LTO) | 33,430 | 3,523 | 1,068 |
| 384-byte input buffer instead of 8 KiB (no LTO) | 33,401 | 3,519 | 1,056 |
| `trade` uses `relay` instead of `await` (no LTO) | 27,687 | 3,519 | 484 |
| LTO restored | 26,151 | 3,219 | 468 |

- The small buffer saves no instruction. It saves the sandbox from clearing 8 KiB of stack in each turn, which was too
  small to time here. The first guess, that unused stack is free, was wrong.
- `relay` uses the slot of the right to reply as the call id. The trader still runs a turn for its receipt, decodes it and
  counts it, but allocates nothing. An `await` costs about 300 changed bytes and 2,900 instructions more per call.
- Three rows lack LTO by accident: a Cargo configuration in a parent directory overrode the manifest's profile, which also
  broke reproducibility. The build now passes the manifest as `--config`.

End to end (`bench swap --local-nodes 3 --workers-per-node 1 --scale 0.02 --shards-per-worker 16`, first and last modules
alternately, load about 45):

| Modules | Log bytes per swap and replica | Swaps per CPU-second |
|---|---|---|
| First | 2,869, 2,852, 2,854 | 1,925, 2,341, 1,881 |
| Last | 2,113, 2,109, 2,119 | 2,055, 2,089, 2,365 |

The log shrank by a quarter. The CPU difference is within the noise.

## Size

The agent is 25.9 KB and the issuer 28.9 KB. Compressing relocations saved 8%. `opt-level = 3` instead of `"s"` saved the
agent 6% of its instructions for 2% more code, and the system contracts 2% for 5 to 11%. The examples use `"s"` and the
system contracts 3. `std` costs less than expected: the counter, which uses it and `async`, is 26.3 KB.

## Cache misses

Compiled guest code takes 8.9 µs per swap when it is warm, but had 12.5% of the nodes' samples, and six addresses had a
fifth of those. The guess was the walks through the escrow's offers and through each contract's accounts, so both maps
now have buckets. In the same change the SDK stopped calling its executor in turns that woke no task, which saves 96
instructions. Three runs of each, interleaved, on a shared host (3 nodes with 2 workers, scale 0.05):

| | Compiled guest code, share of samples | Log bytes per swap | Swaps per CPU-second |
|---|---|---|---|
| Trees | 12.8%, 12.6%, 12.8% | 2,002, 2,000, 2,000 | 6,800, 6,220, 6,260 |
| Buckets | 11.9%, 11.4%, 11.8% | 1,992, 1,994, 1,988 | 6,429, 6,783, 6,542 |

The gain is about 1% of the CPU, which the last column cannot resolve. A trace of every instruction of the agent's turn
showed no further waste of that size.

## The ledger's turns

`profile_swap` gives the ledger's four turns about 6 µs, which is a twentieth of a swap. Times were within the noise of a loaded
host, so the table has fuel. 4,000 of each figure is the fixed price of one message.

| Ledger | `make_offer` | `pay` |
|---|---|---|
| 0.1.0 | 10,659 | 7,076 |
| With partitions, separate pools and revocation | 11,246 | 7,194 |
| `make_offer` builds no queued operation unless it must wait | 11,250 | 7,194 |
| The checks and balance changes are inlined, without the previous row | 11,314 | 6,922 |
| Both, which is kept | 10,074 | 6,922 |
| Also testing for `make_offer` first in the dispatch | 10,102 | 6,950 |

Neither change helps `make_offer` alone. The turns write 64 and 36 bytes of heap, against 56 and 32 before. Each has two or three
host calls: the input, the message, and for an offer the account's quota, which the kernel can lower at any time. A cache of it was
not built, because checking its age would cost the same call.

## What remains

Reading and writing CBOR heads is about 30% of the remaining instructions, partly because Wasm has no byte-swap
instruction. A fixed layout between ledger and escrow would avoid some of it, at the price of a second codec; it was not
built. The codec is our own because references need a side table with single ownership and output must stay on the
stack. It was not timed against `minicbor`, but a property test checks that both give the same bytes.
