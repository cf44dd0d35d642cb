# One token can use up what an account's other tokens have in a ledger

**Found by** reading the code.

**Symptom.** All tokens for less than the whole account share one half of its quotas of purses and offers, so one customer of a
shop can stop the others from creating either. The owner keeps the other half.

**Cause.** A ledger sees a session's id, which says that its token is delegated but not which token that is.

**Designs that were worked through.** None was built. Counting by session or by purse fails, because a token can open more of
both. Counting by token needs its identity in each call. A session's id has no spare bits, and a restore relies on the order
of those ids, so it takes a new field in every message, and one in each purse, hold, key and offer record. Stored ledgers do not know which token created their existing purses and holds.

**Test.** `known_issue_one_token_takes_the_purses_of_the_others` is expected to fail.

**Closed** by the [native ledger](../native-ledger.md), which counts each token's usage separately.
