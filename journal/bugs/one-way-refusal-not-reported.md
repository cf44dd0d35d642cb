# One-way calls that a contract refused were not reported

**Found by** an independent test of the SDK. One-way calls with an unknown method, wrong arguments or a retired target left
no entry in their sender's log. Nor did a one-way call that a ledger refused.

**Cause.** The kernel reports a one-way call only if it refuses it or its turn fails. The SDK committed the turn, and
wrote the error to the receiver's log, which can belong to another account.

**Fix.** The syscall `ReportError` reports the error of the turn's call, and the SDK uses it for every error of the
dispatch, of a plain method, or of an `async` one that has not been suspended yet. A later error belongs to another turn, and
stays in the receiver's log. `Reject` would not do: it undoes the turn, but a method's error commits, and
a ledger stores some errors under their idempotency keys.

**Test.** `sender_finds_each_failed_call_in_its_log`.

**Cost.** A new syscall, and one small message for each failed one-way call of a contract. A contract gets the fix when it
is rebuilt, and a ledger by `kenvat ledger upgrade`.
