# The manual let a journal reader skip entries after the restore of an old ledger

**Found by** an independent test of the operator's tools.

**Symptom.** A reader kept its cursor after the restore of a backup of 0.2.0. It never saw the refund of an offer that had expired meanwhile.

**Cause.** Only the ledger code of 0.3.0 skips numbers. The manual said to upgrade before clients use the ledger, but a restore runs refunds and messages in flight
at once. The old code numbers those entries, and its state does not record which ones follow the restore.

**Fix.** For a ledger that the backup holds with older code, the manual again gives the instruction of 0.2.0, to move the cursor back. No code has changed, so there is no new test.
