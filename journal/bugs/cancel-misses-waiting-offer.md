# A cancel left its caller's earlier duplicate of the offer to open later

**Found by** an independent test of the ledger. The [queue of calls](partition-pipeline-answers.md) had introduced it.

**Symptom.** During an outage, a caller sent `make_offer` twice with one `offer_key`, and cancelled it. The second call created a hold after the outage.

**Cause.** The overdue cancel overtook both calls, but ended only the oldest, or only the hold if there was one.

**Fix.** It also ends the earlier waiting calls with that key that its facet may cancel. A first version examined the oldest 256, to bound its turn,
so a 257th still opened. Now the cancel marks only the oldest with its own id, and the end of each marked call marks the next one before that id.
A spending facet's calls have a lane of their own for this, so its cancel skips those of others without examining them.

**Tests.** `cancel_ends_the_waiting_duplicates_of_its_offer`, `cancel_ends_any_number_of_waiting_duplicates_of_its_offer`,
`overlapping_cancels_end_only_their_own_waiting_duplicates`.

**Cost.** A waiting call has two more optional fields in version 5 of the state.
