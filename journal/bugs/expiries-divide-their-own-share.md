# One account's expiries got half of its share

**Found by** the model's test of one account's mass expiry, in the full test suite.

**How it showed.** 150,000 offers with one deadline were not all refunded within three seconds.

**Cause.** A refund counts towards its account and towards [the flow that all expiries share](mass-expiry-of-many-accounts.md). Since
[heavy accounts divide one share](combined-floods-fill-ledger-queue.md), those two counted as two heavy accounts, although they send the same messages.

**Fix.** The shared flow does not count among the heavy accounts.

**Test.** `offers_with_one_deadline_are_refunded_beside_undisturbed_calls`
