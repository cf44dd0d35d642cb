# A fee could reach its purse after the receipts

**Found by** the history checker, which was then changed to wait.

**Symptom.** A read that followed all receipts of a settlement lacked the fee.

**Cause.** A fee to another partition was a one-way message, beside the payouts.

**Fix.** Such a fee is confirmed to the paying partition, which holds the receipts of that settlement until then. The payouts
themselves do not wait. The checker no longer waits for fees.

**Test.** `receipts_follow_the_fees_of_their_settlement`.

**Cost.** Those receipts take one or two more commits, and wait while the partition of a fee is unavailable.
