# An agent did not learn that its proposal could not be decoded

**Found by** an independent test of the escrow (case `undecodable_settlement_is_silent`).

**Symptom.** A one-way `settle` listed an item twice. The agent got no `handle_settlement_refused`, and the offer stayed open.

**Cause.** An error of decoding returned before the refusal, which needs the ids of the offers. `swap` did the same.

**Fix.** After such an error, the escrow reads only the ids, and refuses as usual.

**Test.** "an agent learns of the refusal of a proposal that cannot be decoded" in `sdk/typescript/test/edge-cases.test.ts` failed before.
