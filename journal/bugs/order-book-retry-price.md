# The order book traded at the newer order's limit

**Found by** an independent test of the examples. After a cancel beat a match, a buyer paid 5000 for an older sell order of 50.

**Cause.** The makers of an unanswered settlement were absent from the book, so a newer order rested. After the refusal they
came back as takers, and traded at its price.

**Fix.** A trade has the price of its older order, whichever of the two is matched again. A settlement that is refused as `Overloaded` is repeated, where it used to
reject its resting orders.

A first fix matched one order at a time. An independent test showed that a book then managed only 400 to 800 orders per second, so
that a third or more of a burst of 12,000 matching orders expired.

**Tests.** `order_book_trades_at_the_resting_price_after_a_cancel_beats_a_match`, `order_book_repeats_a_settlement_that_is_refused_as_overloaded` and
`order_book_starts_a_settlement_while_an_earlier_one_is_unanswered`.

**Cost.** None.
