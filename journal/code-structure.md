# Directories, registries and shared test set-up

## Problem

A new maintainer met 26 crates in one directory, 50 modules in `kernel/src/vats`, and a struct `Shared` whose 34 fields any of those
modules changed. Table numbers were assigned in four files, metrics were named by strings, quotas had two implementations, and five
test suites each set up their own ledgers. Stored formats, metric names and speed had to stay as they were.

## Directories

The crates are in four [layers](../docs/architecture.md#crates), and the vats' modules in eight directories by job. `cli` and `modules`
stay at the top, because released instructions name their paths. `kenvat new` still vendors a flat `crates/NAME`: a project's manifest
names those paths, so a user can replace `vendor/` without editing it. The move changed every committed module, because panic
locations hold the SDK's path.

`Shared` now has 17 fields. All but the shard's id are types with one job, defined in the module that does it. The loose counters
and maps became `OpenBatch`, `Delivery`, `Scheduling`, `BlockedInputs` and `VatCounter`. Passing each function only the parts that it
uses was rejected: a turn needs most of them, and the functions on its path would take six to ten more parameters.

## The kernel's crates

Directories did not prevent cycles: `flow_control` imported the modules whose queues it judges, and the escrow lived inside `Vats`.
The kernel is now a stack of crates, so the compiler does: `shard-state`, `channels`, `flow-control`, `vats`, `ledger`, `escrow` and `kernel`.
A service reaches its shard through the trait `Host`, and asks for room through `Admission`. Both are trait objects. Hot functions of the lower
crates are marked `#[inline]`, and the release build has link-time optimization. Stored formats are unchanged.

Without an execution profile, the split (`ea24dadf`) settled 7,339; 7,927; 7,548 and 7,775 swaps per CPU-second, against 7,928; 7,679; 7,839 and 7,836 for
0.3.0, in alternating saturated runs of `bench swap --local-nodes 6 --scale 0.1`. The median is 2% lower, and the ranges overlap.

`Vats` still owns the shard's clock, overlay and accounts, and implements `Host`. Moving them out would add parameters to every function of a
turn. Several counters still share the table `LAST_SERIAL`, because a table for each needs a migration.

## Registries

| Subject | Chosen | Rejected |
|---|---|---|
| Tables | One list of constants in `protocol`. A hidden enum with the same discriminants makes a repeated number a compile error. | An enum as the key's type: storage, backup and replication copy keys of unknown tables. |
| Metrics | An enum with each name and description. The map that crosses the wire is still keyed by name. | A struct or an array by index: a node of another version could then not report a new metric. |
| Quotas | One list that generates the struct, its defaults and the limits page. | Adding five fields to the stored struct, which changes its encoding. |

A shard stored each override twice: by name, and inside a copy of all quotas in the account's record. That copy froze the defaults of
the version that wrote it, and a special case recognized two old defaults. Quotas are now derived from the overrides alone.

The first attempt read the overrides whenever it loaded an account. A test that bounds the keys read at a failover counted 5 for 4.
The old copy is therefore kept as a marker, and only a marked account costs the second read. Version 0.1.0 did not mark an account
whose overrides were all among the five other quotas, so the checks of those always read the overrides once.

## Test markets

The five suites reach a cluster through four clients: the harness, the Rust client, the simulator's sans-IO session, and the checker's
recorder. `test-market` creates ledgers, their policies and their allocations behind a trait of three calls. What each suite does with
its traders stays its own, since that is what it tests, and so does the checker's derivation of expected values. The change removes
few lines: each adapter is about as long as the code that it replaced.

One contract test stopped ending during this work, with no fault in the product. Under injected reordering, the harness resent each
unadmitted command with its own delay, so a shard admitted only a few per round trip. That was barely the test's rate of calls, and
once it fell behind, each resend cost its whole backlog. The harness now resends in one frame, as real clients do.
