# One small order kept equal orders from matching

**Found by** an independent test of the examples. With sell orders of 1 and 100 units, a buy order of 100 rested.

**Cause.** The search took makers greedily, and never gave one up.

**Fix.** It backtracks, in order of priority, and remembers the totals that it could not reach. The problem is subset sum,
so it tries at most 32,768 combinations, counting those that it remembers; a single order of the right quantity is found regardless.

**Test.** `order_book_finds_the_best_orders_that_add_up`.

**Cost.** An order that matches nothing costs more fuel, bounded by those combinations.
