# A partition reported missing funds where a ledger reports a closed destination

**Found by** a random comparison with an ordinary ledger, which then stopped comparing errors.

**Symptom.** A transfer with both faults got another status in a partitioned ledger, and consumed its key there.

**Cause.** The source checked the funds, and only the destination knows whether it is closed.

**Fix.** A transfer that fails at its source passes its error and its right to reply to the destination's partition, which answers.
The size of a memo is checked before either purse, in all ledgers.

**Test.** `model` in the contract tests, and `pipelined_calls_of_a_purse_get_the_answers_of_an_ordinary_ledger`, which compares errors again.

**Cost.** Such a failure takes one more message, and waits while that partition is unavailable.
