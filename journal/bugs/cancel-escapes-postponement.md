# An unused reference exempted a cancel from postponement

**Found by** reading the code.

**How it showed.** A ledger ran the cancels of an account that had overdrawn its flow to an escrow, if they carried any reference to another shard.

**Cause.** The kernel recognized a cancel by its lack of references, and a ledger ignores unused ones.

**Fix.** `cancel_offer` is postponed whatever references it carries. An offer cannot escape, since a ledger refuses an agent that is a ledger.

**Test.** `unused_reference_does_not_exempt_a_cancel_from_postponement`
