# `revoke_mint` left an auditor facet of 0.1.0 valid

**Found by** reading the code.

**Symptom.** Its thief could list purses and read the journal for good.

**Cause.** That version gave issuers the operator's facet.

**Fix.** After a `revoke_mint`, that facet serves only the operator's account. 0.2.0 did not record where a ledger came from, so this
applies to every unpartitioned ledger that either version created.

**Test.** `revocation_of_the_mint_ends_an_auditor_facet_of_the_first_release`.

**Cost.** If the operator has passed its facet of such a ledger to another account, that copy ends too.
