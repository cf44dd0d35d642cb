# Reopening a stopped channel

The [salvage](salvage.md) has replaced the command. The rule for payouts without a hold remains.

## Problem

A shard that has lost committed state stops its channels. One such shard made every account that used it wait for good, and the
only remedy was a new cluster.

## Options

No option restores exactly-once delivery: the peer has discarded acknowledged messages, and the shard cannot tell which of its
waiting messages repeat earlier ones.

| Option | Result |
|---|---|
| Renumber the shard's waiting messages after the peer's position | Delivers again everything that was unacknowledged in the backup, payouts included. |
| Resynchronize from the next packet | Needs no second shard's answer, but a delayed packet gives a wrong position, and the operator sees no count beforehand. |
| The command reads both sides' counters, shows the difference, and then advances the shard's | Chosen. No number is delivered twice, and the packet format is unchanged. |

Reopening takes two commits. If the channel resumed with the first, the peer's next acknowledgment would be ahead of the committed
counters and stop it again.

The first process test expected no discarded message and found two. Acknowledgments are saved lazily, so a backup's outbox
usually holds messages that were delivered. That is also why renumbering would nearly always duplicate some.

## Payouts without a hold

Reopening delivered the escrow's refunds for offers whose holds the ledger had lost. The ledger panics on such a payout, and the
kernel retried it every second, ahead of every later payout of that escrow. On four real nodes, new offers with a timeout of 0.1 s
got no receipt for 40 s.

| Option | Result |
|---|---|
| The ledger ignores a payout without a hold | Needs an upgrade of every ledger, and hides a defect of the escrow in a cluster that lost nothing. |
| The command discards the inputs that are blocked at that moment | An offer from before the loss can end a year later, and blocks the ledger again. |
| The command reconciles each escrow with each ledger | Needs a scan of all holds, and races with payouts in flight. |
| The command stores "the loss on this channel is accepted" on both shards, and the kernel then discards and records a payout that the ledger aborts | Chosen. It works with any ledger code, and whenever the offer ends. |

Both shards need the mark: the shard that lost state may be the escrow's, which then decides an offer twice. Only an abort counts.
A heap limit, a trap or a failure of the node still keeps the payout, so the mark cannot lose one that has a hold. The command also
accepts a shard without a stopped channel, because a cluster may have been reopened by an earlier release.
