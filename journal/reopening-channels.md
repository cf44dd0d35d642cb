# Reopening a stopped channel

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
