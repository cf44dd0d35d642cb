# `audit NAME` did not end while the account's own shard was unavailable

**Found by** an independent test of the operator's tools, in unreleased code.

**Symptom.** The account's shard failed during the audit of a partitioned ledger with an unavailable partition. The command waited for the whole outage, and then
listed 64 unavailable shards of a cluster with 6.

**Cause.** The command probes ever higher shards until its own shard refuses one. Every probe passes through that shard, so each timed out and counted as an unavailable shard.

**Fix.** After a timeout, the listing fails unless the caller's own shard answers. The audit then reports `incomplete` without the probes' shards, and
`vat suspend --account` and `vat resume --account` fail before they change a contract.

**Test.** `audit_by_name_lists_no_nonexistent_shard_if_the_home_shard_fails_during_it` failed before.
