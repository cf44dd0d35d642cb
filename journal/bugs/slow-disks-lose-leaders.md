# Slow disks on all replicas left a shard without a leader

**Found by** an independent test of replication (case `slow_disks_lose_leaders`).

**How it showed.** With syncs of 1.3 s on every node, terms kept beginning, and calls waited 40 to 88 s. Syncs of 0.9 s caused no election.

**Cause.** Four rules each assumed that a sync takes milliseconds.

| Cause | Fix |
|---|---|
| A write also waits for the sync before it, so its age passed 2 s intermittently, and the leader resigned. | A write must also be four times as old as the last one has taken. |
| It resigned in favor of an equally slow follower, also if every quorum needed its own disk anyway. | The successor must be healthy or four times as fast, and the others must be a quorum. |
| A slow disk counted as healthy after 1 s without a write, and got its leaderships back. | It is slow until a write has been fast. It writes an empty frame each second to find out. |
| The hand-over had 300 ms, and an election 500 ms, which doubled only with every third term. | Both [add the measured delays](distant-node-repeats-elections.md). The election's time doubles with each term while a voter's disk is slow. |

The second rule alone was the first attempt. A leader that an operator had excluded then handed over to a slow follower, which resigned in its favor, without end.

**Tests.** `leader_stays_while_all_syncs_take_1300_ms`, `elections_end_with_any_mix_of_slow_disks`, `failover_on_slow_disks_takes_a_few_syncs` and
`leader_whose_disk_hangs_hands_over_to_a_slow_follower` failed before. `elections_and_moves_end_after_random_faults_although_workers_stay_slow_or_distant` mixes these delays with all other faults.

**Cost.** The delays are counted in ticks, so they are zero in a healthy cluster, whose timeouts are unchanged. A commit reads no clock for them.
