# Pipelined calls of a partitioned purse got wrong answers

**Found by** an independent test of the ledger.

**Symptom.** Seven pipelines differed from an ordinary ledger, among them "refunded 5000" with a supply of 1,000, a cancelled binding
offer and a lost notification. `get_spending_limit` counted a transfer that then returned.

**Cause.** Only some methods waited for a transfer in flight, and those checked their arguments before the wait. They shared the
policy's queue, so a waiting offer looked as if it awaited a policy.

**Fix.** A partition now decides before it decodes a call whether it must wait, by one rule for all methods (`queue/mod.rs`). A call
that waits is stored as it arrived, and later served by the same code as any other, so no method can tell the difference.
Typed operations for every method were rejected: each check would have had to run twice, in the right order.

A cancel and a freeze must not depend on an unavailable shard, so they overtake after 3 s without progress. With 1 s, failovers reordered 2 of 1,500 random runs. One difference remains: a
key that is reused with other arguments gets `Conflict` while its first call is still at another partition, even if that call then
fails without consuming the key.

**Test.** `model` in the contract tests sends random pipelines of all methods to both kinds of ledger, with and without a policy and
through crashes, and compares results, errors with their messages, notifications and statements. `ledgers::outages` and
`ledgers::mixed_versions` cover unavailable partitions and upgrades.

**Cost.** While a partition has a transfer in flight, it reads the arguments of each debit twice. A call that has waited runs in a
timer's turn. The ledger's state has version 5.
