# An amount of the wrong type consumed its key

**Found by** an independent test of the ledger.

**Symptom.** The corrected call got `Conflict`. So did `[]` after `0`.

**Cause.** The error had the status of missing funds, and the two empty amounts had different hashes.

**Fix.** Only [listed causes](freeze-consumes-key.md) are stored, and the type is checked before the funds. A repeat matches either form of an empty amount.

**Test.** `amount_of_the_wrong_type_leaves_the_key_unused`, `both_forms_of_an_empty_amount_repeat_each_other`.
