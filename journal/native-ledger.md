# The native ledger: calls, order and payouts

[The ledger service](../docs/internals/ledger.md) describes the result. Its [storage](ledger-storage.md), its [audit](ledger-audit.md)
and its [gate](ledger-gate.md) have their own entries.

## Problem

With the Wasm ledger a swap took five commits in sequence, and a currency was one thread unless its issuer had guessed a partition
count. Each method also decided for itself whether to wait, and no vat saw all calls of one caller. That caused most of the known
wrong answers, and several attempts to fix single cases were undone as regressions.

The plan was one service per shard, with each purse on its owner's shard. An *entry* orders a caller's calls (rule 1), a debit reserves
its funds until the credit is confirmed (rule 2), and transfers may try their debits early. A model of these rules had been checked
exhaustively for programs of five calls. It omitted settings, cancels, facets, registration and journals.

## What changed from the plan

| Plan | Problem | Built |
|---|---|---|
| The entry caches settings and asks the policy. A step with an old version is refused, and the call restarts. | A restart reorders pipelined calls. A revocation cannot reach a call that waits at the entry. | The entry knows no settings. Each call is submitted at once, parked if necessary, and its source's shard asks the policy. |
| A credit to an unregistered shard is refused, and the call restarts. | Later debits of the source have run by then. | The registration precedes the debit. It is per ledger and account, which also serves `recover_purses`. |
| Only single-step calls of one purse follow each other at once. All transfers in a pipeline are early debits. | A remote issuer gets 256 per round trip, and a ledger with a journal needs a second mechanism. | Any calls with one source, or within one shard, follow at once. The step's shard orders them per caller. |
| A reservation is only a lock. | The audit would have to count the entries' call records. | It holds the units. Only `Credited`, `Finish` and `Apply` have an effect in flight. |
| Every receipt leaves from the hold's shard. | A fourth commit if the destination is elsewhere, as for all converted purses | Only those with change, a key or a third shard's fee |
| A payout without a usable destination goes to an unclaimed balance, and `claim_payouts` asks the policy again. | A second kind of balance, and a new method in every client | A purse to which no reference resolves until it is approved. `recover_purses` asks again. |
| A freeze is confirmed on arrival. | An early debit from before it can be credited after its answer. | It is confirmed when the shard's reservations have ended. |
| No stored object id starts with the bits `11`. | The operator's listed auditor facets do. | The epoch field skips that value, so a local purse can be revoked 254 times. |
| A full quota passes a new purse to the next shard. | A quota would no longer be one. | Only a lack of rows does. |
| The key of a call is at its source. | That of `redeem` shares the mint's scope with `issue`. | The entry looks it up at the home, and the credit stores it. |

Round trips for 1,000 pipelined transfers among 12 purses on three other shards, in `pipeline_of_covered_transfers_takes_few_round_trips`:

| | One source | One destination | Random |
|---|---|---|---|
| Without early debits | 3 | 1,001 | 281 |
| With them | 3 | 6 | 6 |

## A payout to a revoked destination

An offer that was open at a revocation must reach the purse, and a later one must not. The Wasm ledger compared two shards' clocks.

| Option | Result |
|---|---|
| Ignore epochs | The holder of a revoked reference can pay into the purse for ever. |
| Broadcast revocations, and stamp offers with the count | A later offer reaches the purse while the broadcast is delayed. |
| Check the destination in parallel with `add` | An earlier offer is diverted if the check is delayed. |
| Answer a revocation only when all shards know of it | Exact and free for offers, but any outage delays the recovery from a leak. |
| The source's shard asks the destination's before it funds the offer. | Exact, and free if the destination is on the caller's or the source's shard. Otherwise a swap took seven commits, against five with Wasm. This was the first version. |
| Route the step through the destination's shard | Six commits, and not for pipelined calls. Not built. |
| **The entry asks in parallel with `Submit`, and the escrow joins both** | Exact for open offers, in five commits |

