# The `close` of a spending facet was out of order

**Found by** an independent check of recorded histories (cases `payment_follows_closed_facet` and `later_close_fails_keyed_withdrawal`).

**Symptom.** Payments through a facet were credited after the answer to its `close`, or to `delete_wallet`. And the repeat of a keyed `withdraw` got `Retired` because of its caller's later `close`.

**Cause.** The `close` ignored the facet's reservations. The repeat had joined the first call's reservation, and its reference was checked again when that ended.

**Fix.** The facet still closes at once, but the answer waits for its reservations, without delaying any other call. A wallet's facets do the same. Both need format version 5. A joined repeat fails only if its purse was revoked.

**Cost.** A `close`, `delete_wallet` or replacement is not answered while a payment through its facet waits for an unavailable shard. A facet's transfer to another shard enters one more lane.

**Tests.** `close_of_a_facet_stops_its_debits_at_once_and_is_answered_after_its_credits`, `deletion_of_a_wallet_is_answered_after_its_payments_are_credited`,
`repeat_of_a_withdrawal_precedes_the_later_close_of_its_facet`.
