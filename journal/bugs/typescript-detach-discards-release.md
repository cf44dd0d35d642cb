# The TypeScript `detach` discards earlier releases

**Found by** an independent test of the clients. 0.2.0 has it too.

**Symptom.** 50 handlers each released a reference and awaited `detach`. All 50 references still worked, and counted towards the account's quota.

**Cause.** `release` only queues its command, and returns nothing to await. `detach` stopped the pipeline before its next request.

**Tried and undone:** `detach` sent the drops that directly followed the admitted commands. An independent test showed that in a full session it then took 3 s, and a drop
could be admitted after it had resolved, in place of a plain HTTP successor's call. That is worse than an unused slot. It also missed a drop behind a recently admitted offer.

**Test.** `known_issue: detach discards the releases that precede it` passes only while the bug exists.

**Closed by** [session epochs](../session-epochs.md). See "detach delivers the calls and the releases that precede it". A full session admits a drop, and `detach` resolves only once nothing is left to admit.
