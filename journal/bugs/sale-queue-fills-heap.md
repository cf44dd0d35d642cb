# One buyer's refunded orders filled the ticket issuer's heap

**Found by** an independent test of the examples. The [queue of purchases](seat-sold-during-purchase.md) had introduced it.

**Symptom.** After 10,000 waiting orders for 999 seats each, the contract could neither sell nor redeem a ticket, even once all were refunded.

**Cause.** The queues had no bound, and in a full heap the turns that remove an entry failed too. The currency sale kept its waiting offers in the same way.

**Fix.** The ticket issuer weighs its waiting requests, and gives an account at most half of what the others leave. The currency sale counts its purchases likewise, and lets no offer with items wait.
Its price queries have a limit of their own, because an independent test got purchases rejected with free queries.

**Test.** `waiting_offers_do_not_fill_the_heap_of_a_sale`, `waiting_price_queries_do_not_get_a_purchase_of_currency_rejected`.

**Cost.** An account's offers are rejected while about 7,700 of its small ones wait for seats. The currency sale rejects them while 8,192 wait, and a query that must wait while 16,384 do.
