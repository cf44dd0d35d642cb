# A second restore of one backup refused a journal's cursor

**Found by** two independent tests, of the ledger and of the operator's tools.

**Symptom.** A reader followed a restored ledger, and the same backup was restored again. Half of the time, `read_journal` answered that
the cursor exceeded the next entry number.

**Cause.** The numbers [jumped](restored-ledgers-reuse-ids.md) by a random amount, so the second jump could be the smaller one.

**Fix.** They jump to the time in microseconds, which is all that orders two restores. If that is below the last number, because the clocks
have been set back, the jump is random as before. The numbers stay below 2^53.

**Limit.** If the shard's time was ahead at the backup or at the first restore, the second can still refuse the cursor or, rarely, reuse its number.

**Test.** `journal_cursor_continues_after_each_return_to_one_state`.

**Closed** [later](numbers-recur-after-restores.md): such a cursor continues at the last jump.
