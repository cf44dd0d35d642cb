# The upgrade of an agent from SDK 0.4.0 split a token's incomplete group

**Found by** an independent test of the SDKs (case `upgrade_splits_open_group`). It was a regression of [the separation of tokens](ended-sessions-share-group.md), and was never released.

**Symptom.** The offers that a restricted token made before and after the upgrade waited in separate groups until they expired.

**Cause.** `OfferGroups` has `token_id` in its key, and the old code exports its offers without that field.

**Fix.** In both SDKs, an imported offer without the field has an unknown token, and joins the next offer that matches it otherwise. The escrow checks the group anyway. New code exports an offer
that has no token with the id 0, which no token has. Treating every offer without a token as unknown would have let a token break the groups of its account.

**Tests.** `group_of_a_token_completes_across_an_upgrade_from_sdk_0_4_0`, `token_does_not_join_the_group_of_its_account_after_an_upgrade`, and their counterparts in
`sdk/typescript/test/agents.test.ts`. The old modules are builds of release 0.4.0.
