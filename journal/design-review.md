# A review of the design

## Problem

The code was written in parallel parts. A model that had written none of it checked whether it can be maintained as one.
It read the replication crate and the worker closely, and checked the rest with scripts over names, manifests and links.

## Structure

| Check | Result |
|---|---|
| Dependencies between crates | All follow the order of the [crate table](../docs/architecture.md#crates). No dependency is unused. Fifteen libraries had their version in several manifests, and now have it in one. |
| Sizes | The longest file outside tests had 493 lines. One function, a test, had more than 62. |
| Unused items | No public function, field, variant or configuration key is unused, apart from API for contract authors. Three methods of `Replicator` took a time that they ignored. |
| Repeated code | Of 101 pairs that share six lines, 92 share only their shape, mostly lists of constants. The other nine are signatures, imports, getters and declarations. Reading found two operator responses that the client decoded in two places. |
| Names | Routing wrote `neighbour` where other code writes `neighbor`. |
| Documents | Every link and anchor resolves. Some channel metrics were not described, and the journal had no index. |

Whether a shard is fully replicated is decided in `server/src/health.rs`, and again in the benchmark, the simulator and the
checker. The last two must not share the product's answer. All four had to change for [lagging replicas](lagging-replicas.md).

## Defects

- `kenvat status` counted the 2 s that confirm an outage from its own start. A query takes 3 s when a node is unreachable, so
  nothing was confirmed in the case that has the most hand-overs. It now counts from the first answer that shows the outage.
- It also called a shard healthy if each replica called itself a follower. A demoted replica does so until it has received
  its demotion. The leader's list of voters now decides.
- The start of a shard with two replicas had [no model check](cluster-formation.md#a-new-shard-with-a-dead-replica).

## Input files

A node configuration, a profile, a trace and a fault file were each rewritten in 23 to 31 ways, with other line ends,
encodings, spacing and mistakes. None was misread. Forms that TOML or JSON forbid, and values of the wrong type, are refused with
their cause.

## Later changes

The same reader followed the work on reply windows, shares of system contracts and load shedding. These defects were found by
reading, in code whose tests passed, and are fixed.

| Change | Defect |
|---|---|
| Reply windows | One account could withhold the release of a window that was charged to another. |
| Held replies | A hostile policy could get an error from an escrow to its ledger held, and payouts would wait behind it. |
| Yielding memory | An issuer's contracts could make its ledger yield, which delays other accounts' refunds. |
| Shares of system contracts | A popular agent paid for deciding the offers of others. |
| Advice that bypasses the output gate | A reply caused advice at once, which told the client of an uncommitted turn. |

## The review of version 0.2.0

A model repeated the scripted checks after the [restructuring](code-structure.md), and used a local cluster as an author and an
operator would. It did not read every file.

| Check | Result |
|---|---|
| Dependencies between crates | All follow the order of the layers. One had become unused, and is removed. |
| Sizes | The longest file has 595 lines. |
| Unused items | Five public items have no caller in the repository. All are API for authors and clients. |
| Repeated code | 17 pairs share six identical lines. They are a trait's signatures beside their implementations, flags, imports and patterns. |
| Documents | Every link and anchor resolves. One paragraph had a sentence twice. |
| Data of 0.1.0 | Overridden quotas keep their values, and the others take the new defaults. A project of that version deploys unchanged, and builds with a new `vendor/`. |

Use found two obstacles. `kenvat audit NAME` failed for the name that `create_ledger` saves, which is the mint's. AssemblyScript
modules were accepted only with two flags that no page gave.
