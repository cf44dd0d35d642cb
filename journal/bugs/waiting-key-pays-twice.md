# A keyed payment that waited in a partition was made twice

**Found by** an independent test of the ledger. The [queue of calls](partition-pipeline-answers.md) had introduced it.

**Symptom.** A keyed transfer waited behind its session's call to an unavailable partition. Another session's repeat ran at once. The outage
outlasted `retention_us`, and the first call then paid again. Another session's `wait_for_receipt` could not find a waiting offer either.

**Cause.** A waiting call is not decoded, so nothing recorded its key.

**Fix.** The queue reads the key. A call with an unused key follows the earlier calls with it, and an outcome does not expire while a call with its key waits.

**Tests.** `repeat_of_a_waiting_call_has_no_effect_after_a_long_outage`, `key_outlasts_a_repeat_that_waits`, `receipt_of_a_waiting_offer_reaches_another_session`.

**Cost.** The repeat waits for the outage too. While a partition has unfinished calls, it hashes each key twice. An exported call has one more optional field.
