# `top` omits a turn that is still running (open)

**Found by** an independent test of the monitoring. 0.2.0 has it too.

**Symptom.** A contract that ran turns of many seconds back to back was absent from 15 of 18 samples. The other three overstated its rate more than tenfold.

**Cause.** A turn's fuel is known, and recorded, only when it ends.

**Not tried.** The shard could rank a running job by its elapsed time, and count only the part of its fuel that falls into the last window. A job that waits for a core
would have to be told from one that runs.

**Test.** `known_issue_recent_load_lists_a_vat_whose_turn_is_still_running` is expected to fail.
