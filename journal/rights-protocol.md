# The protocol and data structures of the ledger and the escrow

## Problem

Two shared contracts must keep conservation and all-or-nothing settlement against any caller, in turns of bounded cost,
while changing as few heap words as possible. Except where figures are given, the options below were compared by
reasoning and only the chosen one was built.

## Receipts

The right to reply to `make_offer` travels from the source ledger through the escrow to the ledger that credits the
purse. No contract keeps a callback table, and `pay` needs no amount because it pays a whole hold.

With change, two ledgers credit one party, and a receipt from the first would report change that has not landed.
Counting acknowledgments in the escrow would keep state after the decision. Instead the paying ledger sends the receipt
back through the escrow to the ledger of the change, where it queues behind the message that credits that change. This
costs two turns, only for offers with change.

## Offer ids

The escrow must find an offer for its agent (by id) and for its ledger (by hold). Ids from the escrow would need two
indexes. Each ledger instead counts from a random 61-bit base, and the escrow keeps one map. A collision is refunded.
That path ran by accident: the first profiler returned zeros as random bytes, and its first swap was refunded.

## One map type

A B-tree insertion shifts about half a node, and a hash table sometimes rewrites itself; all of that is replicated. A
treap keyed by caller-chosen offer keys could be unbalanced on purpose. `IdMap` is a digital search tree over a
multiplicative hash: one pointer changes per insertion, the depth is at most 65 for any keys, and an empty map is 4 bytes,
so every 32-byte purse record has its own map of offers. The escrow's offers and each contract's accounts were later divided
into buckets ([guest-code-cost.md](guest-code-cost.md#cache-misses)).

Fuel of all turns of an operation, with every offer in one purse and one escrow (`scale.rs`):

| State | Settled swap | Cancelled offer |
|---|---|---|
| Empty | 129,136 | 86,998 |
| 4 million purses, 2 million open offers | 136,528 | 91,604 |

## Exhaustion

- A payout to an unusable destination creates a purse, and cannot fail. That alone would let an account pass its purse
  quota without bound. Past the quota, payouts go to one overflow purse per account. It is not put in the receipt,
  because it may hold the payouts of the account's other vats.
- Fixed quotas let a few accounts fill a contract. An account may also take no more than what remains free, so the first
  gets half, the second a quarter, and so on. About twenty accounts acting in turn could still fill an escrow, so a
  quarter is now reserved ([storage-quotas.md](storage-quotas.md)).
- An approved offer runs in the turn of the policy's reply, so the escrow's work was first admitted and charged as the
  issuer's: the offering account paid for 1 turn instead of 4, and its flood would have congested every user of the
  currency. The ledger now names the account with `SetAccount`. The reply turn itself is still the issuer's.

## Audit

A snapshot would double the heap, and a running total would check nothing. The scan reads the actual records over many
turns, and each change behind its cursor is added to its totals. A call of 4,096 records used 685,000 fuel, above the
500,000 at which the scheduler paces a turn. Moving the loop over holds into its own function, in the hope of less
metering per purse, made that 734,000, so a call now reads 2,048 records.

## Upgrade

A cursor-based export needs a hand-written state machine for each collection. The SDK instead polls one future per side,
so the ledger's export is a list of loops. A ledger with 4 million purses and 2 million holds was upgraded in 17.3 s, and
its escrow in 15.3 s (one run, in the harness, interpreted, development profile, on a heavily shared machine). The vat
serves nothing during that time. [large-ledgers.md](large-ledgers.md#two-million-open-offers) has the times on a cluster.
