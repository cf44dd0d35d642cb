# The example trader gave out a placeholder as a purse

**Found by** reading the example during an independent test of the clients, and reproduced with pipelined calls.

**Cause.** `open_purses` reserves each key with a placeholder. `remove_purse` returned that as if it were the purse, which
later appeared under the removed key, and `get_balances` called it.

**Fix.** Reserved keys have a set of their own, so no method finds a purse there. A first fix covered only those two methods, and
an independent test then got the placeholder from `get_purse`.

 **Test:** `trader_has_no_purse_under_a_key_that_it_is_still_opening`. **Cost:** none for a swap.
