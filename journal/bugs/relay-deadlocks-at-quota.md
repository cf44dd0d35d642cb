# A relayed one-way call waited for a quota that only later messages could free

**Found by** an independent test of the [forwarder's fix](forwarder-drops-messages.md). One relayed call among 240,000 replies stopped an inbox for good.

**Cause.** At a quota, the relay's turn was undone and its sender blocked. The messages that filled the quota were that sender's later ones.

**Fix.** `max_queued_messages` does not apply to a relay, because the reply replaces the consumed input.

**A fault of the first fix.** At `max_pending_calls` it sent the call without a right to reply, and answered the relay with `Abandoned`. The call ran
and its result was lost. Version 0.2.0 returned `QuotaExceeded` from `Send` there, so `.relay(reply)?` dropped the accepted call.

| Option at that quota | Result |
|---|---|
| Refuse the call, or abandon its reply | Loses the call or its result. |
| Wait | Deadlocks if the replies follow the sender's other calls, as in a relay to its own vat. |
| Charge the sender | Its shard accepts the call before anyone knows that it will be relayed. |
| **A bounded reserve, and a wait beyond it** | Chosen. Nothing is lost, and a raised quota ends any wait. |

The reserve is half of the quota and at least 250,000 calls. It counts as granted disk space, and a nearly full disk lowers it with the quota.

**Tests.** `relay_at_a_quota_blocks_no_reply_of_its_sender`, `relay_at_the_quota_of_pending_calls_gets_every_result`,
`relay_to_its_own_vat_passes_the_quota_of_pending_calls`, `relay_beyond_its_reserve_waits_for_the_quota_of_pending_calls`.

**Cost.** Senders can take a relay beyond its quota. With a quota of at most 250,000 they can take it to twice that, which refuses its urgent calls and
the calls of its owner's other contracts on the shard until replies arrive.
