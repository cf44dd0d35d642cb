# A revocation diverted an earlier fee or payout

**Found by** an independent test of accounts (cases `revocation_diverts_earlier_fee` and `revocation_diverts_earlier_offer`).

**Symptom.** During an outage, a fee that was settled before `revoke_purse` went to the agent's account. The payout of an offer that `list_holds` had shown before it went to a new purse.

**Cause.** The purse's shard compared only epochs, when the credit or the check arrived, and the revocation had come first on another channel.

**Fix.** A purse keeps the times of its last 8 revocations. A fee carries the time of its settlement, and an offer that awaits a check that of its funding. One that is earlier keeps its
destination. Making the settlement or the revocation wait for the other's shard would be exact without clocks, but both are promised not to wait. The clocks decide only what was diverted before, so
their error can at worst divert as before, or pay the purse that the payer named. The times are those of [keyed calls](../key-expiry.md), which a reset does not confuse. It takes effect with format version 5.

**Cost.** 9 bytes in each fee, and in the `add` of an offer that awaits a check.

**Tests.** `revocation_diverts_only_later_fees_whichever_arrives_first`, `revocation_diverts_no_funded_offer_whose_check_is_deferred`,
`revocation_diverts_no_offer_that_has_a_hold_even_if_it_precedes_the_check`.
