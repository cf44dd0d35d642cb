# A caller discarded each losing draw by making its turn fail

**Found by** an independent test of contracts (case `failed_turn_discards_draw`).

**Symptom.** A contract's losing branch failed for a long argument. 200 such calls gave about 100 wins and no loss.

**Cause.** Turns drew from the worker's generator, whose position a failure did not restore.

**Fix.** A failed turn stores its seed for the next draw of the same account in that vat. [random-draws](../random-draws.md) has the options and what remains.

**Test.** `failed_turn_keeps_its_draw_for_the_next_one_of_the_same_account` failed before.

**Cost.** A turn that draws reads one row. A vat stores 32 bytes for each account whose last draw has failed, which no quota counts.
