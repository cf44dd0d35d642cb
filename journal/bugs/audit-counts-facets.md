# An audit counted spending facets as purses

**Found** by an independent test (case `audit_counts_facets`).

**Symptom.** `purse_count` differed from `list_purses`.

**Cause.** The scan counted every used row.

**Fix.** It counts facets separately, and the audit subtracts them. The conversion still compares the sum, as a Wasm ledger exports it.

**Test.** `audit_counts_no_spending_facet`, and the model.
