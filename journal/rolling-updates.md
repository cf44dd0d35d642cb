# Updates without a stop

**Problem.** Every release up to 0.3.0 raised the wire version and the data version at the first start, so all nodes and Rust clients had to switch at once, with no way back.
[Formats and releases](../docs/internals/formats.md) describes what was built. The options below were argued, not built.

## Keeping a new format from an earlier process

| Option | Why not |
|---|---|
| Negotiate a version per link | Relays pass records on unread, and a log entry reaches followers over other links than it was written for. Only client connections end at one worker. |
| One step: the control group activates once all reports allow it | A node can go back between its report and the commit. Its links are open, and it would store entries that it cannot read. |
| Stamp every frame and log block with the version, and adopt it on sight | It is safe in one step, but puts a rare event into the two hottest paths. |
| **Two steps, with the directory raised in between** | Chosen. The only checks are in the hellos. |

Two steps alone left a hole: a node reports its raised directory, is rolled back, and links with a peer that has not heard of the first step yet. Closing links at the raise would
need state in every link. Asking all nodes a second time closes the hole with no code in the nodes, which is why the command drives the steps, and not the controller. The price is that
an interrupted command must be repeated, which `status` says.

The version of a backup was first going to be a field of the manifest. An archive has no manifest that follows an update, and a salvage reads no current map, so the shard's state holds it instead.
That also lets the earlier release restore an archive up to the finalization.

## A later build for the tests

| Option | Why not |
|---|---|
| A second build with a patch or a Cargo feature | `protocol` is below every crate, so it repeats the workspace's build, which is about a third of CI's time. |
| A second executable that injects other codecs | It costs only a link, but leaves indirect calls in the release's hot paths. |
| **An environment variable under `cfg(debug_assertions)`** | Chosen. `scripts/package` checks that the release lacks it. |

With the test version's batches written before the finalization, both tests in `updates.rs` fail.
