# Partial fills and groups

## Problem

An offer was decided once and had one asset. An order book could not fill 40 of 100, and an agent could settle one of the two offers that add
liquidity to a pool and reject the other. Both had to be safe against a hostile agent, and cost a plain offer nothing.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which price does a fill have to meet? | That of the original terms, for each fill alone | The ratio of what remains: after a generous fill, the agent takes the rest for nothing. |
| How does an agent name a fill? | By what it spends. Fills then commute, so an agent sends the next before the first is answered. | By the remainder, which fails whenever an earlier fill has. |
| What bounds an agent's messages? | Each settlement ends an offer, and each offer was admitted. | Admission of settlements, whose refusals every agent would have to retry. |
| When is the receipt sent? | Once, with the sums, after a notice for each payout | One for each fill, which no existing caller could receive. |
| What is a group? | Ordinary offers with the same account, user, `id` and `size`. No record links them. | One offer with several holds, which needs a commit across their shards. |
| How does an agent get a group's offer? | As `handle_group_offer` | As `handle_offer`. An agent that ignores `group` then proposes a settlement that is refused, and by default rejects all its offers, so one user could empty an order book. |

A plain offer has one null pointer in memory, and no further byte in its `add`, its record or the feed.

The model check has a variant for the first rejected option, and for each weaker rule of groups (`docs/internals/models.md`).

## Limits

A refunded offer of a group does not refund the others; the SDK's `OfferGroups` does. A fill rewrites the offer's record and its hold, so it costs
in proportion to their items.

In the harness, which runs three shards and the client in one thread of a busy machine, these were the rough costs:

| Operation | CPU time | Log bytes |
|---|---|---|
| A purchase through `fill_offer` | 67 µs | 1,847 |
| A purchase from a `StandingOffer` | 54 µs | 917 |
| An offer in a group of 2, or of 64 | 32 µs, 26 µs | 463, 475 |
| A fill of one item from 200, or from 4,096 | 40 µs, 248 µs | 136, 557 |
