# `vat delete` waited for another shard, and `audit NAME` listed none

**Found by** reading the code.

**Symptom.** If `NAME` had been given to an object on an unavailable shard, `vat delete NAME` deleted the vat and never ended. During an outage of a ledger's shard,
`audit NAME` had empty `unavailable_shards`.

**Cause.** The first asked that object's shard whether its vat is deleted. The second did not probe the shard, as the audit of all ledgers does.

**Fix.** An object on another shard than the deleted vat keeps its name without a call. The audit asks the home to describe the ledger, which its shard's kernel answers.

**Tests.** `deletion_of_a_vat_does_not_wait_for_the_shard_of_another_object_with_its_name` and `audit_by_name_lists_the_unavailable_shard_of_the_ledger` failed before.

**Partitions.** An account cannot learn the shards of a ledger's other partitions, so the audit omitted those. An independent test of the commands also showed that it named the first
partition's shard for a purse of another. If a partitioned ledger gives no answer, the audit now probes every shard with `list_vats`. That takes 8 s more, and also lists the unavailable
shards that hold no partition. `audit_by_name_lists_the_unavailable_shard_of_another_partition` and
`audit_by_the_name_of_a_purse_lists_the_shard_of_its_partition_and_not_of_the_first` failed before.
