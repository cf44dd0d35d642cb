# A flood of urgent cancels is queued instead of refused (open)

**Found by** the fleet model, when the ledger service replaced the Wasm ledger.

**How it shows.** One account's traders on 200 shards send urgent `cancel_offer` calls to one purse on another shard. The Wasm ledger's flow refused the
excess with `Overloaded`. Now none is refused. Of 960,000 calls in two seconds, 116,240 were answered one second later, and the others still waited.
Other accounts' calls were not refused, and their p99 did not rise.

**Cause.** Probably `LedgerService::admit_call`, which admits every urgent call. By the code, only the account's `max_pending_calls` on each
calling shard bounds the backlog. A fix could refuse urgent calls of an overloaded account beyond a reserve, as flow control does.

**Tried.** A reserve of 1,024 urgent calls per 10 s for the entry's `overloaded_accounts` refused none of this flood.

**Test.** `known_issue_flood_of_urgent_calls_is_refused_and_slows_only_its_account` is expected to fail.
