# Finished long turns held uncounted memory

**Found** by an independent test of the kernel.

**Symptom.** 28 calls that each filled 96 MiB took a node with `vat_memory_mib = 256` past 3,200 MiB.

**Cause.** A job counted only its vat's size before the turn, and only until it ended. The grown heap and the copy for its checkpoint
then stayed in memory while they were written at the account's rate, and the next job started.

**Fix.** A job in the ordinary lane may grow its heap by 8 MiB and write 8 MiB. A turn that needs more runs again as an extended turn,
which first reserves its growth, its undo log and its checkpoint, and releases them when it is applied or discarded. An account has
one reservation per worker, and all but the largest together stay within the memory budget. Each rerun gets four times the size
that was asked for, so a turn that does not grow reserves little.

**Test.** `large_turns_that_await_their_checkpoints_hold_bounded_memory`.

**Cost.** One account's large turns on a worker are saved one after another. A turn that grows by more than 8 MiB is run up to four
more times, each until it reaches its limit.
