# The check of holds after an upgrade had long turns

**Found by** `ledger_with_four_million_purses_and_two_million_offers_is_upgraded`, once CI ran it.

**Symptom.** The ledger's turns during an audit took 586,000 fuel on average, against a limit of 500,000. An audit's own turn takes
476,000, as in 0.2.0.

**Cause.** The check of holds that now follows an upgrade looked up each purse twice, and visited 4,096 in one turn. That took 1.66
million fuel, for which every other call of the ledger waited.

**Fix.** It skips a purse without offers after one lookup, and visits as many as a step of an audit.

**Test.** `check_of_holds_after_an_upgrade_has_short_turns`, and the large test, unchanged.

**Cost.** The check takes 2 ms for each 2,048 purses instead of each 4,096.
