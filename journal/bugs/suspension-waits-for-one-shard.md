# One unavailable shard prevented every suspension of an account

**Found by** reading the code.

**Symptom.** `vat suspend --account` and `vat resume --account` waited until their timeout, and changed no contract.

**Cause.** They first listed the account's vats, with one cursor through all shards.

**Fix.** They list the shards concurrently, change the contracts of those that answer within 8 s, and then fail with the names of the others.

**Cost.** A shard that needs more than 8 s for one page is skipped too. An account that is given by its id instead of its name still needs the shard of its home.

**Test.** `suspension_of_an_account_reaches_the_available_shards_and_names_the_others` failed before.
