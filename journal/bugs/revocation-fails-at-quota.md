# At `max_shard_ledger_bytes`, an owner could not revoke or read

**Found by** an independent test of the ledger.

**Symptom.** `revoke_mint`, `revoke_purse`, `list_holds` and repeats of keys got `TurnFailed`. On a nearly full disk, a new key blocked
its session instead, with its cancels.

**Cause.** The kernel permitted no growth in any call, and even a read needs temporary memory.

**Fix.** The kernel runs such a call again, with 2 MiB more and a status that says so. The ledger rejects that turn with
`QuotaExceeded` if it would keep anything new. Old ledger code ignores the status, so it gets a second run only for recovery.

**Test.** `account_without_ledger_bytes_can_read_repeat_cancel_and_revoke`,
`new_key_on_a_nearly_full_disk_is_refused_and_blocks_no_cancel`, `keys_of_calls_that_have_waited_count_towards_the_ledger_bytes`.

**Cost.** An account can exceed the quota by 64 MiB in this way, and further only by revocations.
