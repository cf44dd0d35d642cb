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

## Not built

| Option | Why not |
|---|---|
| A slab index in the call id, so that no waiter needs a search | An id is never reused, also after an upgrade or a restore. 20 bits of index would leave 2^42 calls, of which each restore must skip 2^32 or more. |
| A hash table of waiters | Its growth rewrites it in one turn, which can exceed `max_turn_written_bytes`. |
| Polling a future at a fixed address in scratch memory, and saving only what is live | A lock's intrusive list may point into a pinned future. |
