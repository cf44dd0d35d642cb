# Usage omitted the later steps of a ledger call

**Found** by reading the manual.

**Symptom.** Three transfers between shards counted 11,150 of their 49,020 fuel.

**Cause.** Only the arrival of a call was counted.

**Fix.** A message from another shard's ledger service counts for its account, and so does each woken call or step. The work that an escrow's decision
causes belongs to no call, and is still not counted.

**Test.** `usage_has_the_fuel_of_steps_on_other_shards_and_after_verdicts`.

**Cost.** `fuel_used` rises for such calls. Each such message costs an update of the usage in memory, and an account gets usage records on the shards
of its steps. It was not measured.
