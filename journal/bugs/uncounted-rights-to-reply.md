# Rights to reply that pass as arguments take no granted space (open)

**Found** by reading the code. No disk was filled.

**Symptom.** A right to reply takes about 20 bytes in a message, and its reply up to 576. Small replies are never refused, and wait on their
sender's disk behind a large one that the caller does not consume. A disk's [granted space](../reply-windows.md) counts only the rights that
contracts hold. An account with millions of unanswered calls on many shards can therefore pass them to one shard as arguments, and have
them answered there.

**Considered.** Counting the rights in inboxes and those of deleted vats does not close this, because a turn can answer an argument at once.
Keeping such a message until the replies have space would cover contracts. Escrows, sessions and built-in objects answer `Abandoned` on delivery,
and have no inbox in which to keep one.

**Test.** `known_issue_rights_to_reply_in_an_inbox_count_as_granted_space`, which is expected to fail.
