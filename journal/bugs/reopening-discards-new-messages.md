# Reopening discards messages from after the loss

**Found by** reading the code.

**Symptom.** A client opens a session after `accept-data-loss`, and calls a vat behind a stopped channel. After `reopen-channels --yes` the call never runs and
is never answered. A payout or a partition's transfer is lost in the same way. `DISCARDED` counts these messages.

**Cause.** The new message has a number that the peer has received in the lost period, and reopening discards all such messages.

**What was tried.** Reopening gave the messages that a channel had held back since the loss the numbers after the peer's. An independent test of the recovery showed that
this created units. A third shard retransmitted a `transfer` whose turn was lost, the turn ran again, and the other partition was credited twice, although no count had shown it.
It also still discarded those messages if one node restarted while the peers were down. The change was undone.

**Why it is open.** The shard has lost the record of which inputs it had processed, and the peer keeps only a sequence number. So neither can tell the message of a repeated
turn from a new one.

**Workaround.** Keep the clients stopped from the loss until the channels are reopened.

**Tests.** `known_issue_reopening_delivers_a_call_that_was_made_after_the_accepted_loss` is expected to fail.
`reopened_channel_does_not_deliver_the_messages_of_repeated_turns_again` failed with the change.

**Closed** with the [salvage](../salvage.md). It changes only receivers, and discards no saved message. Test: `call_that_has_reused_the_number_of_a_forgotten_one_is_delivered`.
