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

`crates/core/escrow/tests/escrow/feed.rs` tests these rules and the size.
