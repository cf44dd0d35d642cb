# A property test failed when every random settlement was invalid

**Found by** a run of the contract tests.

**Symptom.** `units_are_conserved_and_offers_are_safe` failed with "the scenario settled nothing".

**Cause.** The test, not the escrow. It required a settlement in each random scenario. In 192 others, 2 to 27 offers were settled. In this one, all 32
proposals named an offer that had ended, paid too little or did not balance.

**Fix.** Such a scenario now passes through all other checks, and is then replaced, so 32 scenarios with a settlement must still pass. A third one fails the test.

**Test.** The scenario's seed is in `proptest-regressions/properties.txt`.
