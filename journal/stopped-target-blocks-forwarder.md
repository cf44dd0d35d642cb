# One stopped target blocked a forwarder's calls to its whole shard

**Found by** an independent test of the [forwarder's fix](forwarder-drops-messages.md). After 205 MB for a suspended contract, another account's
forwarded call to a running one did not arrive.

**Cause.** The space for forwarded calls is counted by shard, and the calls for one vat had filled it.

**Fix.** A target for which no message waits has twice that space. A stopped target can exceed the lower limit by only one message.

**Test.** `stopped_target_blocks_no_forwarded_call_to_another_vat_of_its_shard`.

**Cost.** A running target that is slower than its calls gets one at a time while the stopped one holds the lower limit.
