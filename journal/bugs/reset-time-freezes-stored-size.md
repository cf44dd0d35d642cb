# After `reset-time`, storage was billed at an old size for the whole lead

**Found by** an independent test of the clocks (case `reset_time_freezes_stored_size`).

**Cause.** A size that changed while the clocks were ahead was dated in the future, and so was every later change.

**Fix.** Once a reset has committed, and after each later change of leader, the shard searches its accounts for such sizes, 64 in a step. It deletes the
rows of future hours, and records the present size. That also repairs what 0.4.0 has stored. Within the current hour the old rule stays, so a lead
of under an hour delays a change by at most that lead.

**Test.** `size_that_changes_while_the_clocks_are_ahead_is_billed_from_the_reset`.
