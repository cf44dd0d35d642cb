# A hot shard stayed on a starved machine

**Found by** the measurement of 0.4.0 on 200 machines, and repeated on 100.

**How it showed.** The busiest trader's or agent's shard refused calls, or took 2 s per swap, for as long as its leader's hypervisor stole CPU time. In a zone's outage, saturated workers kept six shards.

**Cause.** A worker's delay was ignored while it was twice as busy as the median, which a starved one is. Busy time also saturates, so an overloaded worker had the cheapest turns, and no follower seemed better.

**Fix.** A delay counts if the same turns were faster before, loads on a grid include their congestion, and an urgent relief is quicker and may take five moves. [slow-nodes.md](../slow-nodes.md#congestion-and-machines-that-become-starved) has the measurements.

**Tests.** `hot_shard_leaves_a_machine_that_becomes_starved`, `hot_shard_with_three_starved_replicas_gets_a_new_leader_at_once`, `chain_of_moves_relieves_a_saturated_worker_in_an_outage` and
`congestion_factor_keeps_a_saturated_thread_from_looking_fast`.

**Cost.** About twice as many leaderships move on machines whose stolen time varies. On 200 machines, that included [needless moves of hot shards](../where-the-time-goes.md#before-050), which
`hot_shard_stays_on_a_punctual_machine_that_has_time_to_spare` now excludes.
