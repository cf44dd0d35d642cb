# Reopening discarded messages from after the loss

**Found by** reading the code.

**Symptom.** A client opened a session after `accept-data-loss`, and called a vat behind a stopped channel. After `reopen-channels --yes` the call never ran and
was never answered. A payout or a partition's transfer would be lost in the same way.

**Cause.** The new message had a number that the peer had received in the lost period, and reopening discarded all such messages.

**Fix.** A channel holds back the messages after a possible loss until its peer has answered, so it knows that they were never sent. Reopening gives them the numbers
after the peer's. It stores an offset that the packets add, because a backlog can be too large to rewrite in one batch. Messages that already awaited a verification
before the loss may have been sent in the lost period, and are still discarded. A restart of the shard before its channel has stopped counts as such a loss.

**Tests.** `reopening_delivers_a_call_that_was_made_after_the_accepted_loss`, `reopened_channel_delivers_the_messages_that_were_saved_after_each_loss` and
`reopened_channel_repeats_no_message_that_awaited_a_verification_before_the_loss` failed before.

**Cost.** A reopened channel can have one more key, and a channel's position has one more field. A turn that the shard runs again, such as a timer's, now always sends its
messages again, which `FORGOTTEN` counts. So does a shard that is rolled back, after a reopening, to a copy in which the channel was stopped.
