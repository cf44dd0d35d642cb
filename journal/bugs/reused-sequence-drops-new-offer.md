# After an accepted loss, a new message was dropped as a duplicate

An independent test of the operator's tools lost one offer through `accept-data-loss`. The next offer took its number on the channel, was dropped by the
escrow's shard, and stayed debited. No channel stopped. The same test saw a new account get the id, and so the home, of a lost one.

**Cause.** A shard noticed a loss only from an acknowledgment beyond its last number, which new messages hide. Its id counters went back too.

**Fix.** `accept-data-loss` first announces the loss to every replica, which stores that. Before it opens its kernel, the next leader commits one batch that
skips ids as a restore does, and records each channel's last number. A channel then probes its peer, and sends nothing after that number until it has an
answer. A peer that sees an acknowledgment go back answers with its own position. Every channel that disagrees therefore stops at once.

A rollback of all of a shard's disks is not announced; see [rollback-goes-unnoticed.md](rollback-goes-unnoticed.md).

**Formats.** A new table, a third part of the worker's record, and the request `AnnounceDataLoss`.

**Tests.** `accepted_loss_stops_an_idle_channel_at_once_and_reuses_no_vat_id`, `new_account_does_not_get_the_home_of_one_that_the_directory_has_lost`,
`accepted_loss_stops_only_the_channels_that_disagree_even_if_their_numbers_are_reused`.
