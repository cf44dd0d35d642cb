# The storefront could not repeat a chargeback that had found too few credits

**Found by:** an independent test of the clients (case `storefront_chargeback_cannot_retry`).

**Symptom:** The same amount got the old error for 31 days, and a smaller one `Conflict`.

**Cause:** Its only key kept the failure.

**Fix:** It checks the balance first. After a stored failure, the same amount continues with the next of eight keys.

**Test:** "a chargeback that has found too few credits can take the rest, once".
