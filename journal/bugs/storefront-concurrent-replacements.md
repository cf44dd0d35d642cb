# Concurrent `replace-wallet` commands left a revoked wallet

**Found by:** reading the code.

**Symptom:** Both commands succeeded, and every later payment of that user got 503.

**Cause:** One command revoked the other's new reference, which the other then stored last. `replace-mint` had the same race, but reported it.

**Fix:** A command ends with a call through the reference that it has stored, and starts again if that is revoked.

**Test:** "overlapping replacements leave a valid wallet and mint".
