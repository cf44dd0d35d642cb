# Four floods together tripled the latency at a ledger

**Found by** restoring the p99 limit that the model's test of four combined floods had lost.

**How it showed.** The honest p99 at the flooded ledger rose from 55 ms to 238, 155 and 170 ms in the attack's three seconds.

**Cause.** One heavy account got a quarter of a worker's grant budget, and so did each of four. Together they kept the whole budget in flight,
ahead of every honest call.

**Fix.** The heavy accounts divide one quarter, and each keeps at least a sixteenth. The p99 is then 131, 67 and 80 ms.

**Test.** `floods_that_only_together_saturate_the_ledger_slow_only_their_accounts`

**Cost.** Two to fifteen busy honest accounts at one congested worker get smaller windows. On three local nodes of an oversubscribed host, four
runs without an attack had a p99 of 379 to 1,155 ms, against 229 to 897 ms before. None of them rejected a swap, and one of the four earlier ones did.
That is within the host's noise. Real fleets were not measured.
