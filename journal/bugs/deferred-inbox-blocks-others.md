# A deferred inbox held up unrelated messages

**Found** by reading the code.

**Symptom.** After a resumption or an upgrade, one deferred message that was kept for a retry, as on a nearly full disk, stopped the
messages of all other senders. During a drain, 32 MiB of the owner's deferred calls stopped the large replies that its tasks awaited.

**Cause.** The backlog was read only once the deferred inbox was empty. Large replies count towards the flow of the vat's owner,
which a full inbox stopped although it could not shrink before the drain had ended.

**Fix.** While the deferred inbox has only blocked senders, the backlog runs, and a later message of such a sender joins its
predecessors. A draining vat does not stop its owner's flow for its share of an inbox; `max_queued_messages` still bounds it.

**Tests.** `blocked_sender_of_a_deferred_message_delays_no_other_sender`,
`deferred_calls_of_the_owner_do_not_stop_the_large_replies_that_its_tasks_await`.
