# A directory that returns before an era's first election is kept (open)

**Found by** an independent test of [the fix for a crash at the start of an era](crash-during-era-start.md).

**Symptom.** After `accept-data-loss --yes`, a stalled sync delayed the first election. A directory with the lost turns returned
meanwhile, and its node then paused for 2 s. In 4 of 5 runs that replica never caught up. Once, after a rolling restart and a change of
leader, a counter that had been confirmed at 1001 read the lost value 51.

**Cause.** `check_era` runs only during a rejoin, and compares with the peers' last entries, which are still of the old era. Once the replica has
voted in the new era, later rejoins exempt it too. Before the fix above, a restart discarded it.

**Left to try.** A comparison with the peers' terms alone would discard the survivor itself if it crashed before it had saved the new term.
A replica could instead be discarded if its stored term is of an earlier era than that of a peer with a complete, shorter log. That has not
been built.

**Workaround.** Mount no old volume until `kenvat status --wait` has succeeded after the command.

**Test.** `known_issue_directory_that_returns_before_the_first_election_of_an_era_is_kept` is expected to fail.
