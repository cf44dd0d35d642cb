# After a loss on shard 1, `audit` omitted ledgers and reported success

**Found** by an independent test of the operator's tools.

**Symptom.** Shard 1 lost the registration of a ledger on an intact shard. The ledger served, and `kenvat audit` printed
"0 of 0 ledgers are balanced". `ledger upgrade` and the reset of partitions use the same list.

**Cause.** Shard 1 lists the ledgers, their partitions, the accounts' names and the published paths, and nothing compared those
lists with the other shards again. A loss on another shard left entries for which nothing existed, so that no audit was ever
complete again and a lost account's name stayed taken.

**Fix.** `reopen-channels --yes` reconciles the lists page by page, in both directions, before it resets partitions. A layout is
rebuilt from the ids of its partitions. From the stop of a channel on shard 1 until then, an audit is `incomplete`, and
`ledger upgrade` and `account create` are refused: a new account could take the name of one that the list has lost. A ledger that has lost a partition stays listed, and no longer keeps the others from their reset.

**Tests.** `audit_is_incomplete_until_the_root_shard_lists_its_lost_entries_again`, `reopening_ends_although_a_ledger_has_lost_partitions`,
and those in the kernel's `messaging/accounts/registry.rs`.

**Cost.** An index key for each ledger, one request between kernels, and two methods of the administration object.
`reopen-channels 1` reads the record of every vat.

**What remains.** If a lost account's name is given to a new one before any channel has revealed the loss, the new one keeps it, and the
old one is found only by its id.
