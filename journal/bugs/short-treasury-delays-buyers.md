# Purchases that exceed the currency sale's treasury delay its other buyers

**Found by** an independent test of the examples. With a treasury of 50 units and a cap of 100, 6,000 offers for 60 units took 36 s
to fail, against 0.6 s in 0.2.0. Later offers wait behind them, and can expire. No units are lost.

**Cause.** Since [cancelled-purchase-counts-towards-limits](cancelled-purchase-counts-towards-limits.md), an offer that fits the cap only
if a pending purchase fails waits for its outcome, in one queue for all accounts. The sale learns of the shortage only from
each purchase's own attempt, so those that do not fit the cap together run one at a time.

**Rejected.** Letting smaller offers pass does not help if the failing ones each reserve the whole cap, and a rejection without
the wait brings the earlier bug back. Reading the treasury's balance would cover only one reason for a failure.

**Fix.** Each account has a queue, and the sale serves them in rotation. A buyer waits for one attempt of each other account.

**Test.** `purchases_beyond_the_treasury_delay_no_other_buyer_of_currency`.
