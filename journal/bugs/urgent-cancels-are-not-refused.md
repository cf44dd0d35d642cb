# A flood of urgent cancels is queued instead of refused

**Found by** the fleet model, when the ledger service replaced the Wasm ledger.

**How it shows.** One account's traders on 200 shards send urgent `cancel_offer` calls to one purse on another shard. The Wasm ledger's flow refused the
excess with `Overloaded`. Now none is refused. Of 960,000 calls in two seconds, 116,240 were answered one second later, and the others still waited.
Other accounts' calls were not refused, and their p99 did not rise.

**Cause.** `LedgerService::admit_call` admits every urgent call, so only the account's `max_pending_calls` on each calling shard bounded the backlog.

**Tried.** A reserve of 1,024 urgent calls per 10 s, and then a limit on the waiting cancels, both once a call had waited for 1 s. Neither refused any of this flood.

**Fix.** The entry refuses a cancel once its account's calls have waited for 500 ms, if its owner has over 256 waiting cancels and they are most of its calls. A cancel behind a backlog of other calls is still admitted.

**Tests.** `flood_of_urgent_calls_is_refused_and_slows_only_its_account`, `cancels_are_refused_only_behind_a_majority_of_waiting_cancels`
