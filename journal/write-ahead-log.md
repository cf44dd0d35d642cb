# The write-ahead log's layout

## Problem

One log serves all of a worker's replicas at up to 60 MB/s. Segments are recycled, so the bytes after the tail are old
entries. Recovery must tell a torn tail from corruption exactly: calling a torn tail corrupt would discard all three
replicas after a site-wide power loss.

## Options

**Checksummed records, and a search for a later valid record after a bad one.** Rejected on paper. Contracts choose the
contents of entries, so one could store a forged header with a future segment number. After recycling, it would appear
behind the tail as a later frame. A secret salt would prevent that, but storage has no randomness.

**A header in every 4 KiB block.** Chosen. It costs 0.7% of the bytes, and on average half a block of padding per commit.
In a loaded three-node swap run, 1.78 GB of records took 1.93 GB of blocks.

The blocks of a frame are chained by checksum. A restart can then continue in the same segment without erasing a torn
frame, which also lets a node start on a full disk.

**A separate manifest file** would add a write, a rename and two syncs to each flush, and a second order of durability.
Manifests are log records instead. The price is that corruption in the middle of the log discards all of a worker's
replicas. Keeping the prefix was considered, but its manifests mostly name tables that are already removed.

## How to write

CPU of the writing thread per 32 KiB write and sync over pre-written ext4 space, in µs. Three alternating runs of 1,000
writes from a Python loop, on a shared, overloaded virtual machine whose disk has no FUA:

| Method | Runs |
|---|---|
| Buffered, `fdatasync` | 121, 109, 92 |
| `O_DIRECT`, `fdatasync` | 87, 55, 105 |
| `O_DIRECT` and `O_DSYNC` | 105, 55, 66 |

Direct I/O is somewhat cheaper, and keeps the log out of the page cache. `O_DSYNC` is within the noise, so the explicit sync
stays: it separates a write that found the disk full, which is retried, from a failed sync, which is not.

The wrong guess was that the log's cost follows its bytes. In the three-node run (21 workers, same machine), the log
threads took about 13 µs per settled swap and replica, 84% of it in Linux, mostly in context switches and notifications of
the virtual disk. A commit held about 15 swaps. Only larger commits reduce that, and their size is set by the server's
pacing.
