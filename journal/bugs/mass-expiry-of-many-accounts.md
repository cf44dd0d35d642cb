# Expiries of many accounts flooded a ledger

**Found by** a benchmark on 200 machines, in which a million expiries got 200 honest swaps rejected.

**How it showed.** In the model of 200 shards, 100 accounts let 150,000 offers at one ledger expire together. 28,214 honest calls were
refused, and their p99 rose from 71 to 1,532 ms.

**Cause.** An account's expiries wait while its own flow to a ledger is overdrawn. Each of many accounts stayed near its window, and
nothing limited their sum.

**Fix.** The refund of an expired offer also counts towards one flow that all accounts share, and all expiries of a shard wait while
that is overdrawn. Together they get one account's share of a ledger. The rotation over accounts is unchanged. In the same scenario no call
is refused, and the p99 rises from 63 to 86 ms.

**Test.** `offers_of_many_accounts_with_one_deadline_are_refunded_beside_undisturbed_calls`

**Cost.** Mass expiries take longer. The model's busy ledger takes about 33,000 refunds per second. On six local nodes, a million expiries took 7.3 s and got no swap rejected. Other swaps of the same accounts that expired meanwhile
ended late, which raised the p99 from 58 to 2,114 ms.
