# The write barrier and metering

## Problem

Both must be in the module's own code, so that the engines agree. Most agent turns are interpreted, where every inserted
instruction costs a dispatch and cold bytecode. [heap-storage.md](heap-storage.md) describes the measurements, which are
microseconds per turn on a shared host.

## Barrier

A byte per block says that the block and its successor are saved. One load therefore covers 64 bytes from any address, and
a dominating check on the same local covers later stores. Exempting stores through the stack pointer was rejected, because
a hostile module can aim it at its heap. The stack takes the same checks, but is zeroed instead of saved.

The first version zeroed the stack down to its lowest written address. The SDK keeps a mostly unused 8 KiB input buffer
there, so the stack is now tracked in 1 KiB chunks. In one pair of cluster runs that made no measurable difference (ledger
8.9 before and 9.5 after, trader 3.9 both times), and it added two host calls per turn. It stays because a mapped heap no
longer touches stack pages that it does not use.

## Fuel and stack

A function or loop iteration pays once, for its costliest path. Callers pay for callees of up to 256 units. Only indirect
and recursive calls adjust the stack counter. The price is a loose bound: a policy that approves at once is charged 5,500
units, because the dispatcher pays for its costliest method.

| | Agent, interpreted | Trader, native | Ledger, native |
|---|---|---|---|
| As built | 15.5, 18.8, 17.8 | 4.0, 4.7, 4.5 | 6.1, 7.4, 7.0 |
| One check per store | 17.6, 19.1, 18.0 | 4.5, 4.9, 4.7 | 6.8, 7.5, 6.9 |
| Every function pays for itself | 16.7, 19.1, 17.6 | 4.2, 4.8, 4.6 | 6.4, 7.5, 6.9 |

Merged checks gain about 5%, and prepaid calls about 2%, which is within the noise. Both are less than expected.

## Equal fuel, unequal time

With one unit per instruction, 10 million fuel took 3.5 ms in an empty native loop and 230 ms in dependent loads over
128 MiB (`measure_time_of_a_whole_fuel_limit`). A higher price for every load would charge honest code too. Instead, a path
costs at least 12 units per load, which moved the real modules' fuel by about 2%, and third-party instructions are scaled
by the heap's size. With a factor of 4 that turn took 72 to 79 ms on the loaded host. The factor for that size is now 8,
with which it takes 24 to 39 ms in four runs, and 60 ms in a fifth.

## Testing the tests

Seven defects were injected into the barrier analysis, one at a time. 256 generated contracts caught five, two of them only
after more than 140 cases. They missed a check reused across a loop's back edge, and a bulk write that ends in an unopened
stack chunk. `tests/sandbox/barrier.rs` was written for such cases, and catches all seven.
