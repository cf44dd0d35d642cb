# The order book traded at the newer order's limit

**Found by** an independent test of the examples. After a cancel beat a match, a buyer paid 5000 for an older sell order of 50.

**Cause.** The makers of an unanswered settlement were absent from the book, so a newer order rested. After the refusal they
came back as takers, and traded at its price.

**Fix.** Orders are matched one at a time, and makers stay in the book until their settlement is answered. Every result is
thus that of a serial order of the requests. A settlement that is refused as `Overloaded` is repeated, where it used to
reject its resting orders; that part was only read, and has no test.

**Test.** `order_book_trades_at_the_resting_price_after_a_cancel_beats_a_match`.

**Cost.** One book has one settlement in flight. Its escrow is on the same shard.
