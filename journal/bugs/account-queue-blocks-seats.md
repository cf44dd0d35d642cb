# One account's unfillable offers kept the ticket issuer from selling any seat

**Found by** an independent test of the examples. With a limit of 4 seats, one account made 3,000 offers for seats that do not exist, and
then 25 underfunded ones for all 100 real seats. Another account's valid offers expired after 10 s. 0.2.0 sold them at once.

**Cause.** Since [unfillable-offers-block-seat](unfillable-offers-block-seat.md), an offer joined its seats' queues on arrival. It stayed
first in them while it waited for its account's limit, so the limit did not bound the seats that an account blocked.

**Fix.** An offer first waits until it is within its account's limit, counts towards that limit from then on, and only then joins
its seats' queues. An account so has at most `max_seats_per_account` entries in them.

**Test.** `offers_beyond_the_limit_of_their_account_do_not_delay_another_account` fails without the fix. In the tester's case, the valid offers
are now paid within 0.02 s.

**Cost.** An offer that waits for a seat can delay its own account's later offers. One that waits for its account's limit can lose its
seat to a later offer.
