# `asyncio.wait` did not wake for the Python client's futures

**Found by:** an independent test of the clients (case `asyncio_wait_hangs`).

**Symptom:** It slept until its timeout, and then raised `AttributeError`.

**Cause:** It does not wrap its arguments, so its callback ran on the client's thread.

**Fix:** That callback runs on the caller's loop. Other callbacks stay on the client's thread.

**Test:** `test_asyncio_wait_takes_the_futures_of_calls`.
