# After `reset-time`, a cancel waited for an unavailable partition

**Found by** reading the ledger's queue.

**Symptom.** A call began to wait for an unavailable partition while the clocks were ahead. After the reset, its sender's `cancel_offer` or
`set_frozen` waited for the whole lead instead of 3 s.

**Cause.** The end of that delay was stored in the shard's time.

**Fix.** It is stored in steady time.

A ledger also fails to cancel the timers that it set before a reset, which is harmless: the timer of a policy's deadline finds its operation
approved or gone, and an extra timer of the journal replaces the current one.

**Test.** `reset_of_the_time_does_not_delay_a_waiting_cancel`.
