# A generated client could not pass two indexes to `confirm_replies`

**Found by** an independent test of the clients. The request got 400 "duplicate field".

**Cause.** The description had an array with `explode: false`. `openapi-python-client` ignores that, and repeats the parameter.

**Fix.** The description has a string of indexes that commas separate.

**Test.** `scripts/test-generated-client`.
