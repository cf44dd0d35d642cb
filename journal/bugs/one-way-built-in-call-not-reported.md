# A one-way call of a built-in method failed without a report

**Found** by an independent test of the kernel.

**Symptom.** A contract's one-way `spawn`, `upload`, `create_ledger`, `upgrade`, `delete` or `revoke_mint` could fail with no entry in
its log.

**Cause.** Only an error of the method itself was reported. Most methods pass the call on with its right to reply, and a one-way call has none.

**Fix.** The kernel gives such a call a right to reply to a pending call of its own, and turns an error into the report.

**Tests.** `sender_finds_a_failure_that_follows_the_built_in_method_in_its_log`, `successful_one_way_upgrade_is_not_reported`.

**Cost.** One record and one reply for each one-way call of a contract that a built-in method passes on.
