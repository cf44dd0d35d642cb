# A property test failed when every random settlement was invalid

**Found by** a run of the contract tests.

**Symptom.** `units_are_conserved_and_offers_are_safe` failed with "the scenario settled nothing".

**Cause.** The test, not the escrow. It required a settlement in each random scenario. In 192 others, 2 to 27 offers were settled. In this one, all 32
proposals named an offer that had ended, paid too little or did not balance.

**Fix.** After its 400 random steps, with faults still on, each scenario proposes one settlement that is valid by construction, and asserts that it succeeds.
That alone would accept an escrow that refuses every random proposal. `every_seeded_scenario_settles_a_random_proposal` therefore keeps the original assertion for 32
scenarios with fixed seeds. For each partition count, it also requires settlements with a fee, with change and with items.
Independent reviews found two earlier fixes weaker than the original test: replacing a scenario that settles nothing, and the valid settlement alone.

**Test.** The scenario's seed is in `proptest-regressions/properties.txt`.
