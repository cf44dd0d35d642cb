# A caller that consumes no results can block a relaying contract

**Found** by reading the code.

**Symptom.** Once 1 GiB of a contract's results wait for one caller, the input whose turn would add another large one is kept. Later
messages from that input's sender wait behind it, also those whose results are for other accounts.

The same holds for the turn of a woken method, behind which [all later calls wait](../task-turns.md).

**Cause.** Three promises meet: a sender's messages keep their order, a call that has run keeps its result, and one account cannot fill
the disk. New calls are refused at half of the space, but the size of a result is unknown when its call is admitted.

**Considered.** Letting later messages pass breaks the first promise, failing the result the second, and saving it the third. Reserving
1 MiB for each unanswered call keeps all three, but would limit a caller to about 1,000 calls in flight instead of 3,000,000.

**Test.** `known_issue_caller_that_consumes_nothing_delays_no_other_result_from_the_same_source`, which is expected to fail.

## Closed by [stops that hold no message](../stops.md)

A large result for a caller that is 1 GiB beyond its quota is now replaced by an error, so no turn waits for that caller. The expected failure above is now the passing test `caller_that_consumes_nothing_delays_no_other_result_from_the_same_source`.
