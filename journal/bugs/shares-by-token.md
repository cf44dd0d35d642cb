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

**Open:** `token_exceeds_session_quota`. The replies that are in flight when a user reaches its share are still saved, with their references. Refusing
one would lose the result of a call that has had its effect. Reserving the largest reply for each pending call would allow a few hundred calls,
and any smaller reserve is a guess that larger replies defeat. The flow control would have to count by user.
`known_issue_pipelined_replies_stay_within_the_share_of_their_user` shows it.
