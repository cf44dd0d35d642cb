# A waiting call saw the payout of its caller's later offer

**Found by** the checker's ledger programs, in 1 of 1,551.

**Symptom.** A caller sent a transfer from a purse to another shard, a read of that purse, and an offer with the purse as its destination. The read
waited for the transfer, and then included the payout. In the same way, a transfer that the balance did not cover succeeded.

**Cause.** An offer followed only the calls of its source.

| Option | Judgment |
|---|---|
| An offer waits for all earlier calls of its caller in its ledger | One transfer to an unavailable shard stops the caller's offers from all purses, which the manual excludes. With a timeout, the wrong answer returns during outages. It also misses the usual destination, which is in another ledger. |
| The offer's step waits for the calls of its destination | The offer is then not funded, does not expire, and delays the calls of its source. |
| The entry defers the check of the destination | Chosen. The escrow already keeps such an offer closed, and lets it be cancelled and expire. No call waits for it, so it adds no cycle with a policy. |

**Cost.** Without a waiting call on the shard, an offer reads one more counter. That was not measured.

The first version exempted earlier *offers* from the destination, because a trader that buys and sells then awaits their verdicts or round trips. That let a
payout cover an offer that had to fail, so they count too.

## Offers between other purses

**Found by** independent tests of the ledger (cases `debit_uses_later_payout`, `verdict_blocks_offers_of_other_callers` and `deferred_offer_escapes_refund`).

**Symptom.** A later offer between other purses settled an open one, whose payout then covered a transfer of 15 from a balance of 9. And since a deferral had no limit, a silent policy in one ledger kept
an offer of another hidden from the operator, and other callers' offers behind it.

| Option | Judgment |
|---|---|
| Defer the check behind all of the caller's undecided reads and debits, in any ledger | Exact, but any issuer's policy could then stop all offers of a session. |
| The same with a timeout | The wrong answer returns with every slow verdict. |
| Hold back only the payout's credit | The offer must carry the purses of its caller's waiting calls, which are unbounded for a backend, or each credit must ask the entry. The counterparty's payout then waits for a third shard or for a policy, and audits and quotas need a new kind of unit in transit. Designed, not built. |
| Credit at once, and subtract the payout for the waiting calls | Wrong once another caller has spent it. |
| **Defer for 1 s, and then guard the waiting steps** | Chosen. The offer opens when their shards have confirmed. A payout to the purse of a guarded step fails it with `Overloaded`, unless it is a debit that is covered without the payout. |

A transfer whose credit has left is decided, so a payment *to* an unavailable shard defers nothing. Nor does a waiting debit on the entry's own shard that its purse covers. Without that
exception, a trader with a tenth of its offers in a ledger with a policy had nearly all deferred, and `backlog_of_a_hot_agent_drains_after_a_failover` failed.

**Cost.** An offer opens up to two commits later if its caller has a call in progress on another purse. Before format version 5 there are no guards, and only the calls of the destination defer. A trader whose purses are on its own shard and cover its offers has none deferred.

**Tests.** `pipelined_calls_see_no_payout_of_a_later_offer`, `uncovered_offer_fails_before_the_payout_of_a_later_offer`,
`offer_behind_a_waiting_call_is_funded_and_opens_after_a_second`, `pipelined_calls_see_no_payout_of_an_open_offer_that_a_later_one_settles`,
`payout_that_overtakes_slow_verdicts_fails_only_the_calls_whose_answers_it_would_change`.

## Calls on an unavailable shard

**Found by** an independent test of that fix (case `outage_stops_unrelated_offers`). No release has it.

**Symptom.** While a caller had a read or a debit of a purse on an unavailable shard, its later offers in all ledgers were funded but did not open.

**Cause.** The offer waited for that shard to confirm the guard. The entry cannot withdraw a call that it has sent, and when the shard returns, the escrow's
payout can arrive before the call, because they are in different channels.

| Option | Judgment |
|---|---|
| The entry relays the payout | Each offer must name its entry, a settlement can have several, and the fills and refunds of one hold lose their order. |
| The purse's shard holds back the escrow's messages until the entry's have arrived | An outage of the entry then stops all payouts of that escrow. |
| Each call carries its time, and fails if it is late and the shard has had a payout | Every remote call pays for it, and nearly all that wait out an outage fail. |
| **A fence in the escrow's channel** | Chosen. The escrow's shard sends it before the offer opens, so it precedes the payout. Its receiver sums up the later payouts, and guards the caller's earlier calls as they arrive. Nothing waits. |

A fence also covers the calls that the entry holds, such as those of a spending facet whose purse it does not know yet. So no offer waits longer than 1 s for
another purse's call, and the next ones do not wait for that call at all.

**Cost.** A payout and a step each test whether the shard has a fence. The sums are not stored: if the shard fails over again within the round trip for which a fence
usually lasts, and has had any payout, the fenced calls get `Overloaded`. The deferral of up to two commits for remote purses is unchanged, because a fence takes more messages than it.

**Tests.** `calls_of_an_unavailable_purse_delay_no_offer_between_other_purses`, and `calls_that_await_an_outage_see_no_payout_of_a_later_offer`, which fails without the fences. `read_that_arrives_after_the_payout_of_a_later_offer_does_not_see_it` has real channels and a real escrow.
