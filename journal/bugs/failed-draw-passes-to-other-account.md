# A failed draw after a reply passed to the next caller

**Found by** an independent test of the fixes to contracts (case `failed_draw_passes_to_other_account`). No release has it.

**Symptom.** A contract took a stake, and drew after the reply. One player made each losing turn fail, and the next player lost 30 of 30 tosses.

**Cause.** A failed turn's seed was stored under the account of its input. For a reply, that is the contract's own account, so all callers shared the row.

**Fix.** Only the turn of a call stores or uses a kept seed.

**Test.** `failed_draw_after_a_reply_does_not_pass_to_another_caller` failed before.

## A new draw after an `await`

That fix let a caller who can make a turn after a reply fail get a new draw, as in 0.4.0. A vat now remembers, for each call that it awaits, the other account whose call has led to it. The reply's turn keeps a failed
draw for that account, in a row apart from that of first turns, which any refusal can reveal. The test is `failed_draw_after_a_reply_is_kept_for_its_caller`.

**Cost.** Each turn compares its input's account with the owner's. An awaited call on behalf of another account takes an entry of a hash table in memory.

**Open.** These turns still get new draws:

| Turn | Why |
|---|---|
| After a timer, or woken by another task | A contract's periodic draw would belong to whoever had started its loop, and that account could learn and spend its next draw. |
| For the owner's own account, an escrow or a ledger | Every swap would pay for the table. The users of one account would share one draw. The test is `known_issue_failed_draw_after_a_reply_is_kept_for_a_caller_of_the_owner`. |
| After a failover or an eviction between the call and its reply | Storing the account would add a row to each such call. A caller cannot cause either. |
