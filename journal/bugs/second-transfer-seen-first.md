# Another caller can see the second of two pipelined transfers first (open)

**Found by** the [history checker](../history-checker.md).

**Symptom.** A caller sends two transfers that have no purse in common, without waiting. Another caller sees the second, and then does not see the first. Every answer of the first caller is that of its call order.

**Cause.** Only calls that name one purse are ordered.

**Why it is open.** To prevent it, the second transfer must wait until the first is credited, or the first one's purses must be locked before the second starts. Either takes a round trip for each transfer of a pipeline,
and lets one unavailable shard stop all payments of a backend's session, which the manual promises not to do. Neither was built. A caller that needs the order awaits the first answer.

**Test.** `known_issue_pipelined_transfers_of_different_purses_become_visible_in_call_order`.
