# An offer to a session that ended under 0.1.0 was never refunded

**Found by** an independent test of upgrades.

**Symptom.** After the update from 0.1.0, a binding offer to an object of an ended session stayed open until its deadline.

**Cause.** The conversion asks `get_agent_state`, which answered `Running` for every vat that is not a contract.

**Fix.** It now reads the session's record. Offers that 0.2.0 has already converted are found by the check of the holds that
follows a ledger's upgrade, in which the escrow also tests each offer's agent.

**Test.** `upgrade_refunds_an_offer_whose_agent_is_an_ended_session`.
