# Deletions freed no disk space in a quiet cluster

**Found by** an independent test of the core. On a nearly full disk, an account deleted 200 MiB of heaps. The tables stayed at
240 MiB for 31 MiB of live state, so quotas stayed lowered, and another account's call had no answer after 180 s or after a restart.

**Cause.** Only the volume of writes caused flushes and merges, and lowered quotas stop those writes.

- Deletions are small, and stayed in the memtable.
- A flushed deletion counted as a value of average size, which misses a few large values among many small ones.
- No merge was due until at least a quarter of the keys were deleted.
- The inputs of a merge stayed for up to 60 s as spare files.

**Fix.** A background job samples each table at equal distances in bytes, and looks the keys up in the newer tables and the memtable.
It needs no stored counters and knows no kinds of state, so it covers followers, restarts and older data. If enough is obsolete, the
replica is flushed and merged, from the oldest table that is worth it and whose output fits. A nearly full disk keeps no spare files.
Flushing every replica on a timer was rejected: it writes when nothing can be freed, and fixes only the first cause.

In the original case, with heaps and with uploads, the tables now fall to 31 MiB and the call is answered within 2 s.

**Cost.** No format changes. A sampling reads a few hundred blocks and one memtable, every 10 s, or every 500 ms on a nearly full disk.
There, a merge may write 19 bytes for each that it frees, and tables are not recycled, which can delay the log's syncs
(`background-disk-writes.md`). Neither was timed.

**Limit.** A table whose live values exceed the available space cannot shrink.
`known_issue_table_whose_live_values_exceed_the_available_space_shrinks` shows that.

**Tests.** `crates/core/storage/tests/storage/reclamation.rs` and `follower_with_a_nearly_full_disk_frees_deleted_values`.

A fix needs no new format, but was not built. A merge could write the live values of a table's last blocks to a new table, and then shorten the old file. Each such step needs two manifests and two copies of
the index, because the index lies behind the blocks that it frees, and it must wait for every reader of the old table. Quotas reserve the room for a merge, so only other programs' files cause this state.
