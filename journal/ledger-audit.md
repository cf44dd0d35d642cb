# The native ledger's audit

**Problem.** A ledger's purses are on any shard, and an escrow sends the release of a hold and the credit of its units to different
shards. No shard can sum a ledger, and sums that are read at different times do not balance under load. The audit is also the only
check of a credit without a release, so it must count records and must not trust running totals of the code that it checks.

## One cut for the whole cluster

Shard 1 runs one round for all ledgers that are due. The code is in `crates/core/ledger/src/audit`.

1. Every message of a service or an escrow carries its shard's cut number. A shard takes cut `n` when the coordinator asks, or before
   it handles a message with `n`. It then scans its records as they were at that instant, and notes each channel's last sequence number.
2. A message with a lower number has crossed the cut, so its signed effect is added to the receiver's `hold_total`.
3. A shard has *flushed* when its scan is complete and the noted numbers are acknowledged.
4. When all have flushed, up to 64 groups of shards add their sums, and the coordinator adds those.

Only the cut number and a home's request number are durable. A new leader has no count, so the round is repeated with the next number.

| Option | Why not |
|---|---|
| A round for each ledger, on its registered shards | An escrow or a caller on another shard can have units in flight. A model of all schedules on three shards found a wrong report in 4 of 40 placements. |
| Markers on every channel | 4 million messages per round with 2,000 shards. The acknowledgments exist anyway. |
| Counting what is in the entry's call records | Needs a hook in every state of the entry. With the units in the source's reservation, only three messages have an effect: a credit's result, its `finish`, and `apply`. |
| Running totals, with an occasional scan | A lookup for each change of a balance, and two mechanisms, of which the usual one checks nothing. |
| The home's cut number plus 1 as `run` | That round may have cut other shards before the call, so the report could omit an answered transfer. The home numbers its requests instead. |
| A fixed second between rounds | Sequential audits of a small cluster would take a second each, and scans of a large one would never pause. |

## What it costs

Anyone with a public facet can start rounds. A scan therefore takes one short step per millisecond, the coordinator pauses for three
times the longest scan, and rounds are at least 20 ms plus 0.5 ms per shard apart. A round takes 4 messages per shard. While no round
runs, a change of a balance pays one branch, and a message one comparison.

At first, the audit of a small ledger took as long as the scan of the fullest shard. A round now scans only the records of [its ledgers](bugs/audit-time-is-quadratic.md). After the `methods` group of
`bench operations`, that raised sequential audits from 5.6 to 21 per second, in one run each on a shared host. The rest is the pause between rounds and the wait for acknowledgments.

## Outages

No round completes without every shard, because a missing escrow may have sent one of two payouts. A call is answered after a second
with `missing_shards`: those that owe the answer to a poll, or an acknowledgment. Polls are sent only while somebody waits, and an
unanswered one is repeated every 10 s, so an outage queues few messages. `audit(run, true)` accepts a round without the missing shards,
whose `partial_report` has no `is_balanced`.

A shard that was added during a round shows in the channels of those that have sent it units, and the round is repeated with it.

## Checks

`audit/tests.rs` runs the protocol on up to 150 shards with failovers. Its tests fail without the wait for acknowledgments, without
the check for added shards, and with a report that is one request too old.
