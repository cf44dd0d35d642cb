# Usage reports and deletions made workers run without pause

**Found by** an independent run on 200 machines, in which a usage report doubled the p99, and in a trace of the second after an attack, in which up to 92% of the slices left work.

**Cause.** A report makes every shard fold its usage journal. The folds were charged to nobody, and each step counted as leftover work, for which a worker starts its next slice at once. So did the removal of
deleted vats, which took one slice and one batch for each table of each vat.

**Fix.** Both are charged to the system account, which has a reservation of a sixteenth of the thread. Beside other accounts' calls, their next step waits for the next round. A removal step covers several small vats.
A fold is unpaced again once the journal has twice its usual limit. The report was not repeated on 200 machines.

**Tests.** `usage_report_folds_its_rows_at_the_pace_of_the_pool_beside_a_busy_account`, `removal_of_many_vats_takes_few_slices_and_waits_for_the_rounds_beside_a_busy_account` and `system_work_keeps_its_rate_beside_floods`
