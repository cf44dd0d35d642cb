# One customer used up a shop's quotas

**Found** by an independent test (cases `logins_exhaust_key_quota`, `escrow_token_blocks_other_tokens`, `tokens_fill_waiting_calls`,
`token_exceeds_session_quota`).

**Symptom.** Each login of a wallet got a new share of the ledger bytes and the sessions. In an escrow, one token's offers stopped all other tokens.
On the shard of a purse, the waiting calls of two tokens stopped their account's owner.

**Cause.** Shares were by token, and the rule was written four times: the escrow halved the account's limit, and the steps had no shares at all.

**Fix.** All tokens of a wallet have its id, in ledgers and in the usage of sessions. A delegated offer names its user, whose weight the escrow
counts. `get_user_share` serves the ledger's quotas, its waiting calls and steps, and the escrow. Sessions keep their own formula, because that one
would take a quarter of `max_sessions` from a shop whose sessions are all its customers'. The parts in sessions and escrows need format version 5.

**Test.** `logins_of_one_wallet_share_its_part_of_each_quota`, `token_leaves_other_tokens_their_share_of_an_escrow`,
`tokens_of_several_entries_leave_their_account_a_share_of_the_steps`.

**Cost.** A delegated offer has about 12 more bytes and an allocation, and an escrow keeps a weight in memory for each user with offers.

## Replies in flight

**Symptom.** In `token_exceeds_session_quota`, one batch of `get_contents` took more than the account's whole quota of references. The share applied only when a call was admitted, and a reply is always saved.

**Fix.** Beyond a session's first 32, a delegated token's call of a wallet or a home needs room in its share for the largest wallet's contents for each pending call, and one of a ledger room for one reference each. The test is `pipelined_replies_stay_within_the_share_of_their_user`.

**Cost.** With the default quota, a token can await 170,000 such calls of wallets.

**Open.** A contract's replies, and large payloads, can still exceed the share. The same reserve for contracts was tried, and refused the calls of `caller_far_beyond_its_quota_gets_every_result`, whose results have no references. Refusing a reply would lose the result of a call that has had its effect, and reserving the largest reply would allow a few
hundred calls. The flow control would have to count by user. `known_issue_large_pipelined_replies_stay_within_the_share_of_their_user` shows it.
