# The feed of settlements

## Problem

An operator could not list the swaps of a cluster. A ledger's journal has one side of each, is an option of its issuer, and joining
two journals was ambiguous. The escrow is the one place that sees a whole settlement.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When it is on | An option; or always | Always. A feed that is enabled after an incident is of no use. A swap adds less than 75 bytes. |
| The unit of storage | A record for each settlement; or for each batch | For each batch. A settlement appends to a buffer, and costs no key of its own. |
| A slow reader | Keep its entries and refuse swaps; or delete the oldest | Delete the oldest beyond 1 GiB for each shard, or beyond the operator's `max_shard_ledger_bytes` if that is lower. The numbers show the reader its gap. |
| What a reader sees | The open batch too; or committed records | Committed records, so that no failover gives a number to another settlement. |
| Numbers after a restore | Continue; or jump | Jump to the time in microseconds. A cursor from the lost history then skips no new settlement. |
| Waiting for entries | Polling; or a stored call | A stored call of at most 60 s, for at most 64 readers. It survives a failover like any other call. |

## Reading all shards

| Question | Options | Choice |
|---|---|---|
| The path of a page | `read_settlements` in a session; or an operator request | An operator request that returns the stored records. By their sizes, a call's reply would take about 330 bytes per swap in two logs, beside the swap's own 1,000, and a page of 256 per three commits limits a shard to about 15,000 swaps/s. A killed reader would also leave its session behind. The price is that a reader needs the administrator token and the control group. |
| A stale leader's answer | Accept it; or hold it until a commit | Hold it. Otherwise a deposed leader would report a correct cursor as undone. An idle shard makes five empty commits per second for each follower of the feed. |
| Where the merge is | In each client; or once, in Rust | Once. The command and the HTTP route use it, and the TypeScript and Python iterators only repeat that route. The route keeps no state, so any node continues any cursor. |
| An unavailable shard | Wait, for one order by time; or continue | Wait for a second, and then continue. An export of a healthy cluster is sorted, and an outage does not stop the other shards' webhooks. |
| A cursor beyond the feed | Continue, as `read_settlements` does; or report it | Report it. After a restore, the reader's database has trades that no longer exist, and the feed's list of skipped numbers says from where. |
| A second restore, of a later backup | A tag for each history; or the skipped numbers in the cursor | The cursor. With only its next number, a reader that had followed the first restore silently skipped what only the later backup has. A tag would not tell where the histories differ. |
| A cursor of another cluster | The cluster's id; or a tag of each feed | 16 bits of the time of the feed's first settlement. They survive a restore, which changes the cluster's credentials. |

`crates/core/escrow/tests/escrow/feed.rs` tests these rules and the size.
