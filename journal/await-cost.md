# The cost of an `await`

## Problem

Most contracts `await` their calls, as the traders of `bench swap --realistic` do. Such a swap logged 2,550 bytes on each replica, twice as many as
one with `relay`, and its turns were the largest cost of that workload. One `await` wrote an entry in each of two search trees, a reference-counted
queue, that queue's buffer with the decoded result, and a future with three copies of the method's arguments. A trader with 16 resting offers therefore
outgrew a compact heap.

## Changes

`profile_swap 1 DIRECTORY await_trade` gives these counts for one trader's two turns. The example's source is the same in every row.

| Change, each on top of the previous | Patch bytes: call; reply | Fuel: call; reply |
|---|---|---|
| Before | 252; 124 | 7,135; 6,724 |
| A task is one counted block, the newest waiter is a static, and a result is decoded from the stack | 124; 64 | 6,191; 4,709 |
| The method's arguments are captured in place | 100; 64 | 5,923; 4,623 |
| `relay`, for comparison | 0; 8 | 3,262; 2,217 |

- **No table of tasks.** A waker and a waiter point to the task's block. An upgrade must find all tasks, so they form a list. The backward link of its head may be stale,
  so a short task changes no word of the task before it.
- **The result stays on the stack.** The reply's turn polls the waiting task with the input on offer, and its promise decodes that. Only a result that
  the task does not poll for, or that a combinator's waker awaits, is saved in the heap.
- **Arguments in place.** An `async fn` moves its arguments into local variables at its first poll, and its future has room for both. `#[kenvat::object]`
  turns such a method into a function that returns an `async move` block, with the same order of drops.

What remains is the method's own state: `await_trade` decodes its `Terms`, and keeps them and its agent's reference until it returns.

On a quiet 32-core host, with `bench swap --local-nodes 6 --scale 0.1 --rate 66500 --realistic --warmup-s 17 --duration-s 12`, built without the execution profile and LTO. Each figure is one run, of
`01446c22` and then of `2e65dee2`:

| Data on | Swaps per CPU-second | Log bytes per swap | p50, ms | p99, ms | Resident vats, MB | Mapped heaps |
|---|---|---|---|---|---|---|
| A disk | 3,487; 3,930 | 2,611; 2,035 | 30; 28 | 54; 50 | 1,526; 775 | 5,087; 1,496 |
| tmpfs | 3,198; 3,986 | 2,654; 2,083 | 15; 14 | 26; 24 | 1,512; 771 | 5,009; 1,484 |

Neither commit has a tail: the p99 is 1.7 to 1.8 times the p50 and steady from second to second, and it follows the disk. Version 0.3.0 had a p99 of 167 to 369 ms with this load, on another host.
Its cause was not established. The suspect is the one worker of issuer 0's Wasm ledger, since that version kept its workers two thirds busy on average.

## An agent with open offers

A profile of 200 machines showed copying on two workers with 6,000 open offers, and the first guess was an agent with thousands of them. With 14,000 on one agent,
no `memmove` came from its turns: such a heap is mapped. The cost lay in the range below that, up to about 95 offers, where a compact heap was copied block by block and erased again in each turn.

A compact heap is now stored as runs of blocks, and stays in its workspace. The next turn erases only what it does not overwrite, and copies nothing for the same vat.
`profile_swap MARKET_COUNT DIRECTORY trade swap-agent OPEN_OFFER_COUNT` gives these µs per swap, before and after. Each pair ran once, at the same time on one core of a loaded host.

| Markets; open offers of each agent | The agent's two turns | The traders' four turns |
|---|---|---|
| 1; 0 | 1.6; 1.7 | 2.7; 2.3 |
| 1; 90 | 2.6; 1.5 | 2.0; 1.7 |
| 1; 0, with the TypeScript agent | 10.5; 9.5 | 2.0; 1.8 |
| 100; 0 | 6.0; 6.0 | 4.0; 3.5 |
| 100; 90 | 9.6; 8.2 | 3.4; 3.0 |

## What a turn still costs

Shares of all samples on three nodes of a loaded host, after the first two changes and before the last. The profile is flat: outside this table, only `memmove` and the flush exceed 3.5%.

| Part | Saturated | Paced, `--realistic` |
|---|---|---|
| Agents, as path code | 5.1% | 4.9% |
| Traders, compiled | 2.3% | 5.5% |
| Copying compact heaps, and entering the guest | 4.1% | 3.3% |
| Prefetching. When saturated, half of it waits for path code. | 2.4% | 1.8% |
| The write barrier and other host calls' entry | 0.6% | 1.0% |
| Encoding heaps and c-lists | About 1% | 1.6% |

Free turns would thus save less than a fifth. An agent's two turns take 1.5 µs warm and 6 µs cold, so the next gain is smaller path code, or prefetching only its frequent part.

## Not built

| Option | Why not |
|---|---|
| A slab index in the call id, so that no waiter needs a search | An id is never reused, also after an upgrade or a restore. 20 bits of index would leave 2^42 calls, of which each restore must skip 2^32 or more. |
| A hash table of waiters | Its growth rewrites it in one turn, which can exceed `max_turn_written_bytes`. |
| Polling a future at a fixed address in scratch memory, and saving only what is live | A lock's intrusive list may point into a pinned future. |
