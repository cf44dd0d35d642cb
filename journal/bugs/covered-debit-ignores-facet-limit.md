# A waiting transfer spent a facet's limit that its caller's later offer had restored

**Found by** an independent test of the fixes of the call order (case `covered_debit_ignores_facet_limit`).

**Symptom.** An open offer had used a facet's whole limit. A transfer through the facet awaited its verdict, and a later offer settled the open one with change. The transfer then succeeded.

**Cause.** A waiting debit counted as [covered](read-includes-later-payout.md), and got no guard, if the purse's balance sufficed.

**Fix.** The facet's remaining limit must cover the purse's waiting debits too.

**Cost.** The total includes debits through other references of that purse, so some covered debits get a guard that they do not need.

**Test.** `debits_through_a_spending_facet_are_covered_only_within_its_limit` failed before.
