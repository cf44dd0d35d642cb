# A leaked home recovered rights that were created after its rotation

**Found by** an independent test of the rights.

**Symptom.** A `recover_purses` of an ordinary ledger, or a `recover_mint` of the next vat id, that was sent through a leaked home before `rotate_token` returned a purse or a
mint that the owner created after the rotation. It took a backlog at the ledger's shard, or a pause of it.

**Cause.** The home checked its reference only on arrival. The call then waited in the flow from the home to the ledger, which `create_purse`, `withdraw` and `create_ledger`
do not use. The [earlier fix](recovery-outlasts-revocation.md) covered only the pages of partitioned ledgers.

**Fix.** The results of `recover_purses`, `recover_mint` and `revoke_mint` return through the home's shard for every ledger, and are replaced by `Retired` after a rotation. That of
`revoke_purse` still goes straight to its caller: it names only the purse in the argument, and the owner's later `revoke_purse` follows in the same flow.

**Test.** `rotation_refuses_the_result_of_each_waiting_recovery` failed before.

**Cost.** One more message and a stored pending call for each of these calls. A `revoke_mint` that a rotation overtakes takes effect although it gets `Retired`. The new home's
`recover_mint` follows it, and returns the current mint.

**A regression.** An independent test showed that the returning pages were charged to the work of the home's owner, while only the caller's budget limited the calls. A flood through a
leaked home got `revoke_mint` refused for a minute after the rotation. The caller now pays. `pages_that_another_account_recovers_use_none_of_the_owners_work` failed before.

**A second one.** The pages return outside flow control, and are charged after their calls were admitted. So 60,000 pipelined calls delayed another account's by 3 s, and calls that had
accumulated in an outage of 3 s got the owner's refused for 25 s. An account can now await 512 pages from each shard, and its delegated tokens as many again. Further calls get `work_rate`.
`recoveries_do_not_accumulate_while_their_ledger_is_unavailable` failed without the limit.

**What remains.** A call counts for the shard of the first partition. So 512 calls that wait for another partition get the account's calls for all ledgers on that shard refused until
the outage ends; `revoke_mint` still works. A limit for each ledger or each generation of the home would let an account with many of them flood the channel again.
`known_issue_recoveries_that_await_a_partition_get_none_in_another_ledger_refused` is expected to fail.

**Closed** by the [native ledger](../native-ledger.md), which ends a page when a shard is slow, with a cursor whose call waits at that shard instead of the home.
