# The deliveries and records of a swap

[Where the time goes](where-the-time-goes.md) puts a swap's roofline at 25 µs. This entry counts what the standard swap does in channels, sessions,
the escrow and the ledger, and what each change to them gained.

The host was shared and loaded, so rates varied by 10% between runs. Each gain is therefore a share of the nodes' `perf` samples, scaled so that the
unchanged crates keep theirs, from one run of `bench swap --local-nodes 3 --scale 0.05` on each side. The counts are exact.

## Counts

A swap made 16.5 deliveries, 4.7 channel messages and 18.3 storage operations, and its nodes sent about 3,300 bytes. Allocations were not counted;
the allocator had 2.7% of the samples, and `memmove` 7.4%.

| Table | Log bytes per swap, of 1,296 | Operations |
|---|---|---|
| Channel log: an `add` had 102 bytes, and an `apply` 115 | 486 | |
| Heaps and references of contracts | 218 | |
| Session events and progress | 169 | 4.3 for events |
| Holds | 90 | 2.8 |
| Offers | 73 | 1.4 |
| Settlement feed | 73 | |
| Usage | 69 | |
| Policy calls and steps | 52 | |
| Pages of purses | 45 | 2.9 |

No crate dominated: the ledger had 16% of the samples, vats 13%, storage 9%, the sandbox 8%, and the kernel, channels, shard state, the escrow and flow
control 4% to 6% each. Within them, the samples were on first loads of records, so the cost is [cache misses](cache-misses.md) and not instructions.

## Changes

| Change | Gain in % of all samples | Log bytes per swap |
|---|---|---|
| Deliveries load their purses, holds, offers and channels 16 at a time, and `apply` has a compact encoding | 4.1 | -71 |
| A batch's session events share records of up to 64 | 1.9, in storage | -58, with the next row |
| The usage log is a sorted vector with delta-encoded accounts | 0.9 | |
| The worker passes a slice's inputs together, and flow control loads its windows ahead | 1.4 | |
| Sessions are loaded ahead, and hold their unanswered calls inline | 1.4, with `--realistic` | |

The encoding of `apply` alone changed the log bytes and not the samples. Together this is less than a tenth, and far from the roofline.

## Not built

| Option | Upper bound from the profile | Reason |
|---|---|---|
| Resident decoded offers | 1% | A second representation of each offer |
| Holds and offers in one log of slots | 1.3% | Resting offers would be rewritten or would pin the log |
| Events that are encoded once | 1.3% | |
| Checks of a destination that are not logged | 3% | Needs a second, unreliable kind of message between ledger services |
| Later acknowledgments | 4% with 384 shards | They would exceed the 200 ms after which a channel probes |

With 384 shards, a swap took 141 µs against about 105, in 0.64 batches, and each message took 1.23 packets. Channels had 6.3% of the samples, flow control
4.1%, replication 6.7% and storage 11.9%. Within a shard, only messages between contracts are encoded, because the receiver must not see an uncommitted turn.

## Converted purses

A converted purse stays on its ledger's shard, so its calls go through the entry on the caller's shard. Such a swap makes 24.8 deliveries and 14 channel
messages, and writes 1,940 bytes of log (2,060 before these changes). The entry's records and lanes have 9.5% of the samples. That is the gap to 0.3.0, which had no entry, and it remains.

After 0.4.0, an offer [opens only after its caller's earlier debits](bugs/read-includes-later-payout.md), which a converted purse reports two commits later, or four with a policy. A busy trader
nearly always has an offer that awaits a verdict, so its swaps took nine commits, against at most seven in 0.3.0. The purse's shard now reports a covered offer at once, as it did only to its own
entry, which restores the seven.

**Converted purses remain slower than 0.3.0.** `scripts/bench-conversion 0.3.0 9411503e 0.1 66500` on one quiet 32-core host gave these figures, from one run each. Both builds lacked the
execution profile and LTO, which affects the native ledger more than 0.3.0's WebAssembly one, so the ratios are not comparable with those of the released 0.4.0.

| 0.3.0; converted | On a disk | On tmpfs |
|---|---|---|
| Saturated: swaps per second | 114,642; 90,860 (0.79) | 189,308; 119,743 (0.63) |
| Saturated: swaps per CPU-second | 7,761; 4,738 | 7,960; 4,628 |
| Saturated: rejected swaps, converted | 16,946 | 538 |
| At 66,500 per second: p50, ms | 41; 61 | 22; 28 |
| At 66,500 per second: p99, ms | 67; 96 (1.4), with 860 rejected | 32; 44 (1.4) |

The deferral is a small part of that. On three nodes of a loaded host, it added 0.5 messages and 175 bytes of log per swap, and an estimated 1% to 3% of the CPU time. 0.3.0 needs about 9 messages.
There, the processes that compile modules again after the restart also had 11% of the samples of a converted run, and almost none of 0.3.0's. Their share in the table's runs is not known.

| Not built | Why not |
|---|---|
| Checking the destination at the payout, by the times of its revocations, which saves 4 of 14 messages | Clocks alone would then decide whether a revocation diverts an offer that was already open. |
| Checking the destination of a deferred offer early, and releasing it by a separate message | It saves a commit of swaps that do not set the p99, for one more message. |
| Holding an offer at its entry instead of deferring its check | A trader would make one offer per round trip. |

The rejected swaps of a saturated run are `load_shedding` at the shard of the popular ledger. 0.3.0 rejected 3,722 with the same data.

## Refusals of busy traders

On 200 machines at 600,000 swaps per second, 1.4% were rejected as `over_rate`. The refusing shards had time to spare, and held about 3 s of offers in their ledger's
outbox. The metrics fit one escrow that received 40,000 offers per second, most from the one account that holds the busiest traders, over a round trip of
110 ms. `fleet/busy_account.rs` reproduces such refusals, and showed these limits:

| Limit | Change |
|---|---|
| An account got at most a quarter of a receiver's budget, which is 20,000 offers per second at that round trip | [Grants follow demand](cost-limiter.md) |
| Demand was what a flow had in flight, which only repeats its window. Once the budget limited an account, a flow with a backlog gained nothing on the others. | The outbox's bytes count |
| Only a sent message requested a grant. A flow with a backlog sends all that it may right after an acknowledgment, within the 10 ms in which the accompanying grant forbids a request. Its window grew in every second round trip, and with round trips over 500 ms fell back to 3 KiB. | The backlog requests grants |

With the first change alone, 10,050 of 120,000 offers were refused at 20,000 per second and a round trip of 514 ms. With all three, none is, nor at 50,000 per second if
the receiver has time to spare.

After the loss of a zone, the last backlog of that fleet drained at 1,000 swaps per second. That run recorded no metrics of shards, so the cause is not known.
