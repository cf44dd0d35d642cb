# An expiring facet is overtaken by later answers, and `recover_purses` returns it without its expiry

**Found by** an independent test of the fixes of expiries (cases `expiring_facet_reply_is_overtaken`, which version 0.4.0 does not have, and `recovered_facet_outlives_expiry`).

**Symptom.** The answer to `get_balance` precedes that to an earlier `get_deposit_facet` of the same expiring purse. A borrower creates a spending facet, recovers it after the expiry, and takes everything.

**Cause.** The [first fix](returned-facet-outlives-expiry.md) added the expiry in the caller's kernel. That gave these answers another path, and the ledger never learned the expiry.

**Fix.** The call carries the expiry, and the ledger adds it to its own answer. A spending facet stores it, and refuses every use but `close` and the reading of its keys' outcomes after it, through any
reference. Omitting such a facet from `recover_purses` would have left its account unable to free it. The kernel's detour is deleted.

**Cost.** A spending facet with an expiry has a record of terms (128 bytes). It takes effect at `finalize-upgrade`.

**Tests.** `no_later_answer_of_a_purse_overtakes_an_expiring_facet` and `recovered_spending_facet_of_an_expired_reference_can_only_be_closed`.
