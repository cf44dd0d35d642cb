# `vat delete` waited for another shard, and `audit NAME` listed none

**Found by** reading the code.

**Symptom.** If `NAME` had been given to an object on an unavailable shard, `vat delete NAME` deleted the vat and never ended. During an outage of a ledger's shard,
`audit NAME` had empty `unavailable_shards`.

**Cause.** The first asked that object's shard whether its vat is deleted. The second did not probe the shard, as the audit of all ledgers does.

**Fix.** An object on another shard than the deleted vat keeps its name without a call. The audit asks the home to describe the ledger, which its shard's kernel answers.

**Tests.** `deletion_of_a_vat_does_not_wait_for_the_shard_of_another_object_with_its_name` and `audit_by_name_lists_the_unavailable_shard_of_the_ledger` failed before.

**What remains.** An account that only holds a reference cannot learn the shards of a ledger's other partitions, so `audit NAME` does not list those. The ledger would have to name the partition
that it awaits. `known_issue_audit_by_name_lists_the_unavailable_shard_of_another_partition` is expected to fail.
