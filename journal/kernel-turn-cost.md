# The kernel's cost per turn

## Problem and roofline

At `014d72c` a swap took 147 µs of CPU, of which about 70 were the kernel's: dispatch, host calls, channels, the store and the
allocator. The target for the whole swap is 100 µs.

With the native escrow a swap has 10 turns or deliveries, and writes 1.4 KB to each of three replicas.

| Part | Floor per swap |
|---|---|
| Kernel instructions: about 1,500 per input, at 2 per cycle and 3 GHz | 2.5 µs |
| Cache misses: 5 turns find their vat cold, and each follows table, entry, c-list and heap, at 100 ns | 2 µs |
| Reading those heaps, about 3 KB each at 10 GB/s | 1.5 µs |
| Applying and flushing 1.4 KB on three replicas, at 1 GB/s | 4 µs |

These are estimates, and add up to 10 µs. The kernel's functions, the allocator and the store still have about 35% of the
samples, which is three to four times that. The hottest functions are those that first touch a vat, a session's slot or an account.

## Method

`perf record` of three nodes with two workers, at `bench swap --scale 0.03`, saturated. The host's load average was 50 to 130 on
32 cores, and equal runs differed by 10% in swaps per CPU-second. So each change is judged by its functions' share of the samples,
from one profile before and one after. Other changes landed between those profiles, so a share is evidence, not an exact gain.

| Change | Functions | Before | After |
|---|---|---|---|
| Varints in one 64-bit word, and `postcard` without a `memcpy` per byte | Codecs | 2.7% | 1.6% to 2.1% |
| Small messages in a reused chunk | Allocator and `Bytes` | 4.7% | 4.8% |
| Writing an idle contract right after its turns | Checkpoints | 3.0% | 1.5% |
| Prefetching the next vat, and a packet's receivers | Dispatch and `run_turn` | 16.9% | 17.7% |
| A batch writes only the accounts whose allocations changed; counters wait 10 s | Accounts | 1.6% | 1.3% |
| No read of each active account every 10 ms, with `--realistic` | That scan | 1.7% | 0.3% |

The whole shrank between the profiles, by 10% or more each time, so an equal share is a small gain. Three builds that ran at the
same time, three times, on three nodes of one worker at scale 0.015, gave these swaps per CPU-second. They include the native
escrow, and the last also the new engine tier and flow control.

| Build | Seeds 1, 2 and 3 |
|---|---|
| `014d72c` | 4,482; 5,398; 5,513 |
| With the codecs, the chunk and the accounts | 5,673; 6,058; 6,550 |
| With all changes above | 6,092; 7,739; 8,447 |

## Wrong guesses

**The allocator's purge delay.** Keeping free memory for 10 s instead of 1 s first seemed to gain 11% and 15%. With the order
of the simultaneous runs swapped, it gained 3% and 2%, for 4% more resident memory. It is kept for that.

**Prefetching as free.** A burst of prefetches for a whole heap stalls on the processor's fill buffers and on the TLB, so much
of the time moved from `run_turn` to the scheduler instead of vanishing. Spreading the prefetches over the previous turn was not tried.

**Allocation as the cost of messages.** The chunk removed two allocations per message, but its reference counts are atomic, and
cost most of what the allocator had. Only encoding a message straight into the channel's journal would avoid both.

## Open

- With one account per trader, the first read of an account on a shard misses the cache: 2% of the samples in `load_account`, and
  3% in the quotas, the stops and the sessions. `--realistic` also logs twice as many bytes per swap.
- A session's slots are in one hash table per shard, and each call misses there: 1%.
