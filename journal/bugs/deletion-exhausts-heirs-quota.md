# Deleting an account stops the keyed payments of its heir

**Found by** an independent test of the fixes of deletions (case `deletion_exhausts_heirs_quota`). Version 0.4.0 does not have it for journals.

**Symptom.** After two issuers with large journals are deleted, their heir gets `QuotaExceeded` for keys and new purses in its own ledger.

**Cause.** The [heir pays for the journals](deleted-issuer-keeps-paying.md), and the same counter serves the bill and `max_shard_ledger_bytes`.

**Fix.** Each shard records how many bytes an account has inherited, with purses and metadata, and the quota does not count them. The bill and the limits of a nearly full disk do.
Version 0.4.0 ignores that record, so journals and ledger vats pass to the heir only in deletions after `finalize-upgrade`; the first of those moves all that earlier ones have left.

**Cost.** The exemption stays when an inherited purse is closed, so the heir can reuse that space.

**Test.** `inheritance_does_not_use_up_the_quota_of_the_heir`.
