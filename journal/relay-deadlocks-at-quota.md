# A relayed one-way call waited for a quota that only later messages could free

**Found by** an independent test of the [forwarder's fix](forwarder-drops-messages.md). One relayed call among 240,000 replies stopped an inbox for good.

**Cause.** At a quota, the relay's turn was undone and its sender blocked. The messages that filled the quota were that sender's later ones.

**Fix.** No quota postpones a relay. `max_queued_messages` does not apply, because the reply replaces the consumed input. At
`max_pending_calls`, the call is sent without a right to reply, and the relay gets `Abandoned`, which says that it may have run.

**Test.** `relay_at_a_quota_blocks_no_reply_of_its_sender`.

**Cost.** At that quota, the relaying contract does not learn the result, which
`known_issue_relay_at_the_quota_of_pending_calls_gets_every_result` shows. Keeping it would let any sender of one-way calls exceed the quota.
