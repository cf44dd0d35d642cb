# A leaked home recovered a purse after its rotation and revocation

**Found by** an independent test of the core.

**Symptom.** In a partitioned ledger, a `recover_purses` that was sent through a leaked home before `rotate_token` returned the new reference of the owner's later
`revoke_purse`. Its holder emptied the purse. It took a pause of the first partition's shard, or a backlog of such calls. Version 0.2.0 has the same routes.

**Cause.** `revoke_purse` goes straight to the purse's partition. `recover_purses` goes to the first one, which forwards it, so the revocation overtook it. The page went
straight to the caller.

**Fix.** The page of a partitioned ledger returns through the home's shard, which answers `Retired` if a rotation has revoked the reference that was called. A page that
passes there before the rotation was built before any later revocation. This needs no upgrade of the ledger, and `revoke_purse` still waits for no other partition.

**Test.** `recovery_through_a_rotated_home_returns_no_reference_of_a_later_revocation` failed before.

**Cost.** One more message and a stored pending call for each page of a partitioned ledger.
