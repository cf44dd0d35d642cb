# Charging kernel work, and the kernel's pools

## Built-in methods

550 `describe` calls per second took honest p99 to 10 s. Each had a flat price of 100 µs, and read and parsed a module of 4 MB.
Spawns from an upload, and a spawn that the module quota refused, also read or copied a module at a flat price.

A price per method had been wrong three times, so the dispatcher now measures instead: it counts the keys and bytes that any
message reads from the state, and the bytes that it adds to the batch. A new method cannot be forgotten. `describe` reads a
separate record, which its first call saves, so stored modules need no migration.

Only the home's shard could refuse a call, and an account can use the homes' and control facets' shards together against one.
The serving shard now refuses the requests for which nothing has been reserved. The burst fell from 2 s of work to 0.75 s,
because a legal interface of 512 KiB would otherwise stall a shard that long. Uploads kept their burst, since their validation,
which runs as a job, is no longer charged here.

## Rejected calls

An input above 16 KiB is read into the heap, and the allocator kept one block per size class: calls of 20 KB to 1 MB that the
contract rejected left all of them behind.

| Option | Result |
|---|---|
| One input buffer of the largest size | Every contract that gets one call of 17 KiB grows by 1 MiB. |
| Undo the turn (`Reject`) | Frees the decoded arguments too, and replicates nothing. It cannot cover a call that reaches its method. |
| Merge freed blocks above 16 KiB | Covers that. Small allocations must come from those ranges too, or each one pins the top of the heap. |

The SDK does the last two. Modules built with 0.1.0 keep their allocator until they are rebuilt.

## Pools

| Pool | Finding |
|---|---|
| `max_vats` | Released twice for a vat that was deleted before its first turn: by the deletion, and by the failed spawn. Fixed. |
| A contract's pending calls | The saved count could be 63 too high at a failover, and no reply ever released that. It is now a lower bound. |
| `max_sessions` | One holder of any token could take all, after which the owner could not connect to revoke it. Fixed by the half rule and 8 guaranteed sessions. |
| Pending calls, events and references of sessions | One token could leave the others only the guaranteed 32 calls each. Half rule. |
| The budgets of built-in and session work | A token's holder could get the owner's `revoke_token` refused. Delegated tokens stop at half. |
| Tokens, names, uploads, unvalidated uploads, heap bytes, owed replies, waiting calls | Each is released once. `usage_returns_to_its_start_despite_faults` checks the sum. |
| `max_shard_module_bytes` | The first user of a module pays until the shard deletes it, even if only another account still runs it. Left: it is bounded by what the payer itself deployed. |
| `max_shard_ledger_bytes` | Never released, by design, because a ledger returns no memory. |
