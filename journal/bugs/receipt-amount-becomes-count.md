# A stored receipt lost its items, or filled its account's quota

**Found** by an independent test (cases `receipt_amount_becomes_count`, `token_receipts_fill_ledger_bytes`).

**Symptom.** Far beyond the account's quota, a keyed offer's `amount` was the number of its items. Below that, one token's receipts took the whole
quota.

**Cause.** A receipt cannot be refused, and nothing had reserved its space: an agent can pay 4,096 items to an offer that wants one.

**Fix.** Whoever chooses the items pays for them, at a time when a refusal is possible. A keyed offer reserves space for those of its terms. The
escrow charges further ones to the agent's account before it settles (`surplus_items.rs`). Receipts are always stored whole. Storing ranges would have
helped only consecutive ids, and charging the agent on the key's shard could not have stopped it.

**Test.** `stored_receipts_keep_unrequested_items_and_leave_the_quota_of_their_account`,
`agent_pays_keyed_offers_a_bounded_number_of_unrequested_items`, `keyed_offer_reserves_the_space_of_the_items_that_it_wants`.

**Cost.** A settlement can now get `QuotaExceeded`, after about 900,000 unrequested items in payouts of more than 32. Those bytes are in no account's
disk usage. Both charges need format version 5; until then the offer's account pays for the whole receipt.
