# Early debits deadlocked, or blocked a purse for another shard's outage

**Found by** independent tests of the ledger (cases `early_debits_deadlock` and `early_debit_blocks_available_purse`).

**Symptom.** Two pipelines of a read, a keyed repeat and a transfer blocked their purses for good, and with them the ledger's freeze. An early debit behind a call to an unavailable shard
made its available purse unreadable.

**Cause.** An early debit was released only when its direct predecessor reported a wait. A predecessor that ended out of turn, or whose shard was silent, reported none.

**Fix.** An early debit checks its predecessors again whenever one leaves. It is also released after 1 s, whatever the cause, so no cycle can last.

**Tests.** `early_debits_behind_calls_that_end_out_of_turn_do_not_deadlock`, which lets no time pass, and `early_debit_behind_an_unavailable_shard_is_released`.
