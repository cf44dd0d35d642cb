# A property test failed when every random settlement was invalid

**Found by** a run of the contract tests.

**Symptom.** `units_are_conserved_and_offers_are_safe` failed with "the scenario settled nothing".

**Cause.** The test, not the escrow. It required a settlement in each random scenario. In 192 others, 2 to 27 offers were settled. In this one, all 32
proposals named an offer that had ended, paid too little or did not balance.

**Fix.** After its 400 random steps, with faults still on, each scenario proposes one settlement that is valid by construction, and asserts that it succeeds.
A first fix replaced up to two scenarios without a settlement. An independent review found that weaker than the assertion, which is back.

**Test.** The scenario's seed is in `proptest-regressions/properties.txt`.
