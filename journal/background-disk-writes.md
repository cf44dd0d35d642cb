# Keeping tables out of the log's way

## Problem

Saturated, six nodes settled 104,000 to 114,000 swaps/s with idle cores left. The load is a closed loop, so throughput is
the inverse of latency, and the trace of [commit-latency.md](commit-latency.md) put most of a commit in the followers' logs.
Their writes and syncs, by what any worker's background thread was doing when they started (14 s, 101,000 syncs):

| Background work | Mean, ms | p99, ms |
|---|---|---|
| None | 0.9 | 5.3 |
| Scrubbing | 1.3 | 5.9 |
| Writing a table, 65% of the time | 2.5 | 12.9 |
| Removing files, 30% of the time | 2.9 | 12.3 |
| Both | 5.3 | 19.7 |

The disk has one queue, and ext4 is mounted with `discard`, so a removal occupies it too. Tables took 290 to 385 MB/s beside
520 MB/s of log. All figures here come from a machine that was shared with compilers and tests.

## Options

A throwaway C program ran 24 logs, each syncing 32 KiB every 2 ms, beside 270 MB/s of 3 MiB files. One run of 0.7 s each:

| Files | Log sync p50, p90, p99, ms |
|---|---|
| None | 0.9, 1.6, 4.9 |
| Created, synced and removed | 1.8, 5.3, 10.2 |
| Overwritten and synced | 1.6, 4.2, 10.7 |
| Overwritten, with `sync_file_range` after each 192 KiB | 1.6, 2.6, 5.9 |

An earlier attempt used `fdatasync` for each piece, which also flushes the device, and gained nothing. Direct I/O would keep
tables out of the page cache, where cold vats and merges read them, and was not built.

A dump of four memtables showed what fills a table. Channel journal records were 52% of the log and 35% of the live bytes,
although nearly all their messages had been acknowledged: a record was kept for a second, and a memtable lasted three.

## Choice

- A new table overwrites an obsolete one of similar size. It reuses the number, so there is no rename to order. The file is
  spare only once the manifest that drops it is durable, and a manifest identifies its table by checksum.
- Tables are written back in pieces of 256 KiB.
- An acknowledged journal record is retired once the journal exceeds 2 KiB per channel. Retiring it at once would save
  a channel's counters for nearly every message.
- A memtable holds 16 MiB instead of 8, within the same total. The first read after a failover indexes twice as much.
  Later, the total became a budget per node ([recovery-latency.md](recovery-latency.md#a-memtable-budget-per-node)), and leaders
  began to index on every tick ([hostile-neighbors.md](hostile-neighbors.md#the-first-200-ms-traced)).

At 60,000 swaps/s a flush now writes about 0.45 MB, and tables take 10 to 25 MB/s instead of 170 to 320. A log write with
its sync averages 0.5 to 0.7 ms instead of 2.1. Saturated, the cluster settled 160,000 swaps/s at 7,150 per CPU-second. The
four changes were run on the cluster only together, and the machine's other load fell between the two measurements.

A fair comparison shows much less. On the quiet machine, without link-time optimization, in alternation with seeds 2 to 4:

| Commit | Swaps/s, saturated | Per CPU-second |
|---|---|---|
| `3d6f23b`, before | 115,000, 125,000, 127,000 | 5,570, 5,890, 5,730 |
| `b8fbcca`, with these changes, node relays, and new admission and quota code | 137,000, 156,000, 124,000 | 5,960, 6,460, 5,910 |

The gap to 7,150 is not explained. Part of it is the measurement: at 60,000 swaps/s the same settings gave 3,900 swaps per
CPU-second beside compilers and 3,200 alone, presumably because waking an idle virtual core is expensive. The other changes
between the two measurements may account for the rest, and were not bisected.

Reusing the flush's groups of deleted keys then lowered the background CPU of `examples/swap_load` from 9.7, 10.7 and 9.9 µs
per swap to 9.1, 8.7 and 9.4, in alternating runs.

## Pacing the merges

Replicas with equal load reach their eighth table at the same time, and a set-up leaves most of them with a full merge due. Merges ran at full speed, in steps of 4 MiB with a sync each.

| Option | Why not, or result |
|---|---|
| A fixed rate | Not built. It is too slow for a bulk load, or too fast for swaps. |
| A rate that pays the due merges within a fixed time | Not built. It is highest right after a set-up, when nothing is urgent. |
| A share of the disk's time | Not built. Storage has no clock finer than its tick, and cannot see other processes on the disk. |
| A multiple of what flushes write, which grows with the number of tables | Chosen. Merges must write about that much anyway. The credit accrues with each applied batch, so steps of 256 KiB follow the commits evenly. |
| Truncated segments are kept for 60 s, so that a lower rate neither removes nor later zeroes any | Built and dropped. It ended the removals, but both runs with it had longer periods of slow syncs than those without. |

On a quiet 32-core virtual machine, without link-time or profile-guided optimization, a preloaded library made a tmpfs one first-in, first-out disk of 600 MB/s. One run each of `--local-nodes 6 --scale 0.25 --rate 66500`, for the 20 s after a warm-up of 3 s:

| Merges | They write, MB in each second | p99, ms | Of the best and the worst second | Tables at the end |
|---|---|---|---|---|
| At full speed | 0 to 280 | 79 | 47; 107 | 499 |
| Paced | 60 to 140 | 60 | 52; 70 | 686 |

The second run also had the short log of the next section, on which the emulated disk spends nothing. `--scale 1` was not run. Flushes are not paced: they wrote 20 to 60 MB in every second, since the largest memtable goes first.

## The size of the log

Saturated runs lost up to half of their rate for seconds at a time, first about 9 s after their start. The guess was that all replicas merge at once. But the disk's throughput fell from 1,100 to 500 MB/s also while no merge ran and no
file was removed, and the fastest seconds had the most merges. The first fall came when the logs had reached their 10 s, 7 GB in all, and began to overwrite their oldest segments. So this virtual disk is slow to overwrite so large a
set of blocks, probably because of its host's cache. That could not be observed from inside.

Those 10 s spare a restarted peer a snapshot, but it needs only the entries since it failed, and the others notice that within a second. While no peer lags, a worker therefore keeps 2 s, or twice its memtables' limit if that is more.
A smaller log would force earlier flushes. A follower cannot see how far another has caught up, so it keeps the long log for 10 s after a peer's return.

`--local-nodes 6 --scale 0.1`, saturated for 30 to 32 s, one run each, on two such machines:

| Machine | Log | Merges | Thousand swaps in each second after the first | p99, ms | Removed, MB in each second |
|---|---|---|---|---|---|
| 1 | 10 s | At full speed | 120 to 218 | 210 | 0 to 930 |
| 1 | 10 s, and truncated files are kept | Paced | 115 to 217 | 222 | 0 to 250 |
| 2 | 10 s | Paced | 116 to 205 | 221 | 0 to 550 |
| 2 | **Short** | Paced | **185 to 203** | **152** | 0 to 40 |

The CPU time per swap is the same. The price is a snapshot if a follower is more than 2 s behind although it answers and has been sent every committed entry, and then loses what it has not synced.

## Wrong guesses

The flat profile suggested that throughput was bound by cache misses. An earlier diagnostic without merges or without removals
had shown little, probably because it removed one cause at a time and looked at the median.
