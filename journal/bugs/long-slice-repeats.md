# A slice that is too long or too large is repeated by every leader

Found by an independent test of limits (cases `long_slice_repeats_forever`, `item_transfers_stop_cluster`, `woken_transfers_exceed_batch`, `woken_hold_listings_stop_cluster`).
One account with default quotas stopped all shards with 1,000 listings, or with 560 transfers of scattered items. 1,130 approved transfers in a ledger with a journal made a batch of 275 MB, so their
shard stopped every second, while `status` said healthy.

**Cause.** Slices ended only by prices, and woken ledger calls cost 0.3 µs each, whatever they did or wrote. After 500 ms the worker handed over and discarded the slice. A stopped shard's alarm ended with each reopening.

**Fix.** [Slices end by measured time and by size](../measured-slices.md), overruns are charged, and a thread that computes keeps its leaderships. A stop's alarm lasts 10 s, and another names the shard of a slice that runs for 2 s.
Nothing new is stored, so the state that these cases have left on 0.4.0 runs in short slices too.
A ledger's large writes now have a price too, a page of `list_holds` reads 128 KiB instead of 257 holds, and one of `list_items` at most 4,112 chunks. The deletion of an account ends its steps by time, and an expiry that is 10 s late uses a whole phase.

**Tests.** `no_method_allocates_or_writes_more_than_its_charge_covers`, now also for calls that have waited and on a large purse; `crates/modules/tests/contracts/progress.rs`, with every price zero; `long_kernel_job_whose_thread_runs_keeps_its_leadership_and_its_work`; `shard_that_stops_after_each_reopening_keeps_its_alarm`.

**Cost.** One reading of the monotonic clock, 26 ns, for each request and delivery.
