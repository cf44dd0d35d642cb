# A `delete_wallet` that closely follows a waiting change revokes nothing during the outage

**Found by** an independent test of the fixes of wallets (case `early_deletion_waits_for_outage`). Version 0.4.0 does not have it.

**Symptom.** A `replace` waits for the shard of a new purse. A deletion that arrives within 3 s waits with it, while the user spends from a healthy purse. Behind 256 changes it gets `Overloaded`.

**Cause.** The [queue](../wallet-changes.md) tested the wait only when a call arrived, and applied its limits to deletions.

**Fix.** The running change has a timeout while a deletion waits behind it, which a new leader sets again from the stored queues. The limits refuse only a deletion that directly follows another.

**Cost.** Opening a shard scans the queues of unanswered changes, and each slice tests whether a timeout has passed.

**Test.** `deletion_that_arrives_early_fails_the_changes_that_keep_waiting`.
