# TypeScript dropped an entry of a map with a repeated key

**Found by:** a review of the clients' code.

**Symptom:** The result lacked the first entry, without an error.

**Cause:** It was decoded into a `Map`.

**Fix:** Such a result is `MapEntries`, as in Python.

**Test:** "a map with a repeated key keeps all its entries".
