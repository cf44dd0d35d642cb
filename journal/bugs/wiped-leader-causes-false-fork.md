# A leader's lost disk counted as a fork

**Found by:** the simulator.

**Symptom:** A follower resumed after a pause, while its former leader had restarted with an empty disk. Both stopped for 2 s, and raised the alarm of two histories. No turn was lost.

**Cause:** The follower held an append of the earlier process, and asked its sender to compare the logs. The new process answered from its empty log, and a leader that lacks a committed entry is a fork.

**Fix:** A rejoining replica answers no such comparison.

**Test:** `wiped_leader_does_not_answer_the_comparison_of_its_earlier_append`.