While the two shards cannot reach each other, either the offer or the revocation has to wait, or one of them errs. Here the offer waits. It
does so with a hold, which `list_holds` shows, so a revocation after that sight can still divert it. The promise is about offers that their agent,
`submit_offer` or `inspect_offer` has shown as open. A fee has no such step, so it is checked when it is credited.

A report can precede its `add`, and the `add` may never come, as for an uncovered offer. Storing reports would need a protocol to delete them.
They are a bounded cache instead, and the escrow repeats a check whose report it lacks. Any check between the call and the opening is valid.

The first join kept a waiting offer in the escrow's store, hidden from its agent. The reference model rejected that at once: a pipelined
`inspect_offer` found no open offer, and an offer with a short timeout expired without its agent's knowledge. Postponing the messages themselves, in
order, is the same as a slow channel, and needs no rule in the rest of the escrow.

## `set_policy_exempt`

The policy is an ordinary caller, so an `approve` that awaits its own vat's call behind its own payment times out. The switch skips
the approval of the policy's own calls. It is off by default, because a policy may rely on vetoing them.

## What the checks found

`tests/service` runs a program with random delays on each channel and random failovers, and compares it with the same program run one
call at a time. For several callers it searches for a serial order. 100,000 programs of all methods, and 60,000 each of payments by one
and by three callers, passed after these fixes:

| Found | Cause |
|---|---|
| A keyed call got `Retired` instead of `Conflict` or `Forbidden`. | A parked step reported its closed source, although an earlier call could still take its key. |
| An offer got a veto instead of the error for its repeated `offer_key`. | The same, for a veto |

Each of four injected defects fails these tests with their default 1,500 programs: no release of early debits, no rule 1 across shards, no wait for
reservations, and no order between the keys of `issue` and `redeem`.

The Wasm ledger's tests of outages then found what no serial comparison can:

- **A double payment.** A keyed call waited for an unavailable shard, another session ran its repeat, and the key expired. A waiting step
  now gets its key's outcome when that is stored. A call that waits elsewhere for a whole retention period fails with `Overloaded`.
- **A revocation did not end the transfers into its purse** that awaited a verdict. It now does on its own shard, and tells two
  entries: its own and the owner's. A broadcast would cost a message per shard for each of the purses that a leak makes one revoke.
  Other entries' transfers fail when their verdict arrives.
- A limit of 256 waiting offers per `offer_key` kept cancels cheap, but broke a tested case. An index that skips them replaced it.
- An account's calls were refused once one had waited for a second and its flow was congested. A call that had waited for an outage
  met both conditions at the recovery, so the second now counts from the start of the congestion.

A hostile issuer on real nodes then queued 700,000 calls behind its own silent policy, within the first limit of a quarter of
`max_pending_calls`. They took 1.2 GB. The revocation that ended them took over 3 s in a debug build, as did each failover, so every
next leader lost its shards in turn. The limit is now an eighth of that, applies also on the purse's shard, and falls to 4,096 once
2^17 calls of all accounts wait. Ending 93,750 calls at once still cost the leader its term, so a revocation and a cancel end them in slices.

A review of the code found these:

- **Two issues gave one item different metadata.** The item was redeemed before the first one's reservation had ended. The second now waits for that.
- A debit from before `enable_journal` returned without an entry, an empty `settle` got an entry in the feed, and three years of audits
  would have exhausted a cut number of 32 bits.

## Which shards `recover_purses` reads

A payout cannot wait for the registration of its new purse, so its receipt can precede that at the home. A list of shards per account
therefore omitted the purse. Delaying the receipt until the home has answered would make it depend on a further shard. So the listing
reads every shard that has the ledger's settings, without which no payout creates a purse. That costs a round trip per shard, and an
outage of any of them ends the page with a cursor, whose next page waits for that shard.

## A forced salvage during the conversion

By the code of `advance_stage`, a shard that a forced salvage has returned to `Draining` has no transition for the root's later commands,
nor one at `Frozen` for `Resume`. It cannot simply import, because the other shards may have deleted the ledgers whose messages it awaits.
So a salvage refuses a loss if any shard has frozen and not resumed, or if some have converted and others have not.
