# A replaced administrator could still refund offers (partly open)

**Found by** an independent test of the operator's tools.

**Symptom.** The holder of the administrator token exported a token for the facet that `get_escrow` returns. After `rotate-admin-token`, it still listed
that shard's offers, and refunded a binding one.

**Cause.** The facet had a fixed object id, so every copy stayed valid.

**Fix.** Its id contains the generation of the administrator token. A shard whose worker knows a later generation answers `Retired`.

**Cost.** A program that keeps the facet, or a token for it, must obtain it again after a rotation or a restore. One from 0.2.0 counts as that of
the cluster's first token.

**What remains.** The auditor facets that `list_ledgers` returns survive a rotation. They only read. A ledger's own code interprets its object ids,
also those in arguments, and the code of 0.1.0 and 0.2.0 would take an id with a generation for another object.

**Tests.** `rotation_of_the_admin_token_revokes_the_facets_of_the_escrows`. `known_issue_rotation_of_the_admin_token_revokes_the_auditor_facets` is expected to fail.
