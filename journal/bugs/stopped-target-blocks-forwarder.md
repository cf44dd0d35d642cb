# One stopped target blocked a forwarder's calls to its whole shard

**Found by** an independent test of the [forwarder's fix](forwarder-drops-messages.md). After 205 MB for a suspended contract, another account's
forwarded call to a running one did not arrive.

**Cause.** The space for forwarded calls is counted by shard, and the calls for one vat had filled it.

**Fix.** A target for which at most 1 MiB waits has twice that space, so a stopped target exceeds the lower limit by little. The first fix required
that nothing wait. Another independent test found that each full window then postponed the turns for a second, which let 30 calls/s through.

**Tests.** `stopped_target_blocks_no_forwarded_call_to_another_vat_of_its_shard`, `stopped_target_throttles_no_forwarded_calls_that_exceed_a_window`.

**Cost.** A running target that is slower than its calls gets 1 MiB at a time while the stopped one holds the lower limit.
