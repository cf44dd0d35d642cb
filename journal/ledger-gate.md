# The gate for the native ledger

**Problem.** The native ledger replaces 8,000 lines on which every balance depends, and programs that follow the manual must
keep working. The old test compared a partition with an ordinary ledger, so it found no mistake that both made, and it had one
caller and no settlement.

## What is compared

| Option | Result |
|---|---|
| Compare the two ledgers' answers line by line | Works only for programs without races. A cancel, a payout or a second caller makes two correct runs differ. |
| Check each ledger against a sequential model, by searching for an order | Chosen. A single caller has one order, so its answers are compared exactly. |

The model (`crates/modules/tests/contracts/model/reference`) is one map of purses, offers and keys, written from the manual.
The same programs run on the released `ledger-0.3.0.wasm`, which checks the model, and on the native ledger.

A program has 16 phases. Each pipelines up to 32 calls of two sessions and two contracts on a ledger of units and one of items,
with an agent's decisions, revocations, verdicts in random order and an audit. Half of the seeds crash shards and lose, repeat
and reorder packets, and stop a shard for up to 1 s in half of their phases. The search must explain every answer, journal entry and notification of the phase, and then every balance,
hold, limit and audit total.

## The search

- A payout, a release, a refund and a receipt are separate events, because nothing promises that they are simultaneous.
- The order keeps one caller's calls that share a purse, and a call that was sent after an answer follows that answer.
- Steps on different purses commute, so only those that can affect the oldest step are tried. Without that, a correct phase of 16
  calls and one settlement exceeded 200,000 states.
- A read or a failure that has its observed answer is taken at once, since it has no effect. Without that, 2 of 1,200 correct
  programs with outages exceeded the same bound.
- Where several errors apply, the manual ranks none, so the model accepts any of them.

**Wrong guesses.**

- *Every answer orders later calls.* A `Conflict`, a refusal or the repeat of a key is answered before its caller's earlier calls
  have their verdicts. Using those answers as edges rejected correct phases.
- *The first order that fits determines the state.* The race of a cancel with a `reject` shows only in a later receipt, so the
  agent's `handle_offer_closed` is now an output. The race of an offer with the revocation of its destination shows only in
  the payout, so the model leaves that open until then.

## What the gate has found

Until the native ledger was the default, a second package built the contract tests with a `cfg` for it. An environment variable
would have saved that build, but cannot turn an expected failure into an ordinary test. The tests that upgraded a damaged or busy
ledger of an earlier release now convert it.

| Defect of the native ledger | Found by |
|---|---|
| A statement included its caller's later calls after a failover, and failed after a later `close`. | The model |
| A keyed call that waited through an outage ran again after its repeat's key had expired. | The tests of outages |
| A revocation left the waiting transfers into the purse, and the mint's waiting calls. | The tests of revocations |
| A token could fill its account's ledger bytes with transferred items. | The tests of quotas |
| After the conversion, an open offer paid a destination that had been revoked before that offer. | The model, with a conversion at a random call |
| After the conversion, the repeat of a keyed redemption that had been in flight got `Conflict`. | The same |
| A ledger of 0.2.0 that called itself without end kept the conversion, and so the cluster, from finishing. | The tests of upgrades, as conversions |
| An audit by name listed no shard if the ledger's home was unavailable. | The tests of real clusters |

## Where the Wasm ledger differs from the model

The generator avoids the first three for the Wasm ledger, and the model accepts the others from it alone.

| Case | The Wasm ledger |
|---|---|
| Partitions | Orders only the calls to one partition, of one caller. |
| A policy | Orders only debits and `get_balance`. |
| A conflicting key, while the first call waits | Answers `Conflict`, even if the first call then leaves the key unused. |
| A transfer without funds to a retired purse | May report the destination. |
| The `release` entry of a payout to an unusable purse of another partition | Names that purse. |
| An empty payout from a ledger in which the settlement has no hold | Has no `offer_key`, and is recorded also for a revoked reference. |
| The repeat of a keyed withdrawal through a spending facet, followed by that facet's `close` (seed 760) | May answer `Retired`, because it stores the first result in a later turn. |
