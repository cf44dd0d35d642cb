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
