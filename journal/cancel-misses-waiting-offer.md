# A cancel left its caller's earlier duplicate of the offer to open later

**Found by** an independent test of the ledger. The [queue of calls](partition-pipeline-answers.md) had introduced it.

**Symptom.** During an outage, a caller sent `make_offer` twice with one `offer_key`, and cancelled it. The second call created a hold after the outage.

**Cause.** The overdue cancel overtook both calls, but ended only the oldest, or only the hold if there was one.

**Fix.** It also ends the earlier waiting calls with that key that its facet may cancel. It examines the oldest 256, which bounds its turn.

**Test.** `cancel_ends_the_waiting_duplicates_of_its_offer`.

**What remains.** A 257th duplicate still opens. `known_issue_cancel_ends_only_256_waiting_duplicates_of_its_offer` is expected to fail.
