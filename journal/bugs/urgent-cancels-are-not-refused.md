# A flood of urgent cancels is queued instead of refused (open)

**Found by** the fleet model, when the ledger service replaced the Wasm ledger.

**How it shows.** One account's traders on 200 shards send urgent `cancel_offer` calls to one purse on another shard. The Wasm ledger's flow refused the
excess with `Overloaded`. Now none is refused. Of 960,000 calls in two seconds, 116,240 were answered one second later, and the others still waited.
Other accounts' calls were not refused, and their p99 did not rise.

**Cause.** Not known, nor is the limit that bounds this backlog.

**Test.** `known_issue_flood_of_urgent_calls_is_refused_and_slows_only_its_account` is expected to fail.
