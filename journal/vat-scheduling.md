# Scheduling: fair shares are not enough

## Problem

A hostile vat must not double its neighbours' p99. Turns cannot be preempted, and a swap passes through a worker's loop many times.

## Model

`measure_pacing` in `crates/core/kernel/tests/vats/measurements.rs` runs the real scheduler and real Wasm on a virtual clock: 5,000 fuel per µs, 100 µs per loop iteration, and 1,000 honest requests/s of 7 turns with 1 ms between turns. A second account always has work. These are modelled figures, not a cluster's.

| Honest p99 in ms, beside turns of | Nothing | 1 iteration | 20,000 | 200,000 | The whole fuel limit |
|---|---|---|---|---|---|
| Fair shares only | 8.0 | 35.1 | 30.9 | 33.5 | 31.2 |
| Paced at 2,000,000,000 fuel/s | 8.0 | 22.3 | 13.9 | 8.4 | 10.0 |
| Paced at 1,000,000,000 fuel/s | 8.0 | 8.3 | 8.7 | 8.3 | 9.8 |

The expected worst case was the turn that burns its whole limit. A flood of tiny turns is as bad: a work-conserving scheduler lets it fill every slice, and honest output waits for the end of the slice.

## Choice

Fair shares per account, plus a token bucket per account and worker. A turn of fuel *f* costs *f* + *f*² / 500,000, because the mean wait behind a non-preemptible job grows with the square of its length. The bucket applies only while a second account has used the worker within a second, so a lone account gets the whole core. The price is that followers on that worker do not count as neighbours. [hostile-neighbors.md](hostile-neighbors.md) adds further penalties, and shares them among accounts.

## Designs that were replaced

These were found by reasoning about attacks, not by measurement. The first version is in commit `4dd45ea`.

- All system contracts formed one group. An account with 1,000 ledgers would have had 1,000 shares within it. Each account's ledgers are now a group.
- Ledger turns were charged to the bucket of the calling account. Nothing slows those turns, so the debt of a hot mint's users could grow without bound and starve their contracts on that worker. Senders now pay a flat amount per message, and only the quadratic term of ledger turns is counted, in a separate bucket that feeds admission control.
- A slice had a fixed size. A worker that receives more than a slice per iteration would write the rest to inboxes, which costs more than running it. A slice now grows up to eightfold with its input.

## Fuel is not time

`measure_time_of_a_whole_fuel_limit`, compiled, three turns each on a shared 32-core machine:

| Turn of 10,000,000 fuel | ms |
|---|---|
| Empty loop | 3.4 to 3.6 |
| Dependent loads over 128 MiB | 228 to 232 |

By fuel alone, the second contract would keep a worker busy all the time. `VatOptions::read_cpu_time` lets the server supply a thread CPU clock. Turns of vats over 512 KiB then count at least 3 fuel per nanosecond, and such a turn pauses its account for the maximum of 10 s. The clock is CPU time because wall time would punish a contract for the machine's load. It changes no turn's result.

That account still stalled the worker for 230 ms every 10 s. A longer pause would also hit honest contracts that rehash a large table once. Such turns now leave the worker ([long-turns.md](long-turns.md)).
