# After a failover, `wait_for_receipt` denied the key of a waiting offer

**Found** by an independent test (case `failover_denies_waiting_offer`).

**Symptom.** It answered that the key was unused while the offer awaited its verdict.

**Cause.** A new leader put a parked repeat at the head of the key's lane, and only the head is examined.

**Fix.** It rebuilds that lane in the order of arrival.

**Test.** `receipt_waiter_still_sees_its_offer_after_a_failover_with_a_parked_repeat`.
