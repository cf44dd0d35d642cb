# A deletion during a backup filled a nearly full disk

**Found by** an independent test of [the merges that free deleted values](deletion-frees-no-space.md), which had introduced it. Another account's call waited 12.5 s.

**Cause.** The backup's snapshot kept the inputs of those merges, so each only added its output.

**Fix.** No such merge starts while its replica has an open snapshot.

**Test.** `deleted_values_are_not_merged_while_a_snapshot_holds_their_tables`
