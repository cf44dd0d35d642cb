# A policy's approvals counted for the issuer, whose quota then blocked them all

**Found** by reading the code, and reproduced by an independent test of the ledger.

**Symptom.** On a nearly full disk, with an issuer above its allowance, every account's operations waited for
`policy_timeout_us` and failed with "the issuer's policy did not answer". At a configured quota, the approvals were lost in
the same way. Any account could also fill the issuer's `max_shard_ledger_bytes` with its own purses.

**Cause.** The turn of an approval ran as the account of the policy's reply, so the issuer was charged for the growth, and
its limit failed or postponed the turn.

**Fix.** That turn runs as the account whose operation asked for the approval. Like a payout, it may exceed the account's
quota, because the operation was already admitted. The account's further operations are then refused before they reach the
policy.

**Test.** `approved_purses_count_for_their_account_and_need_no_quota_of_the_issuer`,
`account_that_reaches_its_quota_is_refused_and_loses_no_approval`.

**Cost.** An account can exceed `max_shard_ledger_bytes` by the operations that already await a policy. Bytes that an issuer
was charged earlier stay charged.
