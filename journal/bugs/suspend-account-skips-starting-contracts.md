# `vat suspend --account` skipped the contracts that were starting

**Found** by reading the code.

**Symptom.** With six contracts in their `Start` turns, the command reported success for 0 contracts, and all six then ran.

**Cause.** A starting vat cannot be suspended yet, so the command left such vats out.

**Fix.** The command suspends the running contracts first, and then repeats its call for each starting one until that has
started or failed.

**Test.** `suspension_of_an_account_includes_its_starting_contracts`.
