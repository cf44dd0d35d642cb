# One engine or two, and when to compile

## Problem

A node must serve 2,000 distinct modules within seconds of a failover, and run its busy ones at native speed.
[heap-storage.md](heap-storage.md) describes the measurements. The host was shared, so compile times vary twofold.

| Module | Size | Load | Compile | Interpreted turn, µs | Native turn, µs |
|---|---|---|---|---|---|
| Escrow | 88 KB | 3 to 4 ms | 160 to 210 ms | 13.2, 14.5, 14.2 | 3.1, 3.7, 3.7 |
| Ledger | 225 KB | 6 to 10 ms | 360 to 600 ms | 18.5, 19.7, 19.0 | 6.1, 7.4, 7.0 |
| Trader | 62 KB | 2 to 3 ms | 115 to 150 ms | 17.9, 19.5, 19.2 | 4.0, 4.7, 4.5 |
| 200 distinct agents | 29 KB | 1.0 to 2.2 ms | 73 ms | 15.5, 18.8, 17.8 | 9.8, 10.7, 9.1 |

The native agents' replay started later, after compiling, and so had less competition for its core than the others.

The interpreter alone makes the shared modules 3 to 4 times slower. By extrapolation, Cranelift alone needs 146 s for 2,000
agents, and the interpreter 2 to 4.4 s, plus 0.5 to 1 ms of lazy translation in each first turn. Both engines are kept.

Both single-engine designs are on main, as `ExecutionMode::Interpreted` and `Compiled` (for example in commit `a441caf`), because the
differential tests need them. On a saturated cluster (`--local-nodes 3 --workers-per-node 4 --scale 0.01`, a shared machine):

| Engines | Swaps per CPU-second, 3 to 5 s after the load starts |
|---|---|
| Both | 8,260, 9,230, 7,990 |
| Interpreter, in alternation with that | 4,620, 3,660, 4,710 |
| Cranelift, one run with only 300 modules | 4,240, and 8,820 in the next 2 s. Its set-up took 5.1 s instead of 2.5. |

## Promotion

In a running cluster, interpreted agents took 26 µs per turn and compiled ones 6, which suggested compiling early. That was
selection bias: the compiled agents were the warm ones. A warm turn takes about 3.5 µs interpreted and 1.3 native, and the
rest is cache misses on the module's own code, which native code has too. Compiling saves 2 to 6 µs on a turn of 7,500
fuel, so a module is promoted after 2 fuel for each nanosecond of its estimated compile time. For an agent that is about
8,000 turns.

`wasmi`'s `indirect-dispatch` feature shrinks its bytecode: agents went from 19.8, 19.1 and 20.2 µs to 17.9, 17.2 and 18.4.
Building the contracts with `opt-level = 3`, or passing them through `wasm-opt -O3`, changed nothing outside the noise.

At scale 0.08, `wasmi` takes 8.4% of the saturated workers' samples. Of that, 2.5 points are in `call_internal`, waiting for the
callee's entry and its first instruction. Sharing functions between modules cannot help the benchmark, whose variants differ in
every function. Not tried: prefetching the bytecode, whose addresses `wasmi` does not expose,
and huge pages for native code, which Wasmtime maps separately for each module.

## Modules built to compile slowly

The first guard was an estimate of compile time, capped at 10 s. It was wrong by up to 28 times, and it ignored memory:

| Function | Size | Time | Peak memory |
|---|---|---|---|
| 4,000 `br_if` past 500 changed locals | 24 KB | 2.0 s | 272 MB |
| 1,000 nested loops around 500 locals | 11 KB | 5.3 s | 901 MB |
| A `br_table` of 20,000 targets past 1,000 changed locals | 36 KB | 25 s | 2.1 GB |
| 5,000 products, each reused after 5,000 branches | 122 KB | Stopped at 60 s | |

Memory follows control flow edges times live values, at about 100 bytes per pair. The last row has two locals: the optimizer
itself keeps the values alive. A function may now have 3 million pairs, counting every instruction result. A module that
passes only when locals and operands alone are counted is compiled without optimization, which took 0.14 s for that row.
Of 15 hostile shapes, the worst that still compile took 2.4 s and 291 MB. A module with many such functions can occupy the
background thread for about a minute (extrapolated).

