# The example order book stayed crossed after a cancel had beaten a settlement

**Found by** an independent test of the examples. With two sell orders of 5 units, a buy order of 5 was cancelled during its
settlement, and a buy order of 10 that arrived meanwhile kept resting.

**Cause.** A settlement hides its orders. After a failure only those were matched again, one per turn, but not the orders
whose search had missed them.

**Fix.** The open orders return in one turn. The takers are then matched again in their order of arrival, including
those among the best 256 of each side that searched during the settlement, and then the makers. An order
remembers its first failed settlement, because an independent test hid it in a second one before those searches were repeated.

**Test.** `order_book_matches_an_order_that_arrived_during_a_failed_settlement` and
`order_book_matches_an_order_whose_makers_join_several_failed_settlements`.

**Cost.** A failed settlement repeats those searches, one per turn.
