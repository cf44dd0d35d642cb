# Postponed calls stayed in memory beyond the budget

**Found by** reading `refill_queues`, and reproduced in a test.

**Symptom.** A ledger whose only sender was postponed held 2,460,000 bytes of its calls in memory, with a budget of 64 KiB. Only the stop of a full inbox bounded that.

**Cause.** With no runnable sender, each read moved the inbox's whole tail into the queues in search of one. A tail that is read before its commit never spills.

**Fix.** A read leaves the tail alone while the inbox's memory is full and its queues hold messages. The commit then spills the tail and schedules the vat, as it
does for any tail that no read has reached.

**Cost.** In that state, another sender's message in the tail waits for one commit.

**Tests.** `postponed_calls_stay_within_the_memory_budget` failed before. `full_inbox_with_postponed_senders_runs_all_other_calls_in_order` guards against a stall.
