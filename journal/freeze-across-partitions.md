# A freeze is not ordered with calls to other partitions (open)

**Found by** reading the manual. It is what remains of [the order across partitions](calls-to-different-partitions.md).

**Symptom.** `set_frozen(true)` followed at once by a transfer in another partition may still pay, and a freeze can fail a transfer that
was sent before it. The mint's other settings, and the methods of the public and auditor facets, are not ordered either.

**Cause.** A barrier goes to the partition of a purse argument. These calls name no purse, and the sender's kernel does not know a
ledger's partitions.

The reads of a ledger's own policy also overtake its `issue` and `redeem` through another partition. Those can wait for a verdict that
needs such a read, as in `known_issue_read_of_the_policy_overtakes_its_own_payment`.

**Left to try.** Neither design has been built.

| Design | Difficulty |
|---|---|
| The kernel sends a `lock` to every partition. | Each shard needs the layout of each ledger before it sends the call. |
| The kernel adds a `wait` to the calls after an unanswered freeze, and to a freeze after unanswered calls. | It forgets a session's calls in a failover, and never sees a forwarded call end. Assuming a freeze then would make every purse depend on the first partition. |

**Test.** `known_issue_freeze_is_not_ordered_with_calls_to_other_partitions` is expected to fail.
