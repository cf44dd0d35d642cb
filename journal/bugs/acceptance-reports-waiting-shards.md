# `accept-data-loss` said that waiting shards continue

**Found by** reading the code.

**Symptom.** With one of the empty nodes stopped, the command printed "Shards 0, 1, 2, 3, 4, 5, 6 continue" and succeeded, but no shard could.

**Cause.** It only sent the acceptance. An era starts once every empty replica has stored that.

**Fix.** The command waits up to 30 s until each shard has started the era or has a leader. It prints those, and fails with the others.

**Test.** `acceptance_fails_while_its_shards_wait_for_a_stopped_node` failed before.
