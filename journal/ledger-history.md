# A ledger's journal

A storefront could not answer "what happened to this purse?" or "how did this offer end?". A receipt is delivered once, and
a listener hears only of deposits.

## Where the entries are

Only the last option was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| In the ledger's heap | A heap is resident, has at most 4 GiB, and is copied by every upgrade. |
| Messages to a history vat | One more turn for each entry, and an unavailable receiver would hold back payouts or queue without bound. |
| Keys by number, retained by bytes or age | Deleting the oldest entry needs a read, and a quota would have to refuse or ignore a payout's entry. |
| A ring of records in the shard's state | Retention is a count, and the space is reserved for the largest entry. |

A record is an effect of its turn, like a message: a failed turn discards it, and it commits in the batch of the heap's change.
Failover and backup therefore need nothing new. An append overwrites one key, and reads nothing.

Each record names the previous entry of its purse, and the heap has the newest number of each purse. That saves an index key
for each entry. The price is that statements run newest first, and that finding an old offer's outcome walks the statement.
A cursor is an entry's number, so the ledger checks that the entry belongs to the calling purse.

The issuer is charged 512 bytes for each slot when it enables the journal. An amount can have 4,096 items, so it is divided
into entries of 16. A swap writes 37 bytes for each entry, so the reservation is about 14 times what most journals store.

The journal is enabled on the mint, not in `create_ledger`, so existing ledgers can get one.

## Cost

`cargo test -p kenvat-modules --test contracts measure_journal -- --ignored --nocapture` runs swaps in the harness, in the
development profile, without a disk. The host was loaded, so the times are rough; the fuel and the bytes are exact.

| Per swap | Before | Without a journal | With one |
|---|---|---|---|
| Fuel | 72,077 | 72,446 | 123,400 |
| Bytes in batches | 655 | 656 | 880 |
| CPU time in four alternating runs, µs | | 53, 47, 30, 28 | 84, 64, 50, 48 |

That is far above 5% of a swap, so the journal is off by default.

On `kenvat dev` (three nodes, the development profile, a 32-core host with a load average of 45), a TypeScript client then made 60,000
swaps between two ledgers, 1,000 at a time, in three alternating rounds. The nodes' CPU time per swap was 83, 83 and 67 µs without journals,
and 117, 106 and 109 µs with them.

In the same runs the old module took 35, 35, 19 and 20 µs, which looked like a regression without a journal. But the harness
has no compiler, and shares each module's path code among all runs, including those with a journal. `profile_swap`, with
the compiled code that a node runs, gave a best time of 7.07 µs for the old module and 7.25 µs for the new one in 13 runs each,
with the same two clusters of times (7 to 8 and 10 to 12 µs) in both.

## Reading

`kenvat statement` printed a million entries in 25 s on an otherwise idle shard. Beside one other account that made five calls
per second, it failed with `Overloaded` after 12,033 rows. A page of 128 point reads took an estimated 3.3 million fuel, whose penalty is
quadratic, and the stop then refused that account's payments too.

| Change | Fuel for each entry of a busy purse |
|---|---|
| One read for each entry | About 26,000, estimated from the read's 20,000 |
| One range scan for up to 32 records, if the purse's last gap was smaller than that | 7,610 |
| The page is encoded on the stack, not collected in the heap | 6,790 |

The statement beside another account now completes. Alone it is no faster, since it still takes 7,813 commits in sequence: 37 s at a load
average of 46, against the earlier 25 s at 16. The command's own CPU time fell from 7 s to 2 s. A statement of 1,000 entries takes 0.15 s. Requesting pages in
parallel would help only on a shard without neighbors, and elsewhere would again stop the reader's own payments.

I expected the second change to halve the fuel. Most of the rest is decoding and encoding, for which fuel is an upper bound. It stayed,
because a read now replicates no memory, and works when the reader's `max_shard_ledger_bytes` is used up.

Pages of 256 entries would halve the round trips, but double each entry's penalty, and one sequential reader would again
exceed its rate. A page of a rarely used purse ends after 32 reads for the same reason.

Packing 16 entries into a record would also make appends cheaper, but replicates each entry twice, in the heap and in its record.
It was not built.

## The payee's offer key

A ledger of 0.1.0 refuses an argument that it does not know, and a refused payout blocks its escrow. So the ledger asks for the
key, by opening its holds with `add_journaled` in place of `add`. The payer's hold and the payee's purse are always in one ledger.
Swaps of ledgers without a journal have the same messages as before.

## Age

Hiding old entries from readers would have needed no timer, but an age limit is usually set for privacy. One timer deletes up to
256 records, which it finds by binary search, and then waits for the oldest that remains.

## Not built

Resizing, because an entry's key is its number modulo the size.
