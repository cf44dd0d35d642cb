# A copy of the home survived the whole leak runbook

**Found** by an independent test of the operator's tools.

**Symptom.** The holder of a leaked token passed the home to another account. After the rotation and the revocation of the
mint and the purse, that account recovered both and took 1,000 of 1,000 units. An administration reference in a vat likewise
survived `rotate-admin-token`.

**Cause.** A rotation revoked only tokens. The home and the administration object always had object id 0, so every stored
copy stayed valid.

**Fix.** A rotation without `keep_sessions` gives the home a new object id, and calls through the old one fail with
`Retired`. The administration object gets one with each new administrator token. The root shard now also adopts that token
before any call of the object, not only before a client's request.

**Test.** `rotation_revokes_the_copies_of_the_home_in_sessions_names_and_contracts`,
`rotation_of_the_admin_token_revokes_the_copies_of_the_administration_object`.

**Cost.** The account's own contracts lose their copies of the home too. Each call of a home reads one more key, which is
new. Copies that survived a rotation under 0.2.0 need another rotation.
That applies to the administration object too, as `rotation_of_the_admin_token_revokes_the_copies_that_have_survived_one_under_0_2_0`
shows. The upgrade does not revoke them by itself: the manual of 0.2.0 says that they stay valid, and they equal the references and tokens that the operator has issued since.
