# A cancelled purchase counted towards the seat limit and the sale's cap

**Found by** an independent test of the clients. With a limit of one seat, an order that followed a cancel was rejected with
"2 seats exceed the limit". The currency sale answered "60 units requested, 40 for sale" before it had sold any of its 100.

**Cause.** Both examples rejected an offer because of a reservation whose purchase could still fail. `get_price` did the same.

**Fix.** Such an offer or query waits for the outcome. A cancel does not release the reservation by itself, since only the seller's
receipt shows that its goods are back.

**Tests.** `only_paid_purchases_count_towards_the_seat_limit_and_the_cap`, `price_query_waits_for_a_purchase_that_decides_it`.

**Cost.** Near the cap, a rejection takes as long as the pending purchases, and the sale's later offers wait behind it.
