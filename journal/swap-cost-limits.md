# What stands between a swap and its cost targets

## Problem

A saturated swap took 88 µs against a target of 63, and a realistic one 224 µs against 112. HTTP cost 1.8 times the Rust client's path against 1.5,
though those two figures came from different hosts.

The profiles here are of three nodes on ten cores, built without the execution profile and LTO. The host lost a fifth of its time to the hypervisor, and equal runs
differed by up to a factor of two. **No change below has a gain that whole runs could resolve.** A share is what the changed code had before, and so bounds the gain.

## What realistic traffic adds

These counts are from captured batches. The realistic run was paced and had nine times as many batches per swap, which accounts for part of the last row.

| Per swap | Standard: operations; bytes | Realistic |
|---|---|---|
| Heap patches | 1.8; 99 | 5.5; 629 |
| C-list patches | 2.4; 109 | 4.0; 185 |
| Session progress and events | 0.2; 132 | 6.9; 285 |
| All tables | 14.4; 1,160 | 30.6; 1,950 |

In the samples, compiled guest code rises from 3.4% to 5.8%, and reads of the store from nothing to 1.8%. No other line of source has 1%: the time is first loads, spread over
the whole kernel. `memmove` has 7% to 12%, and its largest caller, the copy of a compact heap, 1.2%.

## Changes in the kernel and the store

| Change | Share before, or gain |
|---|---|
| A flush loads its batches ahead of the decoder, sizes its table once, and hashes a tuple instead of an array | Measured alone on the captured batches: grouping takes 20% to 35% less, which is 0.8 µs per standard swap and 2 µs per realistic one. Each part gave 10% to 20%, within the noise of each other. |
| A session keeps the older words of its call log in memory. The reply to a resting offer read one from the store. | 0.9%, realistic |
| A compact heap that grows at its end is not sorted and rebuilt | Up to 1.2%, while heaps grow |
| The limiter's budgets of requests and deliveries are loaded ahead | 0.9%, realistic |
| So are the load ranking's sets | 0.5% |
| A fold sums each step's increments in a hash table before the tree | 0.9% |

## HTTP

With about one call per request, the gateway had 36% of the samples: 8.6 in `writev`, 5.3 in the handler, about 8 in the layers around it, and 3 in copies and allocation. The number of
requests therefore matters most.

| Change | Evidence |
|---|---|
| A recent request with several commands delays the next, as two requests did. A busy session has one in progress instead of two. | By an estimate for 350 calls/s per session, a fifth fewer requests, for 2 ms more delay |
| Handlers' futures are pinned where they are made, and rare waits boxed | Two copies with 0.9% left the profile. |
| From 16 sessions on, the gateway sends at most one frame per millisecond to a worker | Not measured |
| The execution profile covers the gateway and the client, and its training has HTTP traffic | Not measured. They had no profile at all. |

Three alternating runs at 4,000 swaps/s took 902 to 920 µs per swap before, 884 to 1,038 with the first change, and 858 to 944 with the first three.

**Failed:** reading a small body before its handler starts saves one poll of all layers, but buffers a body that the handler would ignore. `cost_tests.rs` caught that.

## Not built

| Option | Bound | Reason |
|---|---|---|
| Sharing equal images between modules. An agent's 5.5 kB are loaded and copied for nearly every turn. | About 2% | Only the benchmark's variants have equal data. |
| Listing exhausted accounts without a scan of all loaded ones | 5% of realistic traffic, only on a nearly full disk | It needs an index that follows the allowance. |
| A faster `get_usage` | None from caching: reads of the store were under 0.5% of `bench operations` | Like `set_frozen`, it goes to the home and to each shard with purses, so commits set its rate. |
| Faster audits of a small ledger | | Rounds are [paced on purpose](ledger-audit.md#what-it-costs), since any holder of a public facet can start them. |
| Converted purses without their entry and the check of their destination | [9.5% and 3%](swap-records.md#converted-purses) | Both carry promises of order and revocation. |
| One transfer of a module to a shard for all accounts | By the code, most of the set-up's 35 kB of log per trader | Each home knows only its own account's copies. |

The targets need fewer cold records per delivery, such as one record for an account's quotas, budgets and flows, and less work per round. For HTTP they need one stream for many calls.
