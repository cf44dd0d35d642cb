# A receipt gives a limited caller a full purse

**Found by** an independent test of accounts (cases `wallet_token_gets_full_purse` and `receipt_leaks_heirs_purse`).

**Symptom.** A wallet's user names an unusable destination, and the receipt has a full purse of the shop's account, without a limit or an expiry. After an
account's deletion, the caller of its contract gets a purse of the heir in the same way.

**Cause.** The new purse of a diverted payout was put in the receipt, whoever got that and whoever owned the purse.

**Fix.** The receipt has the purse only if it belongs to the offer's own account, and the reference that made the offer permits `withdraw`, which returns the same right.
The entry records the latter as an empty name among the methods of the offer's destination. That reaches the payout's shard in the records of 0.4.0, and adds nothing to an offer
through an unrestricted reference.

The same review found that a wallet's named references outlived its token. They now expire with it, except deposit facets.

**Tests.** `receipt_has_a_new_purse_only_if_the_source_permits_withdraw`, `receipt_has_no_purse_of_an_heir` and
`named_references_of_a_wallet_expire_with_it_unless_they_only_receive`.
