# A new project's first `cargo test`

## Problem

An author measured over four minutes from `kenvat new` to the first passing test. The project builds the real kernel and sandbox,
and so built Wasmtime and Cranelift, all with `opt-level = 2`. By default the harness never calls them.

## Measurements

`kenvat new p`, then `time cargo test`, with the crates already downloaded and the Wasm toolchain installed. The machine had 32
cores and a load average of 60 to 100 from other builds, so the CPU times are more reliable than the wall times.

| Build | Wall time | CPU time | 2,000 calls | A loop of 1,000,000 steps |
|---|---|---|---|---|
| 0.1.0: Wasmtime, everything at `opt-level = 2` | Over 197 s | Over 616 s | | |
| No Wasmtime, nothing optimized, incremental | 72 s | 135 s | | |
| The same, not incremental | 35, 38, 45 s | 102 to 112 s | 0.70 s | 620 ms |
| The same, with the sandbox at `opt-level = 1` (chosen) | 31, 36, 59 s | 105 to 114 s | 0.28 s | 62 ms |

The run of 0.1.0 ended early, on a full disk, while it was still compiling Cranelift. About 11 s of each new run is the contract's
own Wasm build, which starts only inside the test.

The SDK's macros used `serde_json` for one line per method, and a project builds the macros twice: for its tests and for its module.
`write-json` has no dependencies, and gives the same modules. Three alternating runs, at a load average of 33 to 52:

| Macros with | Wall time | CPU time |
|---|---|---|
| `serde_json` | 39, 32, 33 s | 109, 113, 109 s |
| `write-json` (chosen) | 35, 36, 37 s | 100, 106, 103 s |

That saves 7% of the CPU time, and no wall time that this load can show. The aim of 30 s was not reached on the loaded machine. The
longest chain is `serde_derive`, the protocol, the sandbox, the kernel, and then the module's own build.

## Decision

Wasmtime is behind the feature `compiler` of the sandbox and the harness, which a new project omits. Both engines give a turn the
same outcome, so the tests mean the same. Only the sandbox is optimized, which costs no measurable build time and makes a
contract's own code ten times faster. A comment in the project's manifest says how to optimize the rest.

A prebuilt harness, driven through the `kenvat` executable, would leave only the Wasm build. It was not tried: the harness's
closures and direct access to shards would all need a protocol.

On an otherwise idle host with 32 cores, at 2aa6163, one run took 27.4 s and 98 CPU-seconds.
