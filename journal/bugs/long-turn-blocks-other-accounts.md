# An endless turn blocked the long turns of all other accounts

**Found** by an independent test of the kernel.

**Symptom.** While one contract looped in a heap of 250 MiB, another account's turn of 40,000,000 fuel had no answer for 60 s.

**Cause.** All turns above 10,000,000 fuel shared one thread per worker, and a turn cannot be preempted. On busy workers they also
waited for one lock per spare core.

**Fix.** Each account's extended turn gets a low-priority thread of its own, so the operating system shares the time. On a spare core
an account's turns still follow each other, but wait at most a second for another account's.

**Tests.** `long_turns_of_other_accounts_pass_an_endless_one`, `extended_turn_does_not_wait_for_the_end_of_one_of_another_account`.

**Cost.** A worker starts up to 32 more threads, and each extended turn instantiates its module again. A turn still waits when 32
accounts hold [reservations](long-turn-memory.md), or when its own does not fit beside theirs.
