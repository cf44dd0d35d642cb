# An idle channel that had lost state blocked every backup

An independent test of the operator's tools followed the runbook after a loss. `status` was healthy, each backup failed its check of the channels, and
`reopen-channels` found nothing to do.

**Cause.** A channel stopped only on a packet, and the command visited only stopped channels.

**Fix.** The command compares the shard's position with that of every peer, and reopens each channel that is behind.

**Test.** `reopening_repairs_an_idle_channel_of_a_rolled_back_shard`.
