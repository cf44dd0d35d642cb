# Rights to reply that pass as arguments took no granted space

**Found** by reading the code. No disk was filled.

**Symptom.** A right to reply takes about 20 bytes in a message, and its reply up to 576. Small replies are never refused, and wait on their
sender's disk behind a large one that the caller does not consume. A disk's [granted space](../reply-windows.md) counts only the rights that
contracts hold. An account with millions of unanswered calls on many shards can therefore pass them to one shard as arguments, and have
them answered there.

**Considered.** Counting the rights in inboxes and those of deleted vats does not close this, because a turn can answer an argument at once.
Keeping such a message until the replies have space would cover contracts. Escrows, sessions and built-in objects answer `Abandoned` on delivery,
and have no inbox in which to keep one.

**Fix.** A reply is charged where it is saved, and not where its right has been. Small replies of contracts wait for [space](../stops.md#results) like large ones, and so does an
input with rights among its arguments. The refusals of an account's calls count as its own results, and beyond their quota its calls to that shard's contracts are stopped.
Escrows, sessions and built-in objects still answer at once.

**Tests.** `rights_to_reply_in_an_inbox_are_answered_only_once_the_replies_have_space`, `turn_with_a_small_reply_waits_for_its_space`,
`refusals_that_wait_behind_results_stop_their_caller`.
