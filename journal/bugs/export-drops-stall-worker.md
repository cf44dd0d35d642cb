# An export that dropped very many references stalled its worker

**Found by** an independent reading of the changes since 0.2.0, and shown on three nodes. No release has it.

**Symptom.** One account repeated a failing upgrade whose export dropped up to 430,000 rights to reply. Healthy shards held 4 to 9 elections in 15 s.

**Cause.** An export's `Drop` only notes the slot, so it counted neither for the limit of a turn's effects nor for its account's pacing. The worker then freed all in one step.

**Fix.** Both count the noted slots.

**Test.** `export_turn_fails_once_it_has_dropped_too_many_rights_to_reply` failed before.

**What the limit permits.** An export turn can still drop about 520,000 references to objects, which the worker frees in one step. For 517,120, that slice took 83 ms and its batch of 4 MB
another 20 ms, in one run of a test build on a loaded machine. They count 26 s of the account's default `fuel_per_second`.
