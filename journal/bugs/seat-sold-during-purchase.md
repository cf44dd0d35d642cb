# The ticket issuer called a seat sold before it was

**Found by** reading the example, and reproduced with a policy that holds and then vetoes the seller's offer.

**Cause.** `get_seat_state` answered from the reservation, which a failed purchase releases.

**Fix.** During a purchase, the query waits for the outcome, and so does a competing offer, which used to be told that the seat was
sold (found by an independent test of the first fix). The tutorial's `redeem_ticket` also closes the purse that it
created if the deposit fails; it used to leave one behind for each attempt.

**Test.** `seat_is_sold_only_if_its_purchase_succeeds`. **Cost:** such a query or offer takes up to twice as long as the purchase.
