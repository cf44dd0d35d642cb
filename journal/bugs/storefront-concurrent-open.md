# The storefront's `close-sale` deleted the wrong contract

**Found by:** an independent test of the clients.

**Symptom:** After concurrent `open` commands, `close-sale` succeeded and the sale went on.

**Cause:** The first command named the root, and the last one the control reference.

**Fix:** The control reference is recovered from the named root, which also repairs an affected shop. A command that
loses the race deletes its own contract.

**Test:** "close-sale ends the sale that concurrent open commands have left".
