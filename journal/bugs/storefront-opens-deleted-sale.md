# The storefront's `open` succeeded after `close-sale`

**Found by:** an independent test of the clients (case `storefront_reopens_deleted_sale`).

**Symptom:** Every later order was refunded. A second `close-sale` failed.

**Cause:** Neither command checked whether the named sale exists.

**Fix:** `open` fails, and `close-sale` can be repeated.

**Test:** "close-sale ends the sale that concurrent open commands have left".
