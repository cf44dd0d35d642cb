# Forwarders and their receiver on one shard deadlock at `max_queued_messages` (open)

**Found by** an independent test of the core. With default quotas, 340 MB of calls for a suspended receiver stayed in 24 forwarders after it was resumed.

**Cause.** The forwarders' inboxes exceed their account's quota. That stops its flow to all contracts of the shard, also to the receiver, whose inbox
is empty. The forwarders wait for that flow, so their inboxes never shrink. Nothing is lost, and a raised quota ends it.

**Left to try.** A blocked forwarder could pass that stop for an idle receiver on its shard. It needs a bound of its own, because a forwarder can enlarge
each call, and must not let [cycles](forwarders-in-a-cycle-deadlock.md) take the same space.

**Test.** `known_issue_forwarder_beyond_the_queue_quota_reaches_a_receiver_on_its_shard` is expected to fail.
