# Offers of two ended sessions formed one group

**Found** by an independent test (case `ended_sessions_share_group`).

**Symptom.** Another token's offer completed a customer's group, who paid and got nothing. The SDKs' `OfferGroups` also merged the groups of two
tokens without a subject, so that the escrow refused both.

**Cause.** A call's token was looked up when the call left the ledger's inbox. All ended sessions got `UNKNOWN_TOKEN`, which the escrow took for one
user. An agent did not see tokens at all.

**Fix.** A ledger call that has to wait gets its token as a stamp, like its time. Where the token is still unknown, as before the finalization, the
session stands for the user. The agent's view of an offer has `token_id`, which both SDKs add to the key of a group.

**Test.** `offers_that_outlast_their_sessions_in_a_backlog_keep_their_tokens`, `agent_separates_equal_groups_of_two_tokens`.

**Cost.** An agent must be rebuilt to see `token_id`.
