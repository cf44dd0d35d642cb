# A revoked reference still received the payouts of new offers

**Found by** an independent test of the ledger.

**Symptom.** Its holder could keep paying into the purse, through offers and fees.

**Cause.** A payout ignored the epoch, so that the offers that were open at the revocation would be paid.

**Fix.** An offer carries the time of its hold, through the escrow to its payout, and a ledger records when each epoch ended. A
later offer or fee is paid as if its purse were closed. Asking the destination's ledger first would add a round trip to every
offer. The two times can come from different shards, so they are [corrected](reset-time-diverts-payout.md) for wrong clocks. Offers of ledgers that are not upgraded are paid as before.

**Test.** `revoked_reference_receives_only_the_offers_that_were_open_before`.

**Cost.** `add`, `pay` and an offer's record grow by about 10 bytes.
