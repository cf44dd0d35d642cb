# A TypeScript agent missed closures if its hook declared only a part of the data

**Found by** an independent test of the SDKs (case `script_misses_offer_closure`). It was a regression of the fix for `script_group_data_is_dropped`, and was never released.

**Symptom.** With `handleOffer(offer, {lot, bidder})` and `handleOfferClosed(id, reason, {lot})`, a cancel ran no hook and logged nothing. Such a `handleGroupOffer` refunded every offer, and a
closure hook with `unknown` data got numbers in place of bigints.

**Cause.** Each hook's data was checked against its own parameter alone, where an unknown field is an error.

**Fix.** A hook also accepts the types with which the other hooks have accepted offers, if TypeScript can assign those to its parameter. A closure that no hook can read is logged.

**Tests.** The first three of `sdk/typescript/test/agents.test.ts`.

**Cost.** None for an agent whose hooks declare one type.
