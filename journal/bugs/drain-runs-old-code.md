# Calls that waited for an upgrade ran on the old code

**Found** by an independent test of the kernel, and the second trigger by reading the code.

**Symptom.** After a change of leader during a drain, all deferred calls ran on the old code, and the upgrade then succeeded.
The same happened without a fault when the sender of one deferred call sent a reply.

**Cause.** The set of deferred senders was in memory only, and a drain had one way to keep a reply behind its sender's calls:
to run the whole deferred inbox. A new leader began with that.

**Fix.** The inbox itself now says whether it holds a sender. A reply stays in the backlog while only its own sender's earlier calls
run, so nothing has to be remembered, and a new leader keeps the deferred inbox closed.

**Tests.** `deferred_calls_wait_for_the_new_code_across_a_failover`, `reply_releases_only_the_earlier_calls_of_its_own_sender`.
