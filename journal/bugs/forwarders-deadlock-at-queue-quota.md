# Forwarders and their receiver on one shard deadlocked at `max_queued_messages`

**Found by** an independent test of the core. With default quotas, 340 MB of calls for a suspended receiver stayed in 24 forwarders after it was resumed.
Three sufficed beside two gateways that had filled the [reserve for cycles](forwarders-in-a-cycle-deadlock.md), a load that was delivered before that reserve existed.

**Cause.** The forwarders' inboxes exceed their account's quota. That stopped its flow to all contracts of the shard, also to the receiver, whose inbox
was empty. The forwarders wait for that flow, so their inboxes never shrank. The stop for the quota of the receiver's owner had the same effect.

**Fix.** While a blocked forwarder of the shard holds calls of the account, the stop for the shard only refuses new calls. Accepted ones wait for a separate
stop of each vat that holds a message of the account. While a forwarder of an owner is blocked, the owner's quota likewise spares a vat that has consumed its
messages. Both end at twice the quota, or twice its default, which bounds the disk use for any number of suspended targets and any growth of forwarded calls.

**Tests.** `forwarder_beyond_the_queue_quota_reaches_a_receiver_on_its_shard`, `forwarder_beyond_the_quota_of_its_owner_continues_after_a_failover`,
`full_reserve_of_a_cycle_blocks_no_other_forwarders`, and for the bound `suspended_targets_get_at_most_twice_the_queue_quota`.

**Cost.** With default quotas, one account's calls can take 410 MB of a shard's inboxes instead of 205 MB. No format changes.

**Limit.** Forwarders that hold more than the reserve, as after a raised quota is lowered again, still wait for a raised quota.

`known_issue_forwarder_beyond_twice_the_queue_quota_reaches_a_receiver_on_its_shard` is expected to fail.

Within the reserve, a forwarder behind 200 others passed on only 128 calls per second, because a lifted stop does not advance its retry.

## Closed by [stops that hold no message](../stops.md)

Stops now refuse only new calls, so no forwarder waits for another. The reserves are deleted. The expected failure above is now the passing test `forwarder_beyond_twice_the_queue_quota_reaches_a_receiver_on_its_shard`.
