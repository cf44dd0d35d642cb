# The two commits of a policy

## Problem

A swap takes three commits, and five if one of its ledgers has a policy on another shard: the request, the verdict, the hold, the decision and the payout. About an eighth of the
benchmark's swaps have one, so they set the p99, and the p99 limits the length of a [round](rounds.md). On one host, one commit fewer would take about 5 of 34 ms, or
allow rounds that are a quarter longer. That is computed from the rounds, and was not measured.

## Options

None was built. Each gives up a promise of [rights](../docs/rights.md#policy) or of [the order of calls](../docs/placement-and-order.md#outages).

| Option | Commit saved | What it breaks |
|---|---|---|
| The source funds the offer provisionally, and the verdict goes straight to the escrow | The hold's | See below. |
| The source forwards the verdict to the escrow before its own commit | The hold's | A deposed leader could forward it after its successor has aborted the offer, so a new leader could abort none that it inherits. In rounds it also gains nothing, because the second hop ends after the escrow's turns have begun. |
| A verdict that has changed nothing leaves before its commit | The verdict's | That commit is what proves the policy's leader current. A deposed one would approve an account whose blocking has been confirmed. Only a lease avoids that, and a lease makes an answer depend on clocks. |
| The request leaves before the trader's turn has committed | The request's | The policy could keep a record of a turn that a failover undoes. |
| Each shard runs a copy of the policy, or caches its verdicts | Two | A policy is promised every request, and may count them. |

### Why the verdict cannot go to the escrow

An offer takes effect where it can no longer be stopped. Today that is the purse's shard, which therefore ends a waiting offer by itself. If the escrow opens the offer on the
verdict, that shard does not know whether it has, until it hears from the escrow or from the policy. Meanwhile it gets calls that it must answer:

| Call | If it ignores the offer | If it counts the offer |
|---|---|---|
| A read of the balance | The other party may already have its receipt, and the read shows no debit. | The policy may still veto, and "a call that awaits its verdict has had no effect". |
| A revocation or a freeze | It reports the offer as stopped, and the offer settles. | A thief's offer opens after the revocation has been answered. |
| Another caller's debit | Both spend the same units. | It fails for an offer that is then vetoed. |

So each must first recall the offer from the escrow, and waits through an outage of that shard. But a revocation never waits, a call that awaits its verdict delays only its own caller, and other
purses keep working during an outage. Every `approve` that reads its request's balance would also take two more commits.

## Result

The five commits stay. An issuer whose traders share a shard can avoid both extra ones by putting its policy there.

With [converted purses](swap-records.md#converted-purses), a verdict also delayed the caller's later offers. That is removed.
