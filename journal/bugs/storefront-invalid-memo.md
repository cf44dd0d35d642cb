# The storefront answered 503 for a memo that can never be sent

**Found by** an independent test of the clients, with half a surrogate pair in a gift's memo.

**Cause.** The storefront did not know the client's code `InvalidRequest`, and so asked for a repeat.

**Fix.** It answers 422.

**Test.** "a memo that cannot be encoded gets a status that asks for no repeat".
