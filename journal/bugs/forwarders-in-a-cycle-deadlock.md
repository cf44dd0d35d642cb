# Contracts that forward one-way calls to each other deadlocked

**Found by** an independent test of the SDK, which suspended two contracts in turn until about 340 MB of calls were in flight between them.

**Symptom.** Both inboxes stay full, also after a restart, and `kenvat status` shows each contract as blocked by the other. No call is dropped.

**Cause.** A [forwarded call](forwarder-drops-messages.md) waits in its vat's inbox once 128 MiB wait for the target's shard. That full inbox stops
the flow from the other contract, whose inbox is full for the same reason.

| Option | Result |
|---|---|
| Fail the turn, as 0.2.0 did | Drops accepted calls. |
| More space, for all calls or for all forwarded ones | A forwarder outside the cycle fills it too. |
| **Space that only the members of a cycle can use** | Chosen. Moving a call within the cycle adds nothing to it, so that space stays free somewhere. |

**Fix.** A shard asks the targets of its blocked forwarders which contracts they wait for, directly or not. A contract that finds itself in the answer
passes its target's stop, in order, until the inboxes hold 7/8 of `max_queued_messages`. All other senders stay stopped.

**Tests.** `contracts_that_forward_to_each_other_pass_on_a_backlog`, `contract_that_forwards_to_itself_twice_passes_on_a_flood` and the three `ring_of_*` tests.
They use small queues. Runs on real nodes with the default sizes were inconclusive: they did not deadlock reliably without the fix.

**Cost.** Two more kinds of feedback, in wire version 3, and four queries a second for each blocked pair.
A full reserve leaves other forwarders an eighth of the quota, which made [their deadlock at the quota](forwarders-deadlock-at-queue-quota.md) likelier until that was fixed.

**Open.** The reserve can fill too: `known_issue_ring_without_a_reserve_passes_on_a_flood`. Of 50 floods of rings in the test harness, 10 stopped:
9 of the 25 with a quota of 100 to 20,000, and 1 of the 25 with the default, whose two hubs shared a shard and so a reserve. A raised quota
restarted each (`raised_quota_ends_the_deadlock_of_a_ring_without_a_reserve`). With 3/4 instead of 7/8, 11 stopped. No finite reserve suffices for all
contracts, because a forwarder can enlarge each call.

## Closed by [stops that hold no message](../stops.md)

Stops now refuse only new calls, so no forwarder waits for another. The reserves are deleted. The expected failure above is now the passing test `ring_with_a_tiny_quota_passes_on_a_flood`.
