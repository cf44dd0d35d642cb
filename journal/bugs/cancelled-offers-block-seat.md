# Cancelled offers kept the example ticket issuer from selling their seat

**Found by** an independent test of the unreleased fix of [seat-sold-during-purchase](seat-sold-during-purchase.md). Behind
200 cancelled offers for a seat, the only open one expired after 20 s.

**Cause.** An offer that closed while it waited still reserved the seat, and each such attempt cost the others one polling interval.

**Fix.** The issuer records the waiting offers, and skips those that have closed.

**Test.** `cancelled_offers_do_not_delay_the_sale_of_their_seat`. **Cost:** one set entry for each waiting offer.
