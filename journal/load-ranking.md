# Finding the busiest vats and accounts

## Problem

The console chose its vats from the eight of each shard with the most turns since the leadership began. In an operator's
trial, the only busy vat was missing for 20 s, until it had overtaken vats that were busy earlier. The largest user of fuel never
appeared, because its turns were few. Accounts were not ranked at all.

## Options

| Option | Why not |
|---|---|
| Scan the vats and accounts for each status | A shard has thousands, the console asks every second, and the scan would run on the worker's thread. Each vat would also need a fuel counter. |
| A hash map for each time window | Exact, but its size grows with the number of active vats, and so do the cache misses of each turn. |
| Cumulative counters, with rates computed by the reader | It needs two samples. It misses a vat that is in only one of them, such as one with a single long turn. |
| Sample turns in proportion to their fuel | The cheapest per turn, but an almost idle cluster would show nothing or noise. |

None of these was built or measured.

## Decision

Each shard has a set-associative Space-Saving table for vats and one for accounts: 32 sets of 4 entries, for the current 2 s
window and for the one before it, 18 KiB in all. A turn hashes two keys and searches two sets. It allocates nothing. It takes
[under 1%](cache-misses.md) of a saturated node.

A new key replaces the lightest entry of its set and inherits its weight, but not its turns and fuel. The weight decides who
stays, and the reported rates are never too high, except for rounding. A key with over a quarter of its set's work is never
replaced. In the unit test, among 100,000 keys with one turn each, a key with 5% of the turns is counted within 2%.

The weight is fuel plus the scheduler's charge per turn, so one ranking finds both kinds of load. Windows are numbered by the
clock and the reader passes the time, so an idle shard needs no timer to forget.

The cumulative list remains for its other readers: the benchmark takes differences of its counters, and the balancer looks for
partitions in it.

Names are not in the status. An account's name is on its home's shard and a ledger's is in its heap, so they need a session,
which an outage can prevent. They are requested separately, and the ranking is shown without them if that fails.
