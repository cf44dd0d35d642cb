# A revocation did not end a deposit from an unavailable partition

**Found by** an independent test of the ledger.

**Symptom.** After `revoke_purse`, a `deposit` or `redeem` whose source was in an unavailable partition kept waiting, and so did its sender's
reads through the new reference.

**Cause.** A revocation examined only the queue. Such a deposit had left it, and waited for the source's answer.

**Fix.** The destination's partition indexes the deposits that it has not credited. A revocation fails those of the purse, 32 in a turn. If their
units arrive later, they are returned, as they were before.

**Tests.** `revocation_ends_the_deposits_from_an_unavailable_partition`. `deposits_that_race_with_a_revocation_report_their_effect` guards
against failing a deposit that has been credited.

**Cost.** One index entry for each deposit in flight.
