# A replaced administrator could still refund offers and read ledgers

**Found by** an independent test of the operator's tools.

**Symptom.** The holder of the administrator token exported a token for the facet that `get_escrow` returns. After `rotate-admin-token`, it still listed
that shard's offers, and refunded a binding one. The auditor facets that `list_ledgers` returns survived too.

**Cause.** The facets had fixed object ids, so every copy stayed valid.

**Fix.** Their ids contain the generation of the administrator token. A shard whose worker knows a later generation answers `Retired`.

A ledger's own code interprets its object ids, so the kernel delivers a listed facet's calls to the fixed id. It does not translate arguments, since a ledger could
return the fixed id. The new ids have the three highest bits set. The code of 0.2.0 and later takes them for no purse, and that of 0.1.0 for one whose generation
exceeds 32 bits, which does not exist.

0.2.0 listed the fixed id, which partitions and the issuers of 0.1.0 hold too. After a rotation it is refused only to the operator's account. That account
has no method that passes a reference to another, short of replacing a ledger's code.

**Cost.** A program that keeps such a facet, or a token for it, must obtain it again after a rotation or a restore. One from 0.2.0 counts as that of
the cluster's first token. Each call of a vat takes a few more comparisons, which were not measured.

**Tests.** `rotation_of_the_admin_token_revokes_the_facets_of_the_escrows`, `rotation_of_the_admin_token_revokes_the_auditor_facets`, its variant `_of_0_2_0`, and
`released_code_serves_a_listed_auditor_facet_until_a_rotation_and_takes_it_for_no_purse` failed before.
