# Numbers of settlements and journal entries recurred after restores

**Found by** independent tests of the restores (cases `quick_restores_reuse_settlement_ids` and `journal_enabled_after_restore`), and by reading.

| Symptom | Cause | Fix |
|---|---|---|
| Two restores of a just restored cluster's backup gave two swaps one id. | The feed skipped at least 2^24 numbers, which for 17 s exceeded the time, and was equal in both. | The feed and the journals share one rule: the time if it exceeds the next number, and otherwise a random skip. |
| A journal that was enabled again after a restore started at 1, and a cursor skipped entries. | A new journal took the current id epoch, so no jump was due. | It starts with epoch 0. |
| After a second restore, a journal refused the first one's cursor, and the feed skipped its new settlements. | Wrong clocks had given the first restore the higher numbers. | A cursor beyond the end continues at the last jump, with `previous_number` or an undone gap. |

**Cost.** In a restored cluster, the numbers of a new journal start at the time in microseconds.

**Limits.**
- A reader that ignores `previous_number` [skips entries](second-restore-skips-journal-entries.md) if a later backup is restored after an earlier one. Its cursor is one number, which cannot say where
  the histories part: `known_issue_reader_that_only_follows_next_skips_no_entry_of_a_later_backup`.
- Two restores of one backup give reused rows the same purse ids if they draw the same one of 3,072 skips. They cannot know of each other, and a row has 12,500 generations, too few for the time. The
  [alternatives](../ledger-storage.md) collide more often or exhaust the rows: `known_issue_two_restores_with_one_skip_share_no_purse_id`.

**Tests.** `two_restores_of_one_state_share_no_number`, `journal_that_is_enabled_after_a_restore_reuses_no_number`,
`cursor_of_a_restore_with_higher_numbers_continues_with_the_first_entry_of_the_next_restore`, `position_of_a_restore_with_higher_numbers_skips_no_settlement_of_the_next_restore`.
