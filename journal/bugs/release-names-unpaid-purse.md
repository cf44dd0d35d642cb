# A release names a purse that was not paid

**Found by** an independent test of the ledger, as a lead. Version 0.2.0 has the same code.

**Symptom.** A swap's payout went to a new purse because its destination was closed or revoked. The payer's `release` entry still had that destination as its `counterparty`.
With a read-only destination it had none. Balances and the payee's `payout` entry were correct.

**Cause.** The entry was written before the payout chose its purse.

**Fix.** The purse is chosen first, so the entry names the one that is paid.

**What remains.** If the destination is in another partition, only that one knows whether it is usable, and the entry is saved with the release, before the units leave. It cannot name the
new purse. Omitting `counterparty` from every such swap would take a documented field from its readers, and delaying the release would make the hold depend on the payee's partition.

**Tests.** `release_names_the_new_purse_that_replaces_a_closed_destination`. `known_issue_release_names_a_closed_destination_of_another_partition` is expected to fail.

**Cost.** None.

**Closed** by the [native ledger](../native-ledger.md), which writes the release once the payee's shard has named the purse that it paid.
