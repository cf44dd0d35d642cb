# Calls to different partitions are not ordered

**Found by** reading the manual, which excepts it.

**Symptom.** `issue(a, 5)` followed at once by `a.transfer(b, 5)` can fail for lack of funds.

**Cause.** The two calls take different channels. When the second arrives, the first may still be at its sender, so no partition
can know that it exists.

**Designs that were worked through.**

| Design | Why it fails |
|---|---|
| A partition flushes the others before it reports missing funds. | The `issue` may not have reached its partition, so the flush finds nothing. Reads would need it too. |
| The sender's kernel holds a call until the earlier ones to other partitions are answered. | `make_offer` is answered when the offer ends, and a cancel must precede that. A forwarded or one-way call has no answer that the sender sees. |
| The same, with an acknowledgment of its own once a call has taken effect. | A trader's calls would go one at a time whenever it changes partition, and one unavailable partition would stop all its purses. |
| All calls go through the first partition. | That is the single thread that partitions remove. |
| The sender's kernel tells the partition of each purse among a call's arguments to expect a payment, and that partition makes the sender's later calls of the purse wait. | It is the only one that keeps other purses working. But every way in which the first call can end, including each refusal by a kernel and old ledger code, must release the purse exactly once, and a timeout would only make the error rarer. It adds two messages to each payment, and orders no freeze. |

A variant of the last design avoids its release problem: a third message follows the call to its partition, waits there behind it, and
then releases the purse, however the call has ended. It needs both extra messages exempt from flow control in every send path, and a
fallback for partitions with old code, and it still orders no freeze.

**That variant was built in 393b844, and reverted.** It kept the order, but an independent test found these regressions for programs
that follow the manual of 0.2.0:

| Regression | Cause |
|---|---|
| With `u` unavailable, a contract's `a.transfer(u, 5)` stopped its later debits of `a`, if it had ever forwarded a call of `u`. | The sender's kernel never learns that a forwarded or one-way call has finished. |
| One session's pipelined transfers among 12 purses fell from 22,000 to 43,000 per second to about 2,000, on 3 nodes of one busy machine. Among 999 purses, some were refused as `inbox_share`. | Each payment that shares a purse with an unfinished one needs its own round trips, even if funds cover both. |
| Eight accounts without funds caused the refusal of an issuer's transfers. | Dependent payments wait in the ledger's heap, where flow control does not see them, and use up the capacity for barriers. |

The test also found a barrier without an end, and calls that waited for a verdict although they need none. Those two have small fixes;
the three above need another design.

**Test.** `known_issue_calls_to_different_partitions_are_not_ordered` is expected to fail.

**Closed** by the [native ledger](../native-ledger.md), which orders all calls of a caller on that caller's shard.
