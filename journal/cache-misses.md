# Cache misses of a turn

## Problem and roofline

A saturated swap took about 130 µs of CPU, and no function had more than 6% of the samples. Attributed to source lines, nearly
every hot instruction was the first load from some record. A pointer chase on the same virtual machine shows why:

| Working set | 4 KiB pages | Huge pages |
|---|---|---|
| 512 KiB | 8 ns | 6 ns |
| 4 MiB | 176 ns | 164 ns |
| 256 MiB | 458 ns | 270 ns |

Whatever is not in the core's own 1 MiB costs as much as 1,000 instructions. By an estimate from the sizes of heaps, path code and
buffers, a swap passes 85 KB through that cache, so a record survives about 120 turns there. Every table with an entry for each vat,
account or flow is therefore cold, and the time of a swap equals about 400 misses in sequence. Its 1,300 lines would take 15 µs if
24 misses always overlapped.

| Part, in a plain build of `dad74bb` | Share of all samples | µs per swap |
|---|---|---|
| Guest code | 13% | 17 |
| Sandbox: copying small heaps, the write barrier, entry | 7% | 10 |
| Syscalls | 4% | 5 |
| Scheduler, prefetching, dispatch, quotas, c-lists | 16% | 21 |
| Sending: flow control and the channels' journal | 4% | 5 |
| Receiving packets, and the escrow | 11% | 14 |
| Client requests and sessions | 3% | 4 |
| Encoding batches, and releasing their output | 5% | 7 |
| Raft, on all replicas | 4% | 5 |
| The rest of the workers: TLS, sockets, wake-ups | 20% | 26 |
| Log threads | 7% | 9 |
| Flushes and merges | 5% | 7 |

That is three nodes with two workers on 8 cores, at `--scale 0.04`. Within those parts, flow control's windows had 1.9% and the
[load ranking](load-ranking.md) 0.7%.

## Method

Equal runs on the shared host differ by 10% or more, and it has no performance counters. A temporary switch therefore changed
the variant on all workers every 100 ms, in random order, and each worker logged its CPU time and its delivered messages. With 90
periods for each variant, the standard error is 0.5% to 0.8%. The figures are shares of the workers' time.

| Change | Gain by itself | Kept |
|---|---|---|
| Loading the entries, accounts, messages and module headers of the next 16 vats, one pointer per loop | 3.2% | Yes |
| Also starting the address translation of their heaps | 1.3%; 0% in another run | Yes |
| Methods up to 23 bytes and payloads up to 70 inside the message | 2.7% (†) | Yes |
| A cache of each thread's last freed small blocks | 1.0% (†) | Yes |
| Prefetching a vat's second message, and its heap only once | 0.5% (†) | Yes |
| Adding delivered vats to their groups 16 at a time | 0.4% (†) | Yes |
| **All of these** | **10.5%** | |
| Ranking a slice's turns together, after it | None (†) | No |
| No load ranking at all | 0.4% (†) | No |
| Prefetching small heaps with the non-temporal hint | None | No |
| Prefetching a whole c-list | 0.5%, within the error | No |
| Writing a ledger's changes right after its turns | -0.6% | No |
| No prefetching of path code | -1.8% | No |
| Path code instead of Cranelift's for ledgers and traders | -45%: they fell back to the interpreter | No |

In the run marked †, ledgers and traders were interpreted [by accident](engine-tiers.md#native-frames), which made the total 1.4 times
as large. The variant without inline payloads allocated each one, so that row overstates the gain over the earlier reused chunk.

## Why these work

A loop whose iterations are independent overlaps their misses without any prefetch instruction, which a hash table does not offer.
The scheduler knows the next groups, so it moves 16 of them out of its heap in advance. It compares the heads of both queues, which
keeps the order of the turns exactly.

An atomic operation waits for all earlier stores, including those that miss. A message had up to six for its two `Bytes`.

`mimalloc` hands out the free blocks of a page in turn, and only then those that were freed meanwhile. A block that is allocated and
freed at once is thus a new, cold one each time.

## Wrong guesses

**That the load ranking and flow control were expensive.** Together they take under 3%.

**That ledgers could run as path code,** as [path-code.md](path-code.md#what-remains) suggests. Their turns left it for the
interpreter, for a reason that was not examined.

## Result

`kenvat bench swap --local-nodes 6 --scale 0.1 --warmup-s 15 --duration-s 8` on a quiet 32-core host, with seeds 2, 3 and 4, alternating:

| | Swaps per CPU-second |
|---|---|
| `8eb3f89` | 5,482 (disturbed by the host); 6,567; 6,326 |
| `1bdab67`: these changes, a [committed profile](profile-guided-build.md#a-committed-profile) and [cheaper postponement](native-escrow.md#one-busy-agent) | 7,930; 7,803; 7,940 |

Neither commit saturated its workers. Both rejected 22,000 to 54,000 swaps and left the workers idle half of the time, probably because
of a rule of flow control that `55541e6` removed.

After that removal, `230574f` alternated with 0.1.0 on 8 cores of a loaded host, with three nodes of two workers at `--scale 0.025`.
It settled 12,752, 12,986 and 13,236 swaps per CPU-second, against 7,896, 6,838 and 6,799. Its p99 was 110 to 172 ms, against 141 to 373,
and neither rejected a swap.

## Open

- Copying a small heap into its workspace, finding its changed blocks and erasing it take 2.9%. Separate arrays of indexes and blocks
  would copy in runs, and search fewer lines.
- The pages of a small ledger miss the TLB, because each has its own mapping. The table above prices that at 190 ns per page.
- Flushes take 4%, on all three replicas, for about 20 operations per swap.
