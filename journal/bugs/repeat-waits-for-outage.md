# The repeat of an open offer waited for another partition's outage

**Found by** an independent test of the ledger. The [queue of calls](partition-pipeline-answers.md) had introduced it.

**Symptom.** While a transfer of its purse was in flight, a repeated `submit_offer` got no answer, and the purse's later debits waited behind it.

**Cause.** The queue took the repeat for a new debit, which the remaining funds did not cover.

**Fix.** A call whose key has a record skips the queue. Only a repeat through a spending facet still keeps its order if an urgent call of its
sender waits, because that may be the facet's `close`.

**Test.** `repeat_of_an_open_offer_does_not_wait_for_an_unavailable_partition`.
