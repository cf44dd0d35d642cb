# No account paid for the scan of an audit

The test of each method's charge found that an `audit` of an item ledger allocates 1.06 MB and is charged 39,000 units, 27 bytes per unit against
a limit of 16. The Wasm ledger ran the scan in the caller's turns.

The ledger service keeps no running totals. Each round of audits scans the purses, items and holds of all ledgers on every shard, as background work that
belongs to no account. Rounds are shared, start at most once a second, and read 512 records per slice, so more callers add no work. But one caller can
keep every shard scanning, and the cost grows with the other accounts' purses. Its effect on their latency has not been measured.

Adding the scan's fuel to the metric `ledger_fuel_total` would pass the test and charge nobody. A fix either keeps running totals per ledger, and scans only
for the operator, or charges each round to its callers.

**Fix.** The [cost limiter](../cost-limiter.md) charges each step to the system account, which paces the round. When a ledger's report reaches its home, the first account that has waited for it is charged too: for the ledger's purses and
holds, and for its part of one step on each shard. That holds even if its call has timed out. The charge is part of its `cost_ns`, and of its budget for background work there. It is an estimate from the report's counts, so it needs no new
message, and omits the chunks of items. The operator pays nothing. A caller's debt delays no round, because others share it.

**Tests.** `no_method_allocates_or_writes_more_than_its_charge_covers` and `caller_pays_for_most_of_its_audit`
