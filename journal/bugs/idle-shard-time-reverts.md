# An idle shard that was ahead of the clocks lost its elapsed time at each change of leader

**Found by** an independent test of the core. After all clocks were set back by an hour, an offer with a timeout of 20 s ended after 99 s instead of 40 s,
because its leader restarted twice.

**Cause.** Such a shard advances its time at half speed in memory, and only a batch saved it. A new leader continued from the last batch.

**Fix.** A shard that is more than a second ahead of the cluster's time writes a batch every second, with or without timers, since references and sessions expire too.

**Test.** `idle_shard_that_is_ahead_keeps_its_elapsed_time_across_leaders`.

**Cost.** One small commit per second for each idle shard, until the clocks have caught up. The time without a leader, and up to a second before it, is
still not counted, because no clock can measure it.
