# A ledger did not report a one-way call that failed after it had waited

**Found by** an independent test of the ledger.

**Symptom.** A contract's one-way call that a policy vetoed, or that failed in a queue or in another partition, left no entry in
that contract's log.

**Cause.** Only the call's own turn could report it. A ledger passes every later result through the right to reply, which a one-way call lacks.

**Fix.** The kernel gives a ledger a right to reply for each one-way call of a contract. An error becomes the log entry, and a
success is discarded. This also covers ledgers that have not been upgraded. An entry from a later turn does not name the method.

**Test.** `ledgers::reports` in the contract tests.

**Cost.** One more syscall for each such call. A one-way offer keeps that right in its escrow, like any other.
