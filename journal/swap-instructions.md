# The instructions of a swap

## Problem

[Earlier work](cache-misses.md) held that a swap's time in the kernel is cache misses, and [estimated](kernel-turn-cost.md) 1,500 instructions for each input. The instructions had never been counted.
**A swap takes about 200,000, or 12,000 for each delivery.** At two per cycle and 3 GHz that is 33 µs, of about 47 µs that the kernel threads take in a saturated swap.

## Method

A temporary program ran the standard workload on the harness's kernels in one thread, with virtual time: 54 ledgers with policies and items, a module for each agent, cancels and expiries.
Each shard got six swaps per slice, as at `--rate 66500`. It measured only the calls of `Shard`. The builds were optimized, but had no execution profile.

| Figure | How | Limits |
|---|---|---|
| Instructions and misses | Callgrind, with a last cache of 1 MiB. 16 shards, 1,000 traders and 100 agents. The counts repeat. | Traders ran as path code, because Valgrind rejected Cranelift's. The profile would remove some calls and copies. |
| Time | Up to seven variants took turns on one core, for one round each. The figure is the interquartile mean of their ratios over 700 to 1,100 sections. | Equal variants differed by 0.5%. The host was overloaded, and a swap took 100 µs and more. |

Valgrind runs path code only if each write to the arena discards its translations, and has address space for 30 guest memories.

## Where they go

At 10f133e6, of 221,700 per swap:

| Part | Instructions | Times per swap |
|---|---|---|
| Guest code and its calls of the host, without syscalls | 32,000 | 6.8 turns |
| Generating path code, which ends after the warm-up | 4,000 | |
| Syscalls | 13,000 | 17 |
| The rest of the sandbox: the heap's copy, the comparison, the stack's erasure | 12,000 | |
| The rest of a turn: scheduling, limits, references, charges, sending, the checkpoint | 40,000 | |
| The ledger service, with its sending | 33,000 | 4.5 messages |
| The escrow, with its sending | 26,000 | 3.3 |
| Sessions | 12,000 | 2.2 requests and replies |
| Routing, measuring, inboxes and checks of flows | 15,000 | 17 deliveries |
| Loading records ahead | 10,000 | |
| Receiving and sending packets | 9,000 | 2.4 |
| Writing and committing batches | 9,000 | 0.2 |
| Queues of input, and the fixed work of slices | 7,000 | |

The largest functions are `memcpy`, with 9% in 609 calls, and the varints, with 6%. No other function of the source has 2%, and no loop is long. The code that runs is 550 KB, so a swap misses the
32 KiB instruction cache 12,000 times. It misses the 1 MiB cache 1,570 times, and 740 of those are instructions.

## Changes

| Change | Instructions per swap |
|---|---|
| Deliveries and sends pass a message by reference. A function that borrows a parameter and then moves it copies all 248 bytes. | -2,300 |
| Path code has templates for sign extensions, counts of zeros, right rotations and signed comparisons | -3,700. Where traders are compiled, only the agents' third of the turns gains. |
| An append to the inbox of a loaded vat ends no measured step, and the meter compares integers: 13 readings of the clock instead of 19 | -1,800 |
| Varints of nine or ten bytes, such as the ids of purses, take no loop | -1,700 |
| A purse's last chunk of items is found by hashing | -400, and 4 misses |
| A vat's slots next to its free one are prefetched | +300. Their misses had 0.6% of the time; the gain was not resolved. |
| A turn reads its quotas without copying them | -500 |
| A short reply's payload waits in the output gate, and not in an allocation that another thread frees | That allocation had 0.3% of a node's samples. |

The first six rows took a swap from 221,700 instructions to 211,100, together with 1,000 that the accounts' index of overrides saved. Later fixes added 2,500, so f9cce2e6 has 213,100, against 211,700 in 0.4.0.
**Time followed less:** the second and third rows gained 1% to 2%, and f9cce2e6 takes 6% longer than 0.4.0. [The cost of the fixes](cost-of-fixes.md#later-fixes) has the likely reason.

## What failed

| Experiment | Time | Conclusion |
|---|---|---|
| Evicting the whole 1 MiB cache before every slice; every second; every eighth | +3.2%; +2.6%; +1.8% | Small slices are not slow for being cold. Little survives from one to the next anyway. |
| That, and then prefetching all 550 KB of code | +4.2%; +3.9% | The prefetch costs more than the misses. |
| Prefetching the `Shard` and its ledger service before a slice | +0.9% | |
| The non-temporal hint for heaps and images; also for path code | -0.2%; +0.5% | |
| Huge pages for path code, by `MADV_COLLAPSE` | +1.3% | They save 40 ns of a 210 ns miss at that size. |
| `memcpy` without `rep movsb` | None | |
| Unrolling the loops that prefetch | No fewer instructions | The compiler does that. |
| `Message::take` as one `mem::replace` | Up to three calls of `memcpy` | Moving each field takes none. |

## Not built

| Option | Bound, of the kernel's time | Reason |
|---|---|---|
| One record for an account's quotas, budgets and flows | 2%: their first loads | Budgets belong to a thread, and accounts to a shard. |
| A client's method and payload inside its `Command` | 2%, with the worker's share | `Command` is part of the Rust client's API. |
| Shorter ids in messages | Under 2% | They already have five or six bytes. |
| Dropping a heap's freed blocks, which are over half of a trader's 57 to 85 | 2% | The guest would have to erase them, which adds to the log. |
| Decoding a ledger's message once, and not also ahead | 0.7% | |
| Compiling for x86-64-v3 | Not measured | The executable would not start on older processors. |

## What stands in the way

The limit of 25 µs has 7.5 µs for guests and deliveries, which is about 45,000 instructions. No change of one part gets there: a turn costs 10,000 instructions beside its guest's, and an offer 8,000 in the ledger, in hundreds of checks, charges
and encodings of about 50 each. It would take a second, specialized path for a plain swap, which repeats the rules of the general one.
