# A replaced wallet forgets its idempotency keys

**Found by** an independent test of accounts (case `replaced_wallet_pays_twice`).

**Symptom.** A device repeats a keyed transfer after the shop has changed the wallet's limit, and pays twice.

**Cause.** A key was hashed with the id of the spending facet, and each version of a wallet has new facets.

**Fix.** A wallet's facet stores a key scope, which is a hash of its account, its purse and its subject. Keys therefore also outlast `delete_wallet`, a
revocation of the purse, and a version without that purse. The id of a facet from format version 4 becomes its subject's scope when it is replaced or deleted, so
its stored keys stay valid. A wallet whose entry names another purse has other keys, since those are on another shard. See [wallet-changes](../wallet-changes.md).

**Cost.** A keyed call reads its scope's row once more, and through a spending facet with a subject also its terms. It takes effect at `finalize-upgrade`.

**Tests.** `keys_belong_to_the_subject_in_every_version_of_its_wallet`, `keys_from_before_the_finalization_survive_a_replacement_and_a_deletion` and
`replaced_wallet_finds_the_receipt_of_an_earlier_offer`.
