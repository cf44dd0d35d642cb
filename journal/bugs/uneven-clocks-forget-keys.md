# A minority of wrong clocks made a keyed transfer pay twice

**Found by** an independent test of faults (case `uneven_clocks_forget_keys`).

**Symptom.** Three of eight clocks were an hour ahead. After a change of leader, a key with a retention of 60 s was forgotten within 3 s.

**Cause.** Each worker took the median of only the nodes with which it shared a shard, so some workers followed the wrong clocks for good. A new leader
credited the steady time with the difference between its time and its predecessor's, because its own clock had had no step.

**Fix.** Without a grid a worker asks all nodes, and on one also those of its column, which crosses all zones. Independently, a peer whose time is over 1 s behind
ends the period for which a worker trusts its clock between two leaders. So workers that still disagree shorten no retention.

**Cost.** One request and one response per second for each further node, over links that are open anyway.

**Tests.** `no_minority_of_wrong_clocks_misleads_a_worker`, `time_before_the_response_of_a_lagging_peer_counts_for_no_steady_time`.
