# Results from before a reset counted for the next audit

**Found by** reading the code.

**Symptom.** An audit that started around `reset_partitions` could report a wrong total, or never end.

**Cause.** A result names no run, and a new run could start while the reset was still passing through the partitions.

**Fix.** No step starts until the reset has ended and each partition has answered a call, which follows its earlier results.

**Test.** `results_of_an_abandoned_audit_do_not_count_for_the_next`.
