# `withTimeout` failed at once for more than 24.8 days

**Found by:** an independent test of the clients.

**Symptom:** The wait for a receipt, with a timeout of 28 days, failed after 3 ms.

**Cause:** `setTimeout` treats a delay above 2³¹ − 1 ms as 1 ms.

**Fix:** A longer timeout takes several timers in turn.

**Test:** "withTimeout accepts more than 2³¹ ms".
