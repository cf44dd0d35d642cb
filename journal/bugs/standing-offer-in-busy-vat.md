# A standing offer did not open while buyers' offers waited in the inbox

**Found by** an independent test of the SDKs (case `busy_shop_cannot_open_standing_offer`).

**Symptom.** Through a spending facet, opening failed with "the operation needs a full purse or a read-only facet", and used up its key.

**Cause.** An inbox serves its senders in turn, so the ledger's reply to `submit_offer` overtook the escrow's `handle_offer`. Both SDKs then asked `inspect_offer` for the id, which a spending
facet lacks.

**Fix.** Both SDKs wait for `handle_offer`, and no longer call `inspect_offer`. The wait ends after 60 s, since that method never runs if its turn fails. Waiting for the receipt instead would
have left a call outstanding for the whole life of the offer.

**Tests.** `standing_offer_opens_if_the_answer_of_its_purse_overtakes_it`, and "a standing offer opens if the ledger's answer overtakes it" in `sdk/typescript/test/agents.test.ts`.
