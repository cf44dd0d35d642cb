# Machine code for cold modules

## Problem

Guest code and the sandbox took 53 of a swap's 147 µs, and the interpreted agents and issuers 18 of those. Compiling an agent with
Cranelift takes 100 ms, which most of 30,000 modules never earn back.

All times below are from one shared host (32 virtual Zen 5 cores) with a load of 40 to 150, on which consecutive runs differed by
up to 50%. Variants of one comparison ran at the same time unless it says otherwise.

## Why an interpreter is slow here

An agent's turns use about 700 register instructions. A warm one took 6 to 7 µs on `wasmi` and on our own interpreter. The guess
was the quality of the handlers. A loop over a fixed random program with 32 trivial opcodes showed the real cause:

| Instructions in the program | 256 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|
| ns each, with a jump table | 1.3 | 1.4 | 10.3 | 13.2 |
| ns each, with a tree of comparisons | 2.1 | 2.1 | 2.2 | 14.9 |

A turn is mostly straight-line code, so each dispatch needs its own entry in the branch predictor, and a swap has more of them than
it holds. No interpreter avoids that.

## Options

| Design | Result |
|---|---|
| Superinstructions | Not built. Even half as many dispatches would leave 3 µs. |
| Cranelift sooner | Worse. Its code for a cold agent took 10.8 µs, against 9.5 interpreted, probably because it lies scattered among error paths. |
| Wasmtime's baseline compiler | Not built. It compiles whole modules into mappings of their own, so it has the same cache misses. |
| Sharing equal functions or data between modules | Not built. It would gain on the benchmark's near-identical modules, and little on real ones. |
| **Templates for the instructions that have run** | Chosen |

The interpreter marks each instruction that it reaches. The generator copies a template for each marked one, on the interpreter's own
frames. Anything else, including every trap, is an exit to the interpreter, so the templates need no signal handler and no
semantics for the rare cases. An agent's code has 700 instructions in 10 KB, small enough to prefetch whole.

The price is about 1,000 lines that emit machine code, for x86-64 only. `generator.rs` lists what that code can access, and the tests
compare every operator, generated contracts and `wasm-smith` modules across all engines. Its bounds checks are plain branches, as
an interpreter's are, without hardening against speculation. The code lives in a memory file, because one mapping per module would
exceed the limit on mappings, and each `mprotect` would interrupt all workers.

`profile_swap`, in µs. The engines of one row ran one after another.

| | Interpreter | Path code | Cranelift |
|---|---|---|---|
| An agent's two turns, warm (`profile_swap 1`) | 9.0 | 2.1 | 1.7 |
| The same in 200 markets, where the first turn is cold (`profile_swap 200`) | 15.5 | 5.3 to 7.3 | 14.0 |
| All ten turns of a swap, warm | 57.2 | 12.6 | 10.2 |

Since path code loses so little, its fuel counts an eighth towards a compilation by Cranelift.

## The roofline

A swap's ten turns take 6.3 µs when everything is warm and the host is quiet. In 200 markets they touch about 70 KB of cold memory:
15 KB for the agent, 4 KB for each trader, and scattered lines on about ten pages of each ledger. They then took 18 µs: 10 in the
ledgers, 4.8 in the agent and 3.3 in the traders. The excess is cache and TLB misses, not instructions.

| Change, by itself, in 200 markets | Effect per swap |
|---|---|
| Prefetching the path code | 2.2 µs less |
| Prefetching the blocks that a mapped heap's last turn wrote (built earlier) | 3.5 µs less |
| Prefetching Wasmtime's store and instance of a mapped heap | 0.5 µs less |
| The same for the blocks of the last two turns | 0.3 µs less. Dropped: the benchmark's strict alternation of two methods favors it. |
| Prefetching a mapped heap's constants (built earlier) | Nothing. Removed. |
| Prefetching an agent's constants | Nothing in the turn itself. Kept, since the scheduler now prefetches one vat ahead. |
| A huge page for every mapped heap (an experiment without correct bounds) | 1.3 µs less |

Three changes could not be resolved in a cluster's profile, where the sandbox with its guests kept about 30% of the samples: one
control memory per executor instead of one per heap, opening the top 2 KiB of the stack without host calls, and omitting repeated
bounds checks from path code (5.0% of the samples before, 4.6% after). The first was expected to gain 2%. It stays because it also
saves a memory area and 8 KiB per mapped heap.

## What remains

- Ledgers could share huge pages only without guard regions, so Cranelift would need a bounds check on every access. By the last row,
  that gains at most 1.3 µs, and the checks would cost some of it.
- A cluster that ran everything as path code, with no Cranelift at all, settled as many swaps per CPU-second in one noisy pair of
  runs (7,240 against 6,900). A [later experiment](cache-misses.md#wrong-guesses) did not confirm that.
- Mapping a large heap no longer touches its pages, so the job that does it could go. It also bounds how many large heaps an
  account loads at once, which would need another mechanism.
