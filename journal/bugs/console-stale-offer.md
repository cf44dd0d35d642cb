# The console showed a cancelled offer as open

**Found by:** an independent test of the console.

**Symptom:** After "List offers", the other panel still showed the offer as open.

**Cause:** Each button refreshed only its own panel.

**Fix:** Every action refreshes both, and each panel says when it was read.

**Test:** "each button of the offers page refreshes both panels".
