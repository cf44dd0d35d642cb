# A restart erased an idle shard's elapsed time, so a spending limit was not renewed

**Found by** an independent test of wallets (case `restart_erases_wallet_period`).

**Cause.** An idle shard saved its steady time only while a ledger had a timer, and a period has none.

**Fix.** A shard that may have a facet with a period saves it every minute. Other idle shards still write nothing.

**Test.** `restart_of_an_idle_shard_delays_a_period_by_at_most_a_minute`.
