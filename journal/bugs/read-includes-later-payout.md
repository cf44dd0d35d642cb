# A waiting call saw the payout of its caller's later offer (partly open)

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

**Open.** A later offer between other purses can settle an earlier one, whose payout a call in between then sees. The agent is a second caller here. Preventing
it needs the first option. The `known_issue` test is in `crates/core/ledger/tests/service/payouts.rs`.

**Tests.** `pipelined_calls_see_no_payout_of_a_later_offer`, `uncovered_offer_fails_before_the_payout_of_a_later_offer`,
`offer_behind_a_waiting_call_of_its_destination_is_funded_and_delays_no_other_call`.
