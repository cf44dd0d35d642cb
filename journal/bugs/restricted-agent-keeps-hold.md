# An offer stayed open although its agent could never hear of it

**Found by** reading the code, and by an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** A binding offer through a reference to the agent that does not permit `handle_offer` held its units until its deadline, for up to 366 days.

**Cause.** The kernel refused the escrow's call, and exempted that refusal from the report that [refunds the offer](failed-handle-offer-keeps-hold.md).

**Fix.** The escrow declines such an offer, as it does one through an expired reference, and the kernel's exemption is gone. The check of holds after
`kenvat ledger upgrade` refunds those that are already open.

**Tests.** `binding_offer_is_refunded_if_its_reference_to_the_agent_forbids_handle_offer`,
`upgrade_refunds_a_stored_offer_whose_reference_to_the_agent_forbids_handle_offer`. Five tests had used such a reference to keep offers open.
They now use the SDK's fixture as an agent that decides nothing, with the same offers and assertions. The fixture accepts large offers for that.
So does `offers_through_many_ledgers_to_one_shard_slow_only_their_account`, which also asserts that its offers stay open.

**Cost.** None. No format changed.
