# `kenvat audit` took time in proportion to the square of the ledger count

**Found by** an independent test of the operator's tools (case `audit_time_is_quadratic`).

**Symptom.** On a busy host, 4,000 empty ledgers took 1.1 s, and 32,000 took 52 s.

**Cause.** The client requests 1,024 ledgers at a time. For more than 16, a round scanned the records of all ledgers, and discarded the other sums.

**Fix.** Every round names its ledgers, and each shard finds their pages through the indexes. If those keep leading to pages that it has counted, it changes to one pass over all pages, so a round costs
at most about three such passes. Ledgers whose purses share all pages of a large shard still take a pass for each 1,024 of them.

**Cost.** The message that starts a round has up to 4,096 ledger ids.

**Tests.** `audit_of_all_ledgers_takes_linear_work` and `audit_of_ledgers_that_share_all_pages_costs_a_few_passes_over_them`.
