# Long turns and other long steps

## Problem

An interpreted turn that exhausted its fuel stopped its worker for 8 to 43 ms ([hostile-neighbors.md](hostile-neighbors.md)).
Validating a module, translating its functions and loading a heap had no bound at all.

## Options

Only the last was built. The others were rejected from the code and the engines' interfaces.

| Design | Objection |
|---|---|
| A lower `max_turn_fuel` | Breaks honest contracts that sometimes need a long turn. |
| Postpone a long turn until its module is compiled | Some modules never are, and a native turn that misses the cache takes 24 to 39 ms. |
| Suspend a turn at each slice of fuel | Needs fibers on one engine and resumable calls on the other, and pins a shared workspace. It cannot divide `memory.fill`, growth, undo or instantiation, and does nothing for module loads. |
| Undo after a short attempt, and run again on another thread | Wastes the attempt, and the turn cannot ask admission control. |

For admission, a job that asks the worker would wait one loop iteration per call, and a first run that only discovers the calls
would double every long turn. The job presumes admission instead, and a wrong presumption discards the instance.

`measure_worker_stall_of_interpreted_turns` in `crates/core/kernel/tests/vats/measurements.rs` gives the worker's longest step, in
three runs on a shared host:

| Turn | On the worker, ms | With a job after 500,000 fuel, ms |
|---|---|---|
| Endless loop | 13.3 to 13.5 | 0.7 to 0.8 |
| Endless growth | 31 to 34 | 0.9 to 1.0 |
| 2,000 messages | 1.7 to 2.0 | 0.1 |
| 6 MiB written and undone | 3.6 to 18 | 0.1 |
| 6 MiB written | 26 to 32 | 7.9 to 9.2 |

Reloading that heap takes 0.1 ms per step. The test's state is in memory, and its messages enter no channel.

## Modules

A built-in method cannot wait without reordering its caller's calls. Code is therefore stored unvalidated. A spawn or upgrade
fails when its load does, and an upload's answer waits for a durable validation request. A module above 64 KiB is translated
whole by its load, since lazy translation costs no fuel.

## Turns that ordinary code needs

A `HashMap` stopped at 14,336 entries, because one rehash exceeded 10,000,000 fuel. That is about 700 per entry, and eight times
as much in a large heap, so the last rehash within 256 MiB needs about 10,000,000,000 and writes 100 MB.

| Part | Design | Rejected |
|---|---|---|
| Fuel | In proportion to the heap, up to a default of 64,000,000,000 | The same limit for all: an author's endless loop would take a minute to fail. |
| Neighbors | A third attempt in a lane of its own | One lane: a turn of seconds would delay module loads and every turn above 500,000 fuel. Suspension: as in the table above. |
| Effects | Syscalls keep their 10,000,000 | One budget: it would permit 6 million log entries in a turn, and fuel is the only bound on some effects. |
| Checkpoint | The whole heap goes to a new section in steps, and one batch switches the record, as in an upgrade | A journal of patches that is applied afterwards writes less if few pages changed, but loads, standbys and reclamation would all have to know of it. |

Accounts store all quotas once the operator changes one. The former default is recognized when a job starts, by its absence
among the operator's overrides, so no record is migrated.

## Still on the worker

- Encoding and replicating a checkpoint of up to 8 MiB, as in the last row. Its penalty then pauses the account for 0.6 s or more.
- Long turns of system contracts. On a low-priority thread they would delay all users of a hot mint or an escrow for longer.
- Hashing and copying an uploaded module.

## Two wrong results that were found on the way

- `max_references` was checked after the sandbox had committed the heap. The failed turn kept its writes, but lost its messages.
- The barrier checked a store's address where it was pushed. If a call in the value then grew the memory, a valid store trapped.
  The property test found this twice in one hour, having passed until then.
