# Every scan passes the same deleted keys again

Found by an independent test of limits (cases `closed_purses_stall_listings`, `journal_heads_slow_transfers`). After 400,000 purses were closed, a listing of one took 35 ms. Plain transfers
fell to a tenth of their rate once a journal had deleted the heads of 600,000 purses.

**Cause.** A deleted key stays until a full merge, which needed 16 MiB of newer tables. [Earlier fixes](../scans-over-deleted-keys.md) gave single scans a cursor, but a listing has none between two calls.

**Fix.** The store does it for all scans: a leader's view remembers long runs of deleted keys, and splits a run when a key is written into it (`empty_ranges.rs`). Every merge drops the deletions of
keys that no older table has, and 65,536 deletions justify a full merge of a small replica. Listings, expiries and a shard's opening also stop after 131,072 deleted keys (`scan_part`), so a page can be short or empty.

**Tests.** `crates/core/storage/tests/storage/deleted_keys.rs`.

**Cost.** While a view has such ranges, it decodes each batch once more. It forgets them after 64 MiB without a use.
