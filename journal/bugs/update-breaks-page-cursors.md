# Page cursors of a Wasm ledger skipped and repeated entries after the conversion

**Found by** an independent test of the update (case `update_breaks_page_cursors`).

**How it showed.** A client that was between two pages missed 344 of 600 entries, or got 256 twice, without an error.

**Cause.** The ledger service read the old cursors with its own meaning.

**Fix.**

| Method | Old cursor | Now |
|---|---|---|
| `list_purses` | An index, without a shard | It continues on the partition's shard. |
| `list_holds` | A hash of the offer's key | A key can be any 64-bit number, so no flag can tell the two cursors apart. Converted offers instead keep the hash as their position in the list, in a row that the first listing after their end deletes. |
| `recover_purses` | A purse id, in the order of a linked list | It is refused with `InvalidArgument`, as the Wasm ledger did for the cursor of a closed purse. Keeping that order would take a row for each of 20 million purses. |

Ledgers that 0.4.0 has converted keep its cursors, which clients may hold.

**Tests.** `list_of_holds_continues_after_the_conversion`, `auditors_list_of_purses_continues_after_the_conversion` and
`recovery_of_purses_starts_again_after_the_conversion`.
