# One buyer's refunded orders filled the ticket issuer's heap

**Found by** an independent test of the examples. The [queue of purchases](seat-sold-during-purchase.md) had introduced it.

**Symptom.** After 10,000 waiting orders for 999 seats each, the contract could neither sell nor redeem a ticket, even once all were refunded.

**Cause.** The queues had no bound, and in a full heap the turns that remove an entry failed too. The currency sale kept its waiting offers in the same way.

**Fix.** The ticket issuer weighs its waiting requests, and gives an account at most half of what the others leave. The currency sale counts them, and lets no offer with items wait.

**Test.** `waiting_offers_do_not_fill_the_heap_of_a_sale`.

**Cost.** An account's offers are rejected while about 7,700 of its small ones wait for seats. The currency sale rejects everyone's while 16,384 requests wait.
