# Colluding accounts still delay others (open)

**Found by** benchmarks with hostile accounts, on 200 machines and on one host.

**How it shows.** In the model, eight accounts that flood one ledger from every shard raise the honest p99 from 55 to 231 ms for a second.
Real clusters also refuse some honest calls: 22 swaps in a run of 9 s with every hostile behavior, on three local nodes of an oversubscribed host.

**Cause.** Each flow has a window before its first grant, and nothing limits an account across the cluster.

**Tried.** [Smaller grants](combined-floods-fill-ledger-queue.md) lowered the later seconds from 130 to 90 ms, and the first only from 272 ms.

**Test.** `known_issue_eight_colluding_accounts_slow_only_themselves_from_the_start` is expected to fail.
