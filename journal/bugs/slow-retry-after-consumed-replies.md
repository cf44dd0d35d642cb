# A callee stayed blocked after its replies were consumed

**Found by** restoring the limit of 5 s in `replies_to_a_suspended_contract_are_bounded_across_failovers`, which had been raised to 30 s.

**How it showed.** Only 141 of 300 large replies arrived within 5 s of the caller's resumption.

**Cause.** A turn whose reply has no space was retried only once a second, so each second moved at most one space's worth of replies.

**Fix.** When a queue of large replies empties, the shard's blocked inputs are retried within 50 ms.

**Test.** That test, with its original limits of time and state size.
