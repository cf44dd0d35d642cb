# A large `drop` stalls its shard

Found by an independent test of limits (case `large_drops_stall_shard`). A command of 65,536 slots took 0.3 s or more, and was charged 16 ms.

**Cause.** It read and deleted all slots in one step.

**Fix.** It runs in steps of 1,024 slots, and its rest is its account's next request. Only the last step admits the command, so a failover makes the client repeat it, which is harmless. The steps are charged by their measured time.

**Test.** `large_drop_runs_in_steps_and_precedes_the_next_command`.
