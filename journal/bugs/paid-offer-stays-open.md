# An offer was still open after its receipt

**Found** by an independent test (case `paid_offer_stays_open`).

**Symptom.** In a ledger with a journal, `find_outcome`, `inspect_offer`, `list_holds` and `close` saw a paid offer as open while the shard of the
counterparty's destination was unavailable.

**Cause.** The `release` entry names the purse that was paid, so the hold waited for that shard's notice. The receipt did not.

**Fix.** In a ledger with a journal, the receipt follows the `release`. Hiding the hold would have left `find_outcome` without an outcome, and writing
the entry at once would name the wrong purse after a diversion.

**Test.** `offer_has_ended_for_every_query_once_it_has_its_receipt`. The model now requires that order.

**Cost.** With a journal, a receipt takes one more hop if its payout is on another shard than its hold, and that of a swap waits out an outage of the
paid purse's shard. Ledgers without one are unchanged.
