# The order book's search exceeded the fuel of a turn

**Found by** an independent test of the examples. With 16 small sell orders before 120 large ones, a buy order that no subset of the small ones filled was refunded with
`turn exceeded max_fuel`. The [search for combinations](order-book-missed-match.md) introduced it, so 0.2.0 does not have it.

**Cause.** The search counted its combinations, but compared each with up to 255 later orders, 8 million times in all.

**Fix.** It skips the orders that are larger than the new one, and starts no further combination after 1,048,576 comparisons. A single order of the right quantity is still found.

**Test.** `order_book_searches_many_orders_that_do_not_add_up_within_the_fuel_of_a_turn` failed before.

**Cost.** A search that reaches the new limit tries fewer combinations, and its order may then rest.
