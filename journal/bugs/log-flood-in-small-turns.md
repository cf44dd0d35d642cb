# Small turns evaded the pacing of a log flood

**Found by** an independent test of the core.

**Symptom.** A contract that was alone on its worker logged 46 MB per second in turns of 2,000 bytes, and 9 MB per second in large turns.

**Cause.** [Beyond its allowance](log-flood-slows-other-workers.md) it got the ordinary pacing, which exempts the first 2 KiB of each turn.

**Fix.** Such a turn pays for every byte that it logs. On a shared worker the exemption stays, so that one account's flood penalizes no other's entries.

**Test.** `rate_of_a_log_flood_does_not_depend_on_the_size_of_its_turns`.

**Cost.** None within the allowance.
