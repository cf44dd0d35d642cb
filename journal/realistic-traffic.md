# What an account for each trader costs

## Problem

`bench swap --realistic` took 1.5 times the CPU time of the standard workload in 0.4.0, at up to 2.5 times its p99. It has 31 stored operations per swap against 14, so the
first guess was its sessions' writes.

## Where the time goes

One quiet 32-core host, with `bench swap --local-nodes 6 --scale 0.1 --rate 66500 --duration-s 6 --seed 7`, a warm-up of 16 s with `--realistic`, and builds without the execution profile and
LTO. The times are each kind of thread's, in µs per swap, from `/proc` over 5 s. A cell has three alternating runs, or one for the standard workload.

| | Standard, 0.4.0 | Realistic, 0.4.0 | Realistic, with the first three changes below |
|---|---|---|---|
| Kernel threads | 100 | 167; 145; 169 | 140; 135; 161 |
| Workers | 39 | 49; 45; 50 | 42; 42; 47 |
| Log threads | 10 | 10; 10; 9 | 11; 10; 10 |
| Flushes | 6 | 30; 23; 26 | 17; 16; 19 |
| Merges | 2 | 15; 10; 11 | 7; 11; 11 |
| Reads of the store per swap | 0 | 9.5; 7.5; 10.2 | 2.6; 3.0; 4.7 |
| Swaps per CPU-second | 6,402 | 3,858; 4,405; 3,916 | 4,697; 4,665; 4,149 |
| p50; p99, ms | 21; 39 | 30, 26, 36; 87, 61, 82 | 25, 26, 31; 52, 60, 63 |
| The p99 of the last second, ms | 41 | 43; 41; 47 | 41; 48; 54 |

The limit is the standard swap's 25 µs, as [counted there](where-the-time-goes.md). No thread was busy for more than 54% of the time, so the tail was stalls and not saturation.
It lay in the first seconds, and so did work that no profile of a small cluster had shown.

**The costs that mattered grow with accounts times shards.** Each trader's account passes every shard: when it withdraws its purses, and with its offers.

## Changes

Shares are of the nodes' samples, from two builds that ran at the same time on a loaded host, with three nodes at `--scale 0.025`.

| Change | Gain by itself |
|---|---|
| [An index of the accounts with overrides](../crates/core/shard-state/src/override_index.rs) answers for the quotas and the status of all others. An escrow's shard had read and kept about 300 bytes for every trader, in a table whose growth stalled it. | Two reads fewer for each pair of account and shard. The accounts' share fell from 1.0% to 0.6%. |
| A flush loads the hash slots and groups of 16 operations at once, and asks the Bloom filters only about keys that end up deleted. | 18% to 28% less time for captured batches, with cold caches. Its threads' share fell from 6.8% to 4.8%. |
| A leader hashes the memtable's operations only for the tables that it reads. | From 1.6% to 0.8%, which includes the insertions of the first row |
| [A fold carries the current hour's usage over](usage-counters.md#carried-sums), instead of reading and writing three rows for each account. | Not measured by itself. With the next two rows, reads of the store fell from about 3 per swap to 0.02. |
| The limiter keeps no budget for an account's first three prepaid deliveries in 100 ms. Each thread had one for every trader. | Loading and renewing budgets fell from 1.0% to 0.5%. |
| A ledger's step counts its fuel without loading the account. The fixes after 0.4.0 had added that load. | Not measured. A plain swap has no step. |

## Result

The same command and kind of build, three runs each. The two columns are from different hosts of one kind and did not alternate, and the runs of 0.4.0 differ by 14% among themselves.
The second has the bug fixes after 0.4.0, but not the later work on [the plain swap](swap-instructions.md) or the node's loop.

| | 0.4.0 | With all changes (9411503e) | Ratio of the medians | Required |
|---|---|---|---|---|
| Swaps per CPU-second | 3,858; 4,405; 3,916 | 4,838; 4,997; 5,051 | 1.28 | 1.5, **missed** |
| p99, ms | 87; 61; 82 | 46; 47; 44 | 0.56 | 0.65 |
| p50, ms | 30; 26; 36 | 23; 23; 23 | 0.77 | |
| Kernel threads, µs per swap | 167; 145; 169 | 136; 134; 132 | 0.80 | |
| Flushes, µs per swap | 30; 23; 26 | 12; 11; 10 | 0.42 | |
| Merges, µs per swap | 15; 10; 11 | 8; 8; 6 | 0.73 | |

**Part of the gain is postponed work.** The usage rows of the benchmark's set-up are now written at the end of the hour, or for a report. A run that crosses a full hour still pays for them, once.

## Wrong guesses

**That sessions write too much.** They have 6.0 operations and 233 of 1,900 bytes per swap. Scaled from the flush's and the log's shares, all of that is about 2% of the time, and no design removes most of it:

| Option | Why not |
|---|---|
| Unconfirmed events inside the session's progress | Two operations per call instead of three, but 156 bytes instead of 116 |
| One record per batch for all sessions, as for usage | A load of a session would need an index of those records, and a new leader would have to read them all. |
| Events that are deleted in groups | As many deletions, and the events would reach the tables. |

**That a local profile shows the gap.** With three nodes and 9,250 traders, realistic traffic cost only 13% more, because no journal reached the size of a fold.

## What remains

| Part, beyond the standard workload | Share | Why it stays |
|---|---|---|
| The traders' tasks: their code, the write barrier, and copying the larger heaps | About 5% | [An `await`](await-cost.md) changes about nine blocks in each turn. Removing the map of waiters would save two. |
| Their patches, 690 bytes, in three logs, flushes and merges | About 4% | Each flush has nearly every trader of its shard. |
| Cold sessions, accounts and budgets of the traders' own shards | About 2% | They are loaded 16 at a time already. |
| The probes of sessions that await resting offers | About 1% | They are how a client finds a lost reply. |
