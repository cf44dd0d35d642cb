# An account gained share of a worker by using more of its shards

**Found by** an independent test of the limits. Version 0.2.0 has it too.

**Symptom.** Eight accounts ran timer loops on one worker with four shards. Seven shared one shard and got 33 million fuel per second each. The eighth spread its
contracts over the shards and got 844 million. With all contracts on one shard, each account got 120 million.

**Cause.** Each shard has its own scheduler, and the worker gives every shard that it leads a slice in turn. Only the [cost limiter](../cost-limiter.md) applied to the whole thread, and
its pool is unlimited while all accounts there are heavy.

**Fix.** A slice that leaves accounts runnable tells the thread which. Each of them divides one share among the shards on which it waits, and a shard gives them only as much fuel per share as the
shard with the most shares does. Work that clients have requested is exempt, so the saturated main job is scheduled as before. A slice that leaves nothing records nothing. The threads of one worker are still separate, like its cores.

**Tried first.** One virtual time for all shards of a thread. Work beyond a reservation counts 64 times there, and the accounts crossed that border at different times: the account on one shard ran 448 turns, and the other 2,080.

**Tests.** `more_shards_gain_no_share`, and `accounts_that_share_one_shard_get_as_much_as_one_that_is_on_all`, in which the eighth account ran 11 times as many turns as each other before.
