# A deleted account is billed for the ledgers of its heir

**Found by** an independent test of billing (case `deleted_issuer_keeps_paying`).

**Symptom.** After `account delete --sweep-to`, the deleted account is charged for each journal and all item metadata for ever. `list_ledgers` and `describe` name it, and the
heir's `vat_count` stays 0. No event has both its name and its id (a part of the case `deleted_account_usage_refused`).

**Cause.** The sweep moved only what a purse is charged for. A journal, the vat's record and the root shard's list each have their own copy of the issuer.

**Fix.** The deletion's pass over a shard's vats gives every ledger and partition of a deleted account to its heir, with its journal and its entry in the list. It also repairs what earlier deletions
have left. The size of the metadata is not stored, so the sweep adds it up in bounded steps before it passes the treasury. A deleted account's own stored size counts as 0. The event of `create_account` has the new id.

**Tests.** `heir_of_a_ledger_pays_for_its_journals_and_its_metadata` and `event_of_a_new_account_has_its_name_and_its_id`.
