# Unfillable offers kept the example ticket issuer from selling a free seat

**Found by** an independent test of [cancelled-offers-block-seat](cancelled-offers-block-seat.md). Behind 200 open offers for
seat 7 and a seat that does not exist, the only offer for seat 7 alone expired after 30 s.

**Cause.** Waiting offers polled. Those of one burst polled together, so only one or two could try in each interval of 1 s.

**Fix.** Each seat has a first-in, first-out queue, and the end of a purchase wakes the next offer. An offer joins the queues of
all its seats as soon as it is [within its account's limit](account-queue-blocks-seats.md), so later offers cannot starve one for several seats. A cancel leaves them at once.

**Tests.** `unfillable_offers_delay_the_sale_of_their_seat_only_by_their_own_attempts` fails without the fix.
`cancelled_offer_leaves_the_queues_of_all_its_seats` and `end_of_the_largest_purchase_resumes_a_query_for_each_seat` cover the queues.

**Cost.** An offer for a free seat waits behind an earlier one that wants that seat too and waits for another.
