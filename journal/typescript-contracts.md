# TypeScript contracts

A marketplace has 30,000 contracts of outside authors, most of whom write JavaScript. A prototype had shown that QuickJS runs in the sandbox, with two problems:
TypeScript agents settled a third as many swaps per CPU-second as Rust ones, with a p99 of 15 s, and a script of 10 kB needed a mapping of 330 to 440 kB.
[The script engine](../docs/internals/script-engine.md) describes the result. Times here are from a busy shared host.

## Metering

A loop paid for its costliest path, so the interpreter paid for its worst opcode each time: 24,000 fuel for an iteration of an integer sum. It now pays 1,680.

The prototype split charges only in functions with a costly path, and made `block`, `loop` and `end` free. We use one backward scan for all functions, which also
splits at `if` and `else`. Only `block` is free: an `end` can be a join whose moves cost time. A `br_table` used to pay for its blocks, so it now costs 16 for its indirect jump.

`fuel_rate` gives the nanoseconds per unit of fuel, before and after. The slowest loop is about as slow as before on each engine, so a fuel limit bounds time as it did.

| Loop | Interpreter | Path code | Cranelift |
|---|---|---|---|
| 30 random branches | 1.04, 1.37 | 0.45, 0.46 | 0.37, 0.38 |
| Random switch of 2 | 1.25, 0.62 | 0.33, 0.24 | 0.36, 0.23 |
| Random switch of 512 | 0.04, 0.81 | 0.04, 0.80 | 0.03, 0.44 |
| Dependent random loads | 1.28, 1.02 | 1.12, 1.16 | 0.44, 0.50 |

A property test generates code that counts its own instructions, and checks that fuel is at least that count. It also checks an upper bound, which the old metering failed.

## Where the engine is kept

| Option | Verdict |
|---|---|
| A snapshot module for each contract | 28 GB of modules and 10 CPU-hours of compilation, by the prototype's estimate |
| The engine stored in each shard, like a module | Survives any release, but needs a second reference count, a transfer between shards and a rule for who pays |
| Every released engine in the binary | Chosen. It costs 1 MB for each release that changes the engine, and a test guards the list. |

So that the engine changes rarely, the types of rights and the helpers of agents are bundled into the scripts that use them. Partial fills and groups arrived meanwhile, and
changed only one adapter of the engine.

## Memory

The differing blocks of a heap after its first turn, for the swap agent (2.4 kB of script) and the SDK's test contract (8.3 kB at that time):

| Step | Agent | Test contract |
|---|---|---|
| Immortal objects, a zeroing allocator, packed bytecode | 181 | 654 |
| No reference counts for the image's atoms | 171 | 611 |

A script stays compact up to 128 KiB instead of 16 KiB, because its mapping would copy the image of 380 kB. Each turn then copies the heap in and out.

Rehashing the image's atoms with each vat's seed would have added about 1,000 atoms to every heap. Keeping one seed would let a caller flood a `Map` or an object.
A string is therefore first looked up under the image's key, which costs a second hash for each new string of up to 200 bytes.

What remains is the bytecode, the script's atoms with their scattered buckets, and the schema. Not tried: short names for local variables, which would make the script harder to
review; and 16-bit words in the schema.

### Resident memory

`measure_memory_of_30_000_distinct_contracts` runs three nodes with 8 kernel threads each. Each figure is one run. The aim of 3 GB of resident memory is not met.

| Part | GB | With compressed sections |
|---|---|---|
| Heaps | 1.78 | 1.78 |
| 41,000 loaded modules, which include those that only an upload's validation has used | 1.12 | 0.36 |
| Cached log entries, which have reached their limit | 0.81 | 0.81 |
| Memtables and indexes | 0.38 | 0.36 |
| Not in use: the rest | 3.8 | 3.8 |
| **Growth of the three nodes** | **7.9** | **7.1** |
| The same with `MIMALLOC_PURGE_DELAY=0` | | 5.3 |
| The same with `MIMALLOC_ALLOW_THP=0` | | 4.8 |

Over half is memory that [the allocator](allocator.md) keeps for speed, and it did not shrink in 24 idle seconds. With 9,000 contracts, no huge pages and immediate purging, the growth
equalled the parts that are in use, so nothing else is hidden. A thread that called `mi_collect` each second was dropped: the nodes grew by 6.56 GB, and still had 6.51 after 25 idle seconds.
The next steps are to release log entries that every replica has, and to compress idle heaps.

## Speed

Calls are dispatched, decoded and checked in Rust, and a positional record such as an offer is created from a cached shape. Compiled, an agent's two turns take 5.6 and 7.9 µs,
and 33,000 and 83,000 fuel. A profile is flat: 20% in the bytecode loop, 8% in freeing values, and 15% in the decoder.

`-O2` ran those turns 22% faster under V8, but its code was 12 kB below the sandbox's limit of 1 MiB. We kept `-Os`.

On a quiet host, TypeScript agents settle 0.62 times as many swaps per CPU-second, which is 60 µs more for a swap. The turns explain a quarter of that, and the rest is not
profiled. The saturated p99 rises from 0.2-0.4 s to 0.7-3.0 s. In the slowest run the p50 was 50 ms and `fuel_per_second` refused 51,367 calls, while the busiest vat ran only 6,600 turns per second. A script's turns take
over ten times the fuel of Rust's, at 0.1 to 0.2 ns per unit, because each load counts as a possible cache miss. The next steps are a profile of a node, fewer bigints in an offer, and direct calls of the allocator.

With the [cost limiter](cost-limiter.md), one saturated run on three nodes of an overloaded host (`--scale 0.025`, 35 s of warm-up) had no refusal, and a p99 of 2.4 times its p50, against 2.0 for Rust agents.
With 8 s of warm-up it had 3,744 refusals and a p99 of 7 s, probably because the engine's compilation, which has low priority, had not finished. The quiet host's run was not repeated.

## Types

A `Proxy` such as `E(purse).getBalance()` cannot know that the result is a `bigint`, and would trust whatever an untrusted callee answers. Instead every reference is decoded
with its declared type, which gives it methods and the types of their results. Only `exportObject` and three other functions need their types from the build, which appends them as arguments.

Two first attempts failed their tests:

- A union tried its alternatives in turn, which took exponential time for a recursive type. Nested trials are now remembered.
- An upgrade encoded the state in one turn, and ran out of fuel at 25,000 entries. Long collections are now streamed, with no change to the API.

## Replies without a task

`relay` and `sendWithId` use the Rust SDK's call ids, so the engine keeps nothing for them. The id cannot carry the result's type, because schemas differ across an upgrade.
The hook therefore names it, in `decodeResponse<T>`. A stored `Reply` does not count as a task, unlike that of a suspended method.

## Errors

Rust undoes a turn that panics after an `await`. In JavaScript one turn runs the continuations of all tasks that it wakes, so undoing it for one task's exception would lose a reply for another.
Only the turn of a call is undone by an exception. A later one is answered with `Application`, and logged with its line.
