# One waiting read stopped all debits of its purse

**Found by** an independent test of the ledger (case `waiting_read_blocks_covered_debits`).

**Symptom.** A purse had a transfer on its way to an unavailable shard. After anybody had read it, no debit of it was answered until the outage ended.

**Cause.** Debits queue behind a waiting read, so that new reservations cannot starve it. That had no limit.

**Fix.** Once the purse's oldest reservation has delayed a debit for 0.5 s, covered debits pass the waiting steps, which cannot advance anyway. When that reservation ends they queue again. They never pass a `set_purse_frozen`.

**Test.** `read_that_waits_for_an_unavailable_shard_stops_no_covered_debit_but_a_freeze_does`.