So there are two threads. At 1 µs per pair, a little above the worst measured cost, the example contracts could take 0.4 to 1.8 s.
Modules above 2 s go to the second thread, and accounts share each queue by that bound. A child process with limits on time and
memory would also stop shapes that the estimate misses. It was not built.

The ledger has 5.4 million pairs. System contracts are trusted, and always optimized.

## Limits instead of estimates

Both estimates were beaten by valid modules. A function of 21,000 empty blocks with 16 parameters (63 KB) has no edge that the
estimate counted, and took Cranelift over 12 GiB. A branch to a loop with 64 parameters takes 4 bytes and made `wasmi` emit 64
copies, so a module of 1 MB took 260 MB and counted as 8. A better estimate would only wait for the next shape.

**Cranelift** now runs in a child process, under `RLIMIT_DATA` and `RLIMIT_CPU`. The estimate and the unoptimized mode are
deleted. The lane follows from what happened: a module that exceeds 2 s is queued again for the idle cores. A module with a trivial
function takes 12 to 17 ms this way, on a host with a load of 90, and the agent 110 ms.

| Alternative | Objection |
|---|---|
| `fork` without `exec` | Unsafe with threads, and it copies the page tables of gigabytes. |
| One long-lived child | Limits on CPU time are per process, and one module's fragmentation would fail the next. |
| A hook in the global allocator | It cannot unwind, so it can count but not stop. |

**`wasmi`** neither reports its memory nor stops at a limit, and a refusal must be the same on every node, which rules out
measuring a trial load in a child. It is replaced by an interpreter of about 1,300 lines without `unsafe`. Its numeric functions
still come from `wasmi_core`, and `wasmi` remains the reference in the tests. A branch moves any number of values with one
instruction, so the code is linear in the module by construction. It also needs no instance, which removed three workarounds: the
zeroing of a heap at instantiation, the memory that stayed readable after an undone growth, and a register for `memory.size`.

`module_cost`, on that host:

| Module | Bytes | Kept bytes | Load, ns per byte | Cranelift |
|---|---|---|---|---|
| Agent | 32,793 | 92,585 | 117 | 110 ms |
| Ledger | 231,129 | 586,489 | 93 | 629 ms |
| 17,000 branches to a loop with 64 values | 69,128 | 479,584 | 218 | 220 ms |
| A branch table with 17,000 such targets | 18,134 | 292,590 | 1,141 | 45 ms |
| 17,000 blocks with 16 values | 51,385 | 52,041 | 94 | Stopped by the memory limit after 291 ms |
| 17,000 calls with 16 values, a shape that nobody had tried | 34,385 | 443,041 | 179 | The same after 1.9 s |

The kept bytes do not include the room for [path code](path-code.md), which came later. The new interpreter was expected to be
slower than `wasmi`, since it has one `match` and bounds checks. A swap's turns took 110 µs against 123: both are bound by
mispredicted dispatches.

## Native frames

The stack limit counts a function's locals and operands, but Cranelift reuses equal expressions and so keeps any number of values
in a frame. A recursive function with one local, which stores 300 products before and after its call, counts 96 bytes and takes
2,464. Its deepest recursion succeeded on the interpreter, and overflowed the native stack once the module was compiled.

The node now reads each frame's size from the stack check in its prologue, and refuses a module whose frames could exceed the
native stack before the counted one. That module stays on path code. Of the 3,367 functions in the repository's 19 modules, the
largest ratio of native to counted size is 3.0, so the native stack grew from 4 to 6 times the counted one.

| Alternative | Objection |
|---|---|
| A larger native stack alone | A frame can take hundreds of KiB, at a depth of thousands. |
| Repeating the turn on the interpreter | The host has already handled its syscalls. |
| Compiling without optimization | It slows every module, and the register allocator still promises no bound. |
| Limiting only the functions in a cycle | Not built. Nearly every Rust function reaches an indirect call, through its panic paths. |

The check first ran in the compiler process, where it failed every compilation: it maps the code, and that process was always
above its memory limit. `mimalloc` reserves 1 GiB at its first allocation, before the limit is set, so the real limit was 1 GiB and
not 384 MiB. The process now reserves 32 MiB at a time. The sandbox's own tests use neither that allocator nor that process.

Only the x86-64 prologue is recognized, since no other processor was available to test on. `native_frames.rs` fails if an update
of Wasmtime changes it.
