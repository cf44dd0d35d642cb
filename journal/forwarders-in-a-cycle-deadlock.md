# Contracts that forward one-way calls to each other can deadlock (open)

**Found by** an independent test of the SDK, which suspended two contracts in turn until about 340 MB of calls were in flight between them.

**Symptom.** Both inboxes stay full, also after a restart, and `kenvat status` shows each contract as blocked by the other. No call is dropped.

**Cause.** A [forwarded call](forwarder-drops-messages.md) waits in its vat's inbox once 128 MiB wait for the target's shard. That full inbox stops
the flow from the other contract, whose inbox is full for the same reason.

**Considered.** Any finite space can fill, and a turn that exceeds it only delays that. Failing the turn drops accepted calls, as 0.2.0 did.
A fix must let forwarded calls pass a stop, and instead refuse new calls along the whole chain. That needs a mark on each message and a second kind of stop,
and was not built.

**Test.** `known_issue_contracts_that_forward_to_each_other_pass_on_a_backlog`, which is expected to fail.
