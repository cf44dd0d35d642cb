# A Python `Stream` gave each page to every waiting reader

**Found by:** an independent test of the clients (case `shared_stream_repeats_pages`).

**Symptom:** Four tasks got 1,204 entries of 301.

**Cause:** Each reader appended the page that all had awaited.

**Fix:** Only the first does, under a lock.

**Test:** `test_each_item_of_a_shared_stream_goes_to_one_reader`.
