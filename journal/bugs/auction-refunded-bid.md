# A refunded bid decided an auction

**Found by** an independent test of the examples. After the operator refunded a bid of 5000, a sole bid of 100 was "outbid",
and one of 6000 paid 5000.

**Cause.** `handle_offer_closed` was empty, on the assumption that a binding offer cannot end early.

**Fix.** The refund of the highest bid resets the price to the reserve. The refund of the lot ends the auction and rejects its bid.

**Tests.** `refunded_bid_decides_neither_the_winner_nor_the_price` and `refund_of_the_lot_ends_its_auction`. **Cost:** none.
