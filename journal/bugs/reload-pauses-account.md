# Each read of a large contract took 10 s on a worker over its memory budget

**Found by** an independent test of the core. With `vat_memory_mib = 128`, a contract of 140 MiB beside another account's small one
answered 12 of 100 pipelined reads in 30 s. Two contracts of 80 MiB showed it too.

**Cause.** A load that ended over the budget paid the quadratic penalty of a long turn, which is the maximum pause from about 70 MB.
During that pause the vat looked unused and was evicted, even with queued messages, so each quantum paid again.

**Fix.**

- A load runs in steps, so its penalty is now at most 8 fuel per byte. Up to 4 MB it is unchanged. An account that cycles through
  large heaps thus loads no more bytes per second than it already could with heaps of 4 MB.
- A vat of at least 128 KiB that is loaded beyond the budget is retained while it is scheduled, and from 4 MiB for 10 ns per byte
  after its last use. That ends while the budget is exceeded by an eighth and the largest vat, so the bound on memory is the same.
- An excess that retained vats cause, up to the size of the largest vat, evicts no others. Otherwise the neighbours would be
  reloaded for each call.

**Cost.** A worker can stay above its budget for longer, within the documented bound. Vats that together exceed that bound are still
reloaded in turns, with a pause of 8 ms per MB at the default rate.

**Tests.** In `vat_beyond_the_budget_is_loaded_once_while_it_is_in_use`, 100 calls took 399 s of virtual time without the fix.
`account_that_cycles_through_large_heaps_pays_for_each_load` checks the pause and the bound on memory.
