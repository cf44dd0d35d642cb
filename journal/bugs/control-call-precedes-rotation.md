# A returning shard runs a stolen control's call before the rotation

**Found by** an independent test of accounts (case `control_call_precedes_rotation`).

**Symptom.** `account rotate` delivers the new token while a contract's shard is unavailable. A `delete` through an old control reference still runs when that shard returns.

**Cause.** The shard checked only its own count of rotations, and the call and the home's request come on different channels.

**Fix.** Each call of a control goes to the home's shard and back before it runs, so it follows every rotation that the home has begun. An upgrade defers the contract's calls meanwhile, as one by
hash always did. Asking only once for each new leader would miss a shard that is cut off without an election. Letting the command wait would keep the new token from its owner during an outage.

**Cost.** From `finalize-upgrade` on, a control's call takes two more hops unless the contract is on its home's shard, and waits while that shard is unavailable. The owner's sessions
are there too, and the operator's methods do not pass through it.

**Test.** `returning_shard_runs_no_control_call_before_it_has_heard_of_a_rotation`.
