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

That is far above 5% of a swap, so the journal is off by default. It was not measured on a cluster, and not optimized.

In the same runs the old module took 35, 35, 19 and 20 µs, which looked like a regression without a journal. But the harness
has no compiler, and shares each module's path code among all runs, including those with a journal. `profile_swap`, with
the compiled code that a node runs, gave a best time of 7.07 µs for the old module and 7.25 µs for the new one in 13 runs each,
with the same two clusters of times (7 to 8 and 10 to 12 µs) in both.

## Not built

- A payout does not name the offer that it pays, because the escrow's message has only the key of the hold that it releases.
- Retention by age, and resizing.
