# An auditor's forwarded read outlasts `revoke_mint`

**Found by** an independent test of the rights.

**Symptom.** In a partitioned ledger, a `read_journal` through an auditor facet returned entries that were written after `revoke_mint` had answered. With 3,000 queued calls the
window was 1 to 2 s. No units are at risk. Version 0.2.0 has the bug too.

**Cause.** The first partition checks the facet's epoch, and forwards the call with its right to reply to the other partition's operator facet. `list_purses`, `list_holds`,
`inspect_offer` and `get_usage` take such routes too.

**Why it is open.** No fix was built. If `revoke_mint` waited for every partition, one unavailable shard would block the response to a leak. The results could instead return through
the first partition, which needs a new budget for the waiting calls and flow control for their pages.

**Test.** `known_issue_forwarded_read_of_an_auditor_outlasts_its_revocation` is expected to fail.

**Closed** by the [native ledger](../native-ledger.md), which returns every page through the home, which checks the reference again.
