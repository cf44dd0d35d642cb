# Floods in a channel got light accounts refused

**Found by** `bench swap --local-nodes 48 --hostile`, which rejected 2 to 52 swaps for `shard_backlog` in the attack's first seconds.

**Cause.** Each flood has a window in a channel, and together they can exceed its limit of waiting time. That limit refused all accounts alike.

**Fix.** A flow that has less in flight than needs a grant may wait twice as long, so the floods are refused first. The benchmark was not run on this change.

**Test.** `backlog_of_a_channel_refuses_the_floods_before_a_light_account`. Three times as many floods needed [the cost limiter](colluding-floods.md).

**Cost.** When many light accounts overload one shard, their calls wait for a second instead of half a second.
