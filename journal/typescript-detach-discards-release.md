# The TypeScript `detach` discarded earlier releases

**Found by** an independent test of the clients. 0.2.0 has it too.

**Symptom.** 50 handlers each released a reference and awaited `detach`. All 50 references still worked, and counted towards the account's quota.

**Cause.** `release` only queues its command, and returns nothing to await. `detach` stopped the pipeline before its next request.

**Fix.** After its confirmations, `detach` sends the drops that directly follow the admitted commands. It still sends no call, and so no drop behind an unadmitted one.

**Test.** `detach sends the releases that precede it` failed before.

**Cost.** Such a `detach` takes one more request. In a session that stays full, that request times out, and the slots stay in use.
