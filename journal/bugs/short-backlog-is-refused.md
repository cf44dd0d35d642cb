# A short backlog at one shard is refused

**Found by** an independent measurement at 660,000 swaps/s on 200 machines, where `request_wait` refused swaps on the busiest traders' shards after the start and after a zone's loss.

**Cause.** A shard refused every call that had waited for 500 ms, although an account's own queue delays no other account.

**Fix.** Such a backlog waits. From a predicted 1.5 s on, the shard narrows the window of that account's sessions, so the clients refuse only the excess, at no cost to the shard. It refuses calls itself from 3 s on.

**Tests.** `short_backlog_of_one_shard_waits` and `lasting_overload_of_one_shard_is_refused_by_its_client_for_that_shard_only`.
