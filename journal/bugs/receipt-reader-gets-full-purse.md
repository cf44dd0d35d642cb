# A reference that could only read a receipt got its new purse

**Found** by an independent test (case `receipt_reader_gets_full_purse`).

**Symptom.** A token with only `wait_for_receipt` withdrew a diverted payout.

**Cause.** Only the reference that made the offer was tested, and the stored receipt was repeated to any other.

**Fix.** Each repeat and each waiter gets a `reason` in place of the purse, unless its own reference permits `withdraw`. The marks are in fields that
version 0.4.0 ignores or treats as unknown.

**Test.** `stored_receipt_has_its_new_purse_only_for_a_reference_that_permits_withdraw`.
