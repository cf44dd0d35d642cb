# A second restore made a journal's reader skip entries

**Found by** analogy with the [feed of settlements](../settlement-feed.md).

**Symptom.** A reader followed the restore of an earlier backup, and then a later backup was restored. Its cursor continued after the new jump, so it
never got the entries that only the later backup has.

**Cause.** A cursor is one number, which does not say where its history has left the original one.

| Option | Judgment |
|---|---|
| The skipped ranges in the cursor, as in the feed | It must stay a number below 2^53, of which the time takes 51 bits. |
| Refuse the cursor, or report a `missed_count` | The ledger cannot tell this case from a [second restore of one backup](second-restore-refuses-cursor.md), which skips nothing. |
| The page names the entry that precedes the cursor | Chosen. No number is reused, so a reader that has that entry has all before it. |

**Limit.** A program that ignores `previous_number` behaves as in 0.3.0.

**Test.** `reader_that_has_followed_one_restore_skips_no_entry_of_a_later_backup`.
