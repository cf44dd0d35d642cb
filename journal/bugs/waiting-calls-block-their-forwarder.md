# The calls that waited for a forwarder blocked it

**Found by** a flood of a [ring of forwarders](forwarders-in-a-cycle-deadlock.md) in the test harness, which stopped outside the ring.

**Symptom.** A sender, a forwarder and a receiver of one account and shard stopped for good, with no cycle of calls.

**Cause.** The forwarder's full inbox had stopped the sender. The sender's waiting calls then held the account's space for that shard, without which
the forwarder consumed nothing. That takes 256 MiB, or much less on a nearly full disk.

**Fix.** A forwarded call that can enter its channel at once needs no space.

**Test.** `calls_that_wait_for_a_forwarder_do_not_block_it`. None of its 72 calls arrived without the fix.

**Cost.** Until the space is free, the forwarder sends one window for each retry.
