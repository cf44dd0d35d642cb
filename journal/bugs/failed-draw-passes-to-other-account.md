# A failed draw after a reply passed to the next caller

**Found by** an independent test of the fixes to contracts (case `failed_draw_passes_to_other_account`). No release has it.

**Symptom.** A contract took a stake, and drew after the reply. One player made each losing turn fail, and the next player lost 30 of 30 tosses.

**Cause.** A failed turn's seed was stored under the account of its input. For a reply, that is the contract's own account, so all callers shared the row.

**Fix.** Only the turn of a call stores or uses a kept seed.

**Test.** `failed_draw_after_a_reply_does_not_pass_to_another_caller` failed before.

**Open.** A caller who can make a turn after a reply fail gets a new draw, as in 0.4.0: `known_issue_failed_draw_after_a_reply_is_kept_for_its_caller`.
