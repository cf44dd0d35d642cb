# A waiting call of a revoked reference received a new purse

**Found by** an independent test of the rights.

**Symptom.** A thief closed the destination of the owner's keyed offer, and left a `wait_for_receipt` on the source. The owner revoked the source. The later payout created a
purse, which that call received. A waiting repeat of a `withdraw` to another partition received its purse likewise. Version 0.2.0 has the bug too.

**Cause.** The ledger checked the reference's epoch only on arrival, and stored a bare right to reply.

**Fix.** A waiter stores the object that it has called. If the result contains a purse, the ledger checks that object again, and answers `Retired` if it is revoked. Other results
are still sent, so that a payment that has taken place is not reported as failed. The call that started the operation is answered like one without a key.

**Limit.** A waiter that the code of 0.2.0 has stored has no object, and is answered as before. Only those of offers that stay open across `kenvat ledger upgrade` remain.
Failing them would break the programs that await a receipt during the upgrade.

**Tests.** `waiter_of_a_revoked_reference_gets_no_payout_purse` and `waiting_repeat_through_a_revoked_reference_gets_no_withdrawn_purse` failed before.
`waiter_from_version_0_2_0_gets_its_payout_purse_after_the_upgrade`. `known_issue_waiter_from_version_0_2_0_outlasts_its_revocation` is expected to fail.

**Cost.** A waiter takes 16 more bytes. Ledger state 5 has an optional field for it.

**Closed** by the [native ledger](../native-ledger.md), which checks each waiter's reference again when it answers.
