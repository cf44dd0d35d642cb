# How the native ledger stores purses, holds, keys and journals

**The problem.** The Wasm ledger kept everything in its heap: 140 bytes of memory for each purse on the leader, and again on each
standby, and a failover had to load all of it. The native ledger must hold 100 million purses of one currency in 16 GiB, load almost
nothing at a failover, and add few log bytes and no allocation to a swap. Byte counts below are measured by the tests in
`crates/core/ledger/tests/store`. Figures marked (E) are estimates.

## Rows

A purse or a spending facet is a row of 32 bytes, in pages of 4 KiB that are stored as patches.

| Option | Why not |
|---|---|
| One key for each purse | A prototype's flushes and merges took 3 µs more for each swap, because the tables have 128 times as many keys. |
| Pages of 64 KiB, as heaps have | A miss would read 16 times as much. |
| A table of rows for each ledger | 10,000 ledgers would each take a mostly empty page on every shard. Only converted purses and treasuries, whose ids are fixed, have such tables. |
| A short index of the ledger in each row | It needs a stored mapping, and saves no lookup: a reference has the ledger's id, with which the row must be compared. |
| The count of a purse's holds in its row | A release would patch the source's row, which costs 13 log bytes and a cache miss. Resident holds are indexed in memory instead, and the row has only a flag for archived ones. |

An offer logs 44 bytes (its row and its hold), and its payout 13 (the payee's row and the deleted slot), in a test with short ids.
Neither writes any other record. A spending facet has its purse's id where a purse has its account, so using one reads two rows and
no key.

**The cache** evicts in rotation, with a second chance for a page that was used. Storage returns only committed patches, so a changed
page stays until its batch has committed. The caches of a worker share one budget. A limit for each shard was built first, and
replaced: it let one account with 5 million purses on each of a worker's shards take 160 MB for each.

There is no standby. A purse that is not cached costs one read, while a Wasm ledger had to load its whole heap before any call.

## Ids

A row's generation has 14 bits, and must also encode the purse's partition, so one use can take up to 256 generations. Free rows are
reused in FIFO order, and only once 1,024 are free. A loop that creates and closes one purse then advances each generation once in
1,024 rounds. That matters after a restore, which skips 512 to 3,583 generations of every row, and 0.4% to 2% of the unused rows: the
lost turns reach a skipped-to generation only after half a million closings on that shard.

- One skip for all rows is safer than a random one for each. With 10,000 purses in both histories, the latter would always give about
  three equal ids, and the former does in one restore of 3,072, and only for reused rows.
- Never reusing a row from before a restore would be exact, but three restores could then retire all rows of a large shard.
- **A limit.** A shard has 2^24 rows of about 12,500 usable generations. With 256 partitions that is about 800 million purses in the
  shard's life, and 200 billion without partitions. The shard then refuses new purses. Its last 2^20 rows are only for payouts.
- A stored purse whose index is 2^24 or more would look like a local one. That takes a partition that 32,000 accounts have filled. The
  import fails with an error that names the purse.

Offer ids count up from a random base that each leader draws, so they need no record and no skip.

## Holds

A hold is a decoded value in a slot, which is encoded only when a batch is written, and stored under the slot's index as the escrow
does. Patched pages would save no bytes, because nearly every word of a hold differs from the slot's previous one, and holds of items
have no fixed size. The index is a hash table of purses. One with several holds has a B-tree, because callers choose offer keys, and because it also lists them.

## Items

One key for each range would need a scan of every table for each debit. A purse's ranges are in chunks of up to 32 instead, and its row
counts the chunks. A purse without items needs no read, and one with a single chunk needs one read of a known key.

## Quotas

`max_purses` and `max_open_offers` apply to each account, ledger and shard. Counting all ledgers together would have lowered what an
account can have today. A resident hold is counted in memory only and is charged no bytes, because that would write the account's
record with each swap. The slots bound what that leaves uncharged.

The rows of a shard are a shared capacity after all. With four ledgers, one account could take all of them within its default quotas,
and then those of the other shards. An account now leaves as many free rows as it has, and the last million are for accounts with fewer
than 256, so filling a shard takes about 4,000 accounts. That costs one more record for each purse that is created or closed.

A delegated token could use "the first half" of its account's quotas, so one token could take it all from the others. Half of what
the others leave, as for sessions, would let a few tokens leave the owner nothing. A token now gets half of the quota less two thirds of
what the rest of the account uses. Of 1,000 purses, successive tokens get 500, 166, 56, 18, 6, 2 and 1, and the owner keeps 251. No
token gets less than before.

## Keys

The hashes are those of the Wasm ledger, so stored keys convert without their text. A key is stored under both of its hashes. With only
the 60-bit record id, 30,000 new keys a second would meet one of 120 million retained ones every four days (E), and get `Conflict`.

The keys that an owner finishes in one batch share an expiry record, which also has their weights. Expiry therefore reads no key.

## Totals

An audit needs each ledger's sum at one instant. Running totals would cost every swap four lookups, and would check the arithmetic but
not the records. Each audit scans instead, and counts a record ahead of the scan just before its first change. Without an audit, a
change pays one branch. The scan reads pages from storage, so it evicts nothing and also checks what is stored.

## Journals

The rings keep the Wasm ledger's records, in which each entry names the previous one of its purse. The newest number of each purse, its
*head*, is on the journal's shard, far from most purses. Keeping a head until its purse closes would let one ledger put 25 bytes for
each purse of the whole cluster on one shard. So a sweep deletes the heads whose entries have left the ring, and a flag in the purse's row
tells a truncated statement from an empty one. With 20,000 purses and a ring of 100, fewer than 300 heads remain.
