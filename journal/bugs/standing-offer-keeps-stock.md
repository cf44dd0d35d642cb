# A standing offer failed with a spending facet, and kept the stock

**Found by** an independent test of contracts (case `standing_offer_error_keeps_stock`).

**Symptom.** `openStandingOffer` threw, but the offer stayed open until its deadline, and the contract did not know its id.

**Cause.** Both SDKs took the id from `inspect_offer`, which a spending facet lacks, and did nothing after an error.

**Fix.** The helper's own agent keeps the id, also in [a busy vat](standing-offer-in-busy-vat.md). After any error, a received offer is rejected, and the
agent is retired, which refunds a late one.

**A second bug** (case `standing_offer_swallows_refusal`). The escrow told only the agent object of the first open offer of a refused settlement. If that was the
standing offer's retired object, the buyer's offer stayed open. Each other agent object now gets a refusal too, with its own offers.

**Tests.** `standing_offer_opens_through_a_spending_facet`, and "a standing offer opens through a spending facet" in `sdk/typescript/test/edge-cases.test.ts`.
