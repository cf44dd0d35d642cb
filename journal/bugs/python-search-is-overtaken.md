# Python's `find_outcome` and `audit` were overtaken by later calls

**Found by:** an independent test of the clients (case `python_search_is_overtaken`).

**Symptom:** A search reported the offer that was made after it.

**Cause:** Their first call was made later, on the client's thread.

**Fix:** It is made at once.

**Test:** `test_searches_and_audits_take_their_numbers_at_once`.
