mod growth;
mod leadership;
mod repair;
mod slow_nodes;
mod uneven_machines;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_control::{
    ControlOptions, Controller, DiskReport, LeaderReport, ShardLoad, WorkerReport, create_founding_map,
};
use kenvat_protocol::cluster::{AdminToken, ClusterMap, ClusterSettings, NodeDescriptor, NodeState, Placement};
use kenvat_protocol::leadership::LeaderExclusion;
use kenvat_protocol::operator::ControlRequest;
use kenvat_protocol::{NodeId, ShardId, Timestamp, TokenHash, VatId, WorkerId};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SHARD_BYTES: u64 = 1 << 30;

/// A controller with workers that carry out every placement within one second.
struct TestCluster {
    controller: Controller,
    map: ClusterMap,
    now: Timestamp,
    /// How far the cluster time is ahead of `now`.
    clock_lead_us: u64,
    silent_nodes: BTreeSet<NodeId>,
    hung_workers: BTreeSet<WorkerId>,
    stalled_nodes: BTreeSet<NodeId>,
    /// Their replicas have not rejoined yet.
    starting_nodes: BTreeSet<NodeId>,
    loads: BTreeMap<ShardId, u64>,
    backlog_counts: BTreeMap<ShardId, u64>,
    /// How many times longer than usual the turns of a shard, and those on a node, take.
    shard_costs: BTreeMap<ShardId, f64>,
    node_costs: BTreeMap<NodeId, f64>,
    /// The shards of one partitioned ledger.
    partition_shards: BTreeSet<ShardId>,
    /// The room of some nodes, in replicas of [`SHARD_BYTES`]. A further one refuses its snapshot.
    capacities: BTreeMap<NodeId, usize>,
    /// What nodes report as the reason to lead nothing.
    exclusions: BTreeMap<NodeId, LeaderExclusion>,
    /// The queueing delays of some nodes. The others report `default_delay_us`.
    delays_us: BTreeMap<NodeId, u32>,
    default_delay_us: Option<u32>,
    /// The kernel threads of each worker of some nodes. The others have one.
    thread_counts: BTreeMap<NodeId, u8>,
    lost_nodes: Vec<NodeId>,
    /// The seconds by which a replica's move takes longer, and how many of them have passed for each shard.
    copy_duration_s: u32,
    copy_ages_s: BTreeMap<ShardId, u32>,
    /// How many maps have changed the placement of each shard.
    move_counts: BTreeMap<usize, u64>,
    longest_tick: Duration,
}

fn describe_node(node_index: u32, machine_index: u32, worker_count: u8) -> NodeDescriptor {
    NodeDescriptor {
        address: format!("host:{node_index}"),
        machine: format!("machine-{machine_index}"),
        zone: String::new(),
        worker_count,
    }
}

impl TestCluster {
    fn new(node_count: u32, nodes_per_machine: u32, worker_count: u8) -> Self {
        let mut cluster = Self::join_nodes(node_count, nodes_per_machine, worker_count);
        cluster.send_request(ControlRequest::Form).unwrap();
        cluster
    }

    fn join_nodes(node_count: u32, nodes_per_machine: u32, worker_count: u8) -> Self {
        Self::join_described_nodes(node_count, |index| describe_node(index, index / nodes_per_machine, worker_count))
    }

    fn join_described_nodes(node_count: u32, create_descriptor: impl Fn(u32) -> NodeDescriptor) -> Self {
        Self::join_with_shards(node_count, 4, create_descriptor)
    }

    fn join_with_shards(
        node_count: u32,
        shards_per_worker: u32,
        create_descriptor: impl Fn(u32) -> NodeDescriptor,
    ) -> Self {
        let settings = ClusterSettings { initial_node_count: node_count, shards_per_worker, restore: None };
        let map = create_founding_map(create_descriptor(0), TokenHash::default());
        let now = Timestamp::ZERO;
        let controller = Controller::new(map.clone(), settings, ControlOptions::default(), now);
        let (silent_nodes, starting_nodes, loads, backlog_counts, shard_costs, node_costs, partition_shards) =
            Default::default();
        let mut cluster = Self {
            controller,
            map,
            now,
            clock_lead_us: 0,
            silent_nodes,
            hung_workers: BTreeSet::new(),
            stalled_nodes: BTreeSet::new(),
            starting_nodes,
            loads,
            backlog_counts,
            shard_costs,
            node_costs,
            partition_shards,
            capacities: BTreeMap::new(),
            exclusions: BTreeMap::new(),
            delays_us: BTreeMap::new(),
            default_delay_us: None,
            thread_counts: BTreeMap::new(),
            lost_nodes: Vec::new(),
            copy_duration_s: 0,
            copy_ages_s: BTreeMap::new(),
            move_counts: BTreeMap::new(),
            longest_tick: Duration::ZERO,
        };
        for index in 1..node_count {
            cluster.send_request(ControlRequest::Join(create_descriptor(index))).unwrap();
            assert!(cluster.map.placements.is_empty(), "a join formed the cluster");
        }
        cluster
    }

    fn send_request(&mut self, request: ControlRequest) -> Result<Option<NodeId>, String> {
        let result = self.controller.handle_request(&request, self.now);
        self.commit_map();
        result
    }

    fn set_draining(&mut self, node: NodeId, is_draining: bool) -> Result<Option<NodeId>, String> {
        self.send_request(ControlRequest::SetDraining { node, is_draining, map_version: self.map.version })
    }

    fn commit_map(&mut self) {
        let Some(map) = self.controller.take_changed_map() else { return };
        for (index, placement) in map.placements.iter().enumerate() {
            let has_moved = self.map.placements.get(index).is_some_and(|old| old.version != placement.version);
            *self.move_counts.entry(index).or_default() += u64::from(has_moved);
            let get_machine = |worker: &WorkerId| map.get_node(worker.node()).unwrap().descriptor.get_machine();
            assert!(placement.replicas.len() == 3 || index == 0 && placement.replicas.len() == 5);
            // Only a change of address can put two replicas on one machine.
            let old_replicas = self.map.placements.get(index).map_or(&[][..], |placement| &placement.replicas);
            for replica in placement.replicas.iter().filter(|replica| !old_replicas.contains(replica)) {
                assert_eq!(placement.replicas.iter().filter(|id| get_machine(id) == get_machine(replica)).count(), 1);
            }
        }
        self.map = map;
    }

    fn run_seconds(&mut self, second_count: u32) {
        for _ in 0..second_count {
            self.now = self.now + Duration::from_secs(1);
            let nodes = self.map.members().filter(|node| !self.silent_nodes.contains(&node.id));
            let mut reports: BTreeMap<_, _> = nodes
                .flat_map(|node| node.workers())
                .filter(|id| !self.hung_workers.contains(id))
                .map(|id| (id, Vec::new()))
                .collect();
            for (shard, placement) in self.map.shards() {
                let running: Vec<_> = placement.replicas.iter().filter(|id| reports.contains_key(id)).collect();
                if running.len() > placement.replicas.len() / 2 {
                    let turns_per_s = self.loads.get(&shard).copied().unwrap_or(0);
                    let cost = self.shard_costs.get(&shard).unwrap_or(&1.0)
                        * self.node_costs.get(&running[0].node()).unwrap_or(&1.0);
                    let load = ShardLoad {
                        turns_per_s,
                        busy_us_per_s: (turns_per_s as f64 * 8.0 * cost) as u64,
                        backlog_count: self.backlog_counts.get(&shard).copied().unwrap_or(0),
                        partitioned_ledgers: Vec::from_iter(self.partition_shards.contains(&shard).then_some(VatId(5))),
                    };
                    let age_s = self.copy_ages_s.entry(shard).or_default();
                    *age_s = if placement.outgoing.is_empty() { 0 } else { *age_s + 1 };
                    let is_copying = (1..=self.copy_duration_s).contains(age_s);
                    let report = LeaderReport {
                        shard,
                        load,
                        size_bytes: SHARD_BYTES,
                        reached_version: (running.len() == placement.replicas.len() && !is_copying)
                            .then_some(placement.version),
                    };
                    reports.get_mut(running[0]).unwrap().push(report);
                }
            }
            for (worker, led_shards) in reports {
                let report = WorkerReport {
                    resume_request: None,
                    incarnation: worker.0.into(),
                    map_position: self.map.position(),
                    disk: (!self.starting_nodes.contains(&worker.node())).then(Default::default),
                    is_disk_stalled: self.stalled_nodes.contains(&worker.node()),
                    disk_space: self.report_disk_space(worker),
                    led_shards,
                    queueing_delay_us: self.delays_us.get(&worker.node()).copied().or(self.default_delay_us),
                    kernel_thread_count: self.thread_counts.get(&worker.node()).copied().unwrap_or(1),
                    leader_exclusion: self.exclusions.get(&worker.node()).copied(),
                    lost_nodes: self.lost_nodes.clone(),
                };
                self.controller.handle_report(worker, &report, self.now);
            }
            self.controller.set_cluster_time(self.now.0 + self.clock_lead_us, self.now);
            let start = std::time::Instant::now();
            self.controller.handle_tick(self.now);
            self.longest_tick = self.longest_tick.max(start.elapsed());
            self.commit_map();
        }
    }

    fn report_disk_space(&self, worker: WorkerId) -> DiskReport {
        let Some(&capacity) = self.capacities.get(&worker.node()) else { return DiskReport::default() };
        let shards = self.map.shards().filter(|(_, placement)| placement.replicas.contains(&worker));
        let shards = Vec::from_iter(shards.map(|(shard, _)| shard));
        let spare_bytes = capacity.checked_sub(shards.len()).map_or(0, |count| count as u64 * SHARD_BYTES + 1);
        DiskReport { spare_bytes: Some(spare_bytes), refused_shards: shards.into_iter().skip(capacity).collect() }
    }

    fn count_replicas(&self, node: NodeId) -> usize {
        self.map.placements.iter().flat_map(|shard| shard.members()).filter(|worker| worker.node() == node).count()
    }

    fn count_led_shards(&self, node: NodeId) -> usize {
        self.map.placements[1..].iter().filter(|shard| shard.replicas[0].node() == node).count()
    }

    fn assert_stable(&mut self) {
        let expected_version = self.map.version;
        self.run_seconds(60);
        assert_eq!(self.map.version, expected_version);
    }
}

#[test]
fn places_shards_in_small_copysets_across_machines() {
    for (node_count, nodes_per_machine, worker_count) in [(3, 1, 1), (6, 1, 4), (200, 1, 1), (100, 5, 1)] {
        let mut cluster = TestCluster::new(node_count, nodes_per_machine, worker_count);
        assert_eq!(cluster.map.shard_count(), node_count * u32::from(worker_count) * 4);
        for worker in cluster.map.members().flat_map(|node| node.workers()) {
            let shards = cluster.map.placements[1..].iter().filter(|shard| shard.replicas.contains(&worker));
            assert!(shards.flat_map(|shard| shard.members()).collect::<BTreeSet<_>>().len() <= 5);
        }
        cluster.run_seconds(1);
        assert!(cluster.map.placements.iter().all(|shard| shard.is_initialized));
        cluster.assert_stable();
    }
}

#[test]
fn refuses_formation_without_initial_nodes_on_three_machines() {
    let reason = TestCluster::join_nodes(4, 2, 1).send_request(ControlRequest::Form).unwrap_err();
    assert!(reason.contains("2 of at least 3 machines"), "{reason}");

    let settings = ClusterSettings { initial_node_count: 4, ..Default::default() };
    let TestCluster { map, now, .. } = TestCluster::join_nodes(3, 1, 1);
    let mut controller = Controller::new(map, settings, ControlOptions::default(), now);
    for index in 1..3 {
        controller.handle_request(&ControlRequest::Join(describe_node(index, index, 1)), now).unwrap();
    }
    let reason = controller.handle_request(&ControlRequest::Form, now).unwrap_err();
    assert!(reason.contains("3 of 4 nodes"), "{reason}");
}

#[test]
fn forms_cluster_after_removal_of_initial_node() {
    let mut cluster = TestCluster::join_nodes(4, 1, 1);
    cluster.set_draining(NodeId(4), true).unwrap();
    cluster.send_request(ControlRequest::Remove(NodeId(4))).unwrap();
    cluster.send_request(ControlRequest::Form).unwrap();
    assert_eq!((cluster.map.shard_count(), cluster.count_replicas(NodeId(4))), (12, 0));
}

#[test]
fn repeated_formation_changes_nothing() {
    let mut cluster = TestCluster::new(3, 1, 1);
    cluster.send_request(ControlRequest::Join(describe_node(3, 3, 1))).unwrap();
    let expected_map = cluster.map.clone();
    assert_eq!(cluster.send_request(ControlRequest::Form), Ok(None));
    assert_eq!(cluster.map, expected_map);
}

#[test]
fn keeps_id_of_node_that_joins_again() {
    let mut cluster = TestCluster::new(3, 1, 1);
    assert_eq!(cluster.send_request(ControlRequest::Join(describe_node(1, 1, 1))), Ok(Some(NodeId(2))));
    let reason = cluster.send_request(ControlRequest::Join(describe_node(1, 1, 2))).unwrap_err();
    assert!(reason.contains("worker_count 1"), "{reason}");
}

#[test]
fn replaces_silent_node_after_timeout_at_limited_rate() {
    let mut cluster = TestCluster::new(10, 1, 1);
    cluster.silent_nodes.insert(NodeId(5));
    cluster.run_seconds(40);
    assert!(cluster.map.placements.iter().all(|shard| shard.outgoing.is_empty()));
    cluster.run_seconds(1);
    let move_count = cluster.map.placements.iter().filter(|shard| !shard.outgoing.is_empty()).count();
    assert!((1..=6).contains(&move_count), "move_count {move_count}");
    cluster.run_seconds(10);
    assert_eq!(cluster.count_replicas(NodeId(5)), 0);
}

#[test]
fn keeps_replicas_when_many_nodes_are_silent() {
    let mut cluster = TestCluster::new(10, 1, 1);
    cluster.run_seconds(1);
    cluster.silent_nodes.extend([2, 4, 6, 8].map(NodeId));
    cluster.assert_stable();
}

#[test]
fn drains_and_removes_node() {
    let mut cluster = TestCluster::new(4, 1, 2);
    assert!(cluster.send_request(ControlRequest::Remove(NodeId(1))).unwrap_err().contains("drain it first"));
    cluster.set_draining(NodeId(1), true).unwrap();
    assert!(cluster.set_draining(NodeId(2), true).unwrap_err().contains("2 machines"));
    cluster.run_seconds(30);
    cluster.send_request(ControlRequest::Remove(NodeId(1))).unwrap();
    assert_eq!(cluster.map.nodes[0].state, NodeState::Removed);
    assert!(cluster.set_draining(NodeId(1), false).is_err());
    assert_eq!(cluster.send_request(ControlRequest::Join(describe_node(0, 0, 2))), Ok(Some(NodeId(5))));
}

#[test]
fn gives_replicas_and_leaders_to_new_node() {
    let mut cluster = TestCluster::new(6, 1, 1);
    cluster.send_request(ControlRequest::Join(describe_node(6, 6, 1))).unwrap();
    cluster.run_seconds(60);
    assert_eq!(cluster.count_replicas(NodeId(7)), 11);
    assert_eq!(cluster.count_led_shards(NodeId(7)), 3);
    cluster.assert_stable();
}

#[test]
fn balances_replicas_within_a_machine_if_there_is_no_other() {
    let mut cluster = TestCluster::new(3, 1, 1);
    cluster.send_request(ControlRequest::Join(describe_node(3, 0, 1))).unwrap();
    cluster.run_seconds(60);
    assert_eq!([1, 2, 3, 4].map(|node| cluster.count_replicas(NodeId(node))), [7, 13, 13, 6]);
    cluster.assert_stable();

    cluster.set_draining(NodeId(1), true).unwrap();
    cluster.run_seconds(60);
    assert_eq!(cluster.count_replicas(NodeId(1)), 0, "a drain uses the same machine if there is no other");
}

#[test]
fn places_added_shards_on_workers_that_lead_fewest() {
    let mut cluster = TestCluster::new(3, 1, 1);
    cluster.send_request(ControlRequest::Join(describe_node(3, 3, 1))).unwrap();
    cluster.run_seconds(1);
    cluster.send_request(ControlRequest::GrowShards { shard_count: 16 }).unwrap();
    assert_eq!(cluster.count_led_shards(NodeId(4)), 4);
    assert!(cluster.send_request(ControlRequest::GrowShards { shard_count: 15 }).is_err());
}

#[test]
fn isolates_hot_shard_without_moving_it() {
    let mut cluster = TestCluster::new(20, 1, 1);
    cluster.loads = (1..=80).map(|shard| (ShardId(shard), 2_000)).collect();
    cluster.loads.insert(ShardId(7), 48_000);
    let expected_leader = cluster.map.placements[7].replicas[0];
    cluster.run_seconds(60);
    assert_eq!(cluster.map.placements[7].replicas[0], expected_leader);
    assert_eq!(cluster.count_led_shards(expected_leader.node()), 1);
    cluster.assert_stable();
    cluster.loads.clear();
    cluster.assert_stable();
}

#[test]
fn separates_two_hot_shards_of_one_worker() {
    let mut cluster = TestCluster::new(20, 1, 1);
    cluster.loads = (1..=80).map(|shard| (ShardId(shard), 2_000)).collect();
    cluster.loads.extend([(ShardId(7), 40_000), (ShardId(27), 40_000)]);
    assert_eq!(cluster.map.placements[7].replicas[0], cluster.map.placements[27].replicas[0]);
    cluster.run_seconds(60);
    for shard_index in [7, 27] {
        assert_eq!(cluster.count_led_shards(cluster.map.placements[shard_index].replicas[0].node()), 1);
    }
    cluster.assert_stable();
}

#[test]
fn hot_worker_is_the_last_successor_of_the_shards_that_left_it() {
    let mut cluster = TestCluster::new(20, 1, 1);
    cluster.loads.insert(ShardId(7), 48_000);
    cluster.run_seconds(60);
    for shard_index in [27, 47, 67] {
        assert_eq!(cluster.map.placements[shard_index].replicas[2], cluster.map.placements[7].replicas[0]);
    }
}

#[test]
fn noisy_skewed_load_moves_no_leadership_back_and_forth() {
    for (seed, node_count) in (0..40).zip([6, 20, 50, 200].into_iter().cycle()) {
        let (mut random, mut cluster) = (ChaCha8Rng::seed_from_u64(seed), TestCluster::new(node_count, 1, 1));
        let mut shards: Vec<_> = (1..=node_count * 4).map(ShardId).collect();
        shards.shuffle(&mut random);
        for _ in 0..300 {
            let mut draw_load = |rank: u32| 48_000.0 / f64::from(rank).powf(0.8) * random.random_range(0.7..1.3);
            cluster.loads = (1..).zip(&shards).map(|(rank, &shard)| (shard, draw_load(rank) as u64)).collect();
            cluster.run_seconds(1);
        }
        let max_move_count = cluster.move_counts.values().copied().max();
        assert!(matches!(max_move_count, Some(1..=2)), "seed {seed}: a shard moved {max_move_count:?} times");
    }
}

#[test]
fn formation_waits_for_a_node_that_has_stopped_repeating_its_join() {
    let mut cluster = TestCluster::join_nodes(4, 1, 1);
    cluster.now = cluster.now + Duration::from_secs(10);
    for index in 1..3 {
        cluster.send_request(ControlRequest::Join(describe_node(index, index, 1))).unwrap();
    }
    let reason = cluster.send_request(ControlRequest::Form).unwrap_err();
    assert!(reason.contains("3 of 4 nodes") && reason.contains("`kenvat cluster remove 4`"), "{reason}");
    cluster.send_request(ControlRequest::Remove(NodeId(4))).unwrap();
    cluster.send_request(ControlRequest::Form).unwrap();
}

#[test]
fn added_shards_wait_briefly_for_a_joined_node_and_then_avoid_it() {
    let (mut cluster, request) = (TestCluster::new(3, 1, 1), ControlRequest::GrowShards { shard_count: 16 });
    cluster.silent_nodes.insert(NodeId(4));
    cluster.send_request(ControlRequest::Join(describe_node(3, 3, 1))).unwrap();
    cluster.run_seconds(1);
    assert!(cluster.controller.is_premature(&request, cluster.now));
    cluster.run_seconds(5);
    assert!(!cluster.controller.is_premature(&request, cluster.now));
    cluster.send_request(request).unwrap();
    assert_eq!(cluster.count_replicas(NodeId(4)), 0);
}

#[test]
fn adds_no_shard_while_a_node_may_run_on_an_unmounted_volume() {
    let (mut cluster, request) = (TestCluster::new(3, 1, 1), ControlRequest::GrowShards { shard_count: 13 });
    cluster.run_seconds(1);
    cluster.starting_nodes.insert(NodeId(2));
    cluster.run_seconds(10);
    assert!(cluster.controller.is_premature(&request, cluster.now));
    cluster.starting_nodes.clear();
    cluster.run_seconds(1);
    assert!(!cluster.controller.is_premature(&request, cluster.now));
}

#[test]
fn replica_returns_to_its_outgoing_worker_and_not_to_another_on_that_machine() {
    for first_node in 1..=4 {
        for second_node in (1..=4).filter(|&node| node != first_node) {
            let mut cluster = TestCluster::new(4, 1, 3);
            cluster.run_seconds(10);
            cluster.set_draining(NodeId(first_node), true).unwrap();
            for round in 0..2 {
                // No report arrives, so no move ends.
                cluster.now = cluster.now + Duration::from_secs(1);
                cluster.controller.handle_tick(cluster.now);
                cluster.commit_map();
                if round == 0 {
                    cluster.set_draining(NodeId(first_node), false).unwrap();
                    cluster.set_draining(NodeId(second_node), true).unwrap();
                }
            }
            for placement in &cluster.map.placements {
                let nodes = BTreeSet::from_iter(placement.members().map(|worker| worker.node()));
                assert_eq!(nodes.len(), placement.members().count(), "{placement:?}");
            }
        }
    }
}

#[test]
fn delayed_duplicate_does_not_undo_a_later_token_rotation() {
    let mut cluster = TestCluster::new(3, 1, 1);
    let tokens = [1, 2].map(|generation| AdminToken { generation, hash: TokenHash([generation as u8; 32]) });
    for token in [tokens[0], tokens[0], tokens[1]] {
        cluster.send_request(ControlRequest::RotateAdminToken(token)).unwrap();
    }
    cluster.send_request(ControlRequest::RotateAdminToken(tokens[0])).unwrap_err();
    assert_eq!(cluster.map.admin_token, tokens[1]);
}

/// Returns 10 workers under an even load. Worker `n` leads the shards `n`, `n + 10`, `n + 20` and `n + 30`.
fn create_busy_cluster() -> TestCluster {
    let mut cluster = TestCluster::new(10, 1, 1);
    cluster.loads = (1..=40).map(|shard| (ShardId(shard), 5_000)).collect();
    cluster.run_seconds(30);
    cluster
}

#[test]
fn keeps_the_partitions_of_a_ledger_on_different_workers() {
    let count_leaders = |cluster: &TestCluster| {
        let get_leader = |shard: &ShardId| cluster.map.placements[shard.0 as usize].replicas[0];
        BTreeSet::from_iter(cluster.partition_shards.iter().map(get_leader)).len()
    };
    let mut cluster = create_busy_cluster();
    cluster.partition_shards = [1, 11, 5].map(ShardId).into();
    cluster.run_seconds(30);
    assert_eq!(count_leaders(&cluster), 3);
    cluster.assert_stable();

    // Every worker has a partition, and the lightest shard of the overloaded worker is its partition's.
    let mut cluster = create_busy_cluster();
    cluster.partition_shards = (1..=10).map(ShardId).collect();
    cluster.loads.extend([(ShardId(4), 3_000), (ShardId(14), 40_000)]);
    cluster.run_seconds(90);
    assert_eq!((count_leaders(&cluster), cluster.count_led_shards(NodeId(4))), (10, 2));
    cluster.assert_stable();
}

#[test]
fn worker_that_is_too_slow_for_its_input_gets_no_further_leadership() {
    let mut cluster = create_busy_cluster();
    for shard in [5, 15, 25, 35].map(ShardId) {
        cluster.loads.insert(shard, 200);
        cluster.backlog_counts.insert(shard, 5_000);
    }
    cluster.assert_stable();
}

#[test]
fn relieves_a_slow_machine_and_the_worker_of_a_shard_with_long_turns() {
    let mut cluster = create_busy_cluster();
    cluster.node_costs.insert(NodeId(3), 2.0);
    cluster.shard_costs.insert(ShardId(8), 5.0);
    cluster.run_seconds(120);
    assert_eq!([3, 8].map(|node| cluster.count_led_shards(NodeId(node))), [3, 2]);
    assert_eq!(cluster.map.placements[8].replicas[0].node(), NodeId(8));
    cluster.assert_stable();
}

#[test]
fn uneven_machines_and_turns_end_balanced_without_repeated_moves() {
    for seed in 0..20 {
        let (mut random, mut cluster) = (ChaCha8Rng::seed_from_u64(seed), TestCluster::new(50, 1, 1));
        cluster.node_costs = (1..=50).map(|node| (NodeId(node), random.random_range(1.0..2.0))).collect();
        cluster.shard_costs = (1..=200).map(|shard| (ShardId(shard), random.random_range(1.0..1.5))).collect();
        cluster.shard_costs.insert(ShardId(1), 4.0);
        let get_max_cost = |cluster: &TestCluster| {
            let mut costs = BTreeMap::<NodeId, f64>::new();
            for (shard, cost) in &cluster.shard_costs {
                let node = cluster.map.placements[shard.0 as usize].replicas[0].node();
                *costs.entry(node).or_default() += cost * cluster.node_costs[&node];
            }
            costs.into_values().fold(0.0, f64::max)
        };
        let initial_cost = get_max_cost(&cluster);
        for _ in 0..300 {
            cluster.loads = (1..=200).map(|shard| (ShardId(shard), random.random_range(3_500..6_500))).collect();
            cluster.run_seconds(1);
        }
        let max_move_count = cluster.move_counts.values().copied().max();
        assert!(max_move_count <= Some(1), "seed {seed}: a shard moved {max_move_count:?} times");
        // The mean is about 7.6, and the initial maximum is up to twice that.
        let cost = get_max_cost(&cluster);
        assert!(cost <= initial_cost.min(11.5), "seed {seed}: cost {cost}, initial_cost {initial_cost}");
    }
}

#[test]
fn short_burst_moves_no_leadership() {
    let mut cluster = create_busy_cluster();
    let expected_version = cluster.map.version;
    for (load, second_count) in [(55_000, 2), (5_000, 60)] {
        cluster.loads.insert(ShardId(5), load);
        cluster.run_seconds(second_count);
    }
    assert_eq!(cluster.map.version, expected_version);
}

#[test]
fn repair_copies_no_replica_to_a_hot_worker() {
    let mut cluster = create_busy_cluster();
    cluster.loads.insert(ShardId(7), 100_000);
    cluster.run_seconds(60);
    let expected_replica_count = cluster.count_replicas(NodeId(7));
    cluster.silent_nodes.insert(NodeId(5));
    cluster.run_seconds(120);
    assert_eq!([5, 7].map(|node| cluster.count_replicas(NodeId(node))), [0, expected_replica_count]);
}

#[test]
fn drained_founder_is_removed_only_once_the_control_group_runs() {
    let mut cluster = TestCluster::join_nodes(3, 1, 1);
    cluster.send_request(ControlRequest::Join(describe_node(3, 3, 1))).unwrap();
    cluster.set_draining(NodeId::FOUNDER, true).unwrap();
    cluster.send_request(ControlRequest::Form).unwrap();
    let reason = cluster.send_request(ControlRequest::Remove(NodeId::FOUNDER)).unwrap_err();
    assert!(reason.contains("holds the cluster map"), "{reason}");
    cluster.run_seconds(1);
    cluster.send_request(ControlRequest::Remove(NodeId::FOUNDER)).unwrap();
}

#[test]
fn delayed_drain_does_not_undo_an_activation() {
    for (was_drain_delivered, has_leader_changed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = TestCluster::new(4, 1, 1);
        let drain =
            ControlRequest::SetDraining { node: NodeId(2), is_draining: true, map_version: cluster.map.version };
        if was_drain_delivered {
            cluster.send_request(drain.clone()).unwrap();
        }
        cluster.set_draining(NodeId(2), false).unwrap();
        if has_leader_changed {
            cluster.controller =
                Controller::new(cluster.map.clone(), Default::default(), Default::default(), cluster.now);
        }
        assert!(cluster.send_request(drain).unwrap_err().contains("is older than"));
        assert_eq!(cluster.map.nodes[1].state, NodeState::Active);
        cluster.set_draining(NodeId(2), true).unwrap();
    }
}

/// Returns a settled cluster whose nodes have joined at the hosts `10.0.0.1` and up, without a `machine`.
fn start_cluster_with_default_machines(node_count: u32) -> TestCluster {
    let mut cluster = TestCluster::join_described_nodes(node_count, |index| {
        let host = format!("10.0.0.{}", index + 1);
        NodeDescriptor { address: format!("{host}:1"), machine: String::new(), zone: String::new(), worker_count: 1 }
    });
    cluster.send_request(ControlRequest::Form).unwrap();
    cluster.run_seconds(10);
    cluster
}

fn change_address(cluster: &mut TestCluster, node: u32, address: &str) {
    cluster
        .send_request(ControlRequest::ChangeAddress {
            node: NodeId(node),
            address: address.to_owned(),
            machine: String::new(),
            zone: String::new(),
        })
        .unwrap();
}

#[test]
fn separates_replicas_on_the_host_to_which_a_node_has_moved() {
    for moved_nodes in [2..3, 2..4] {
        let mut cluster = start_cluster_with_default_machines(5);
        moved_nodes.clone().for_each(|node| change_address(&mut cluster, node, &format!("10.0.0.1:{node}")));
        cluster.run_seconds(30);
        for placement in &cluster.map.placements {
            let host_replica_count = placement.members().filter(|id| id.node().0 < moved_nodes.end).count();
            assert!(host_replica_count <= 1, "one host has several replicas of {placement:?}");
        }
        cluster.assert_stable();
    }
}

#[test]
fn shared_host_counts_as_one_machine_until_the_node_moves_away() {
    let mut cluster = start_cluster_with_default_machines(4);
    change_address(&mut cluster, 2, "10.0.0.1:2");
    let reason = cluster.set_draining(NodeId(4), true).unwrap_err();
    assert!(reason.contains("would leave 2 machines"), "{reason}");
    change_address(&mut cluster, 2, "10.0.0.9:1");
    cluster.set_draining(NodeId(4), true).unwrap();
}

#[test]
fn rotation_of_all_addresses_moves_no_replica() {
    let mut cluster = start_cluster_with_default_machines(5);
    let expected_placements = cluster.map.placements.clone();
    for node in 1..=5 {
        change_address(&mut cluster, node, &format!("10.0.0.{}:1", node % 5 + 1));
        cluster.run_seconds(10);
    }
    assert_eq!(cluster.map.placements, expected_placements);
}

/// Returns a cluster with the nodes 1 and 2 on one host and all others alone, after nodes 2 and 3 have exchanged their addresses.
fn start_cluster_with_exchanged_addresses(node_count: u32) -> TestCluster {
    let mut cluster = TestCluster::join_described_nodes(node_count, |index| {
        let host = format!("10.0.0.{}", index.max(1));
        NodeDescriptor {
            address: format!("{host}:{index}"),
            machine: String::new(),
            zone: String::new(),
            worker_count: 1,
        }
    });
    cluster.send_request(ControlRequest::Form).unwrap();
    cluster.run_seconds(10);
    change_address(&mut cluster, 2, "10.0.0.2:2");
    change_address(&mut cluster, 3, "10.0.0.1:1");
    cluster.run_seconds(30);
    cluster
}

fn has_replicas_on(placement: &Placement, nodes: [u32; 2]) -> bool {
    nodes.iter().all(|&node| placement.members().any(|worker| worker.node() == NodeId(node)))
}

#[test]
fn exchange_of_addresses_separates_replicas_on_three_hosts() {
    let mut cluster = start_cluster_with_exchanged_addresses(4);
    assert!(!cluster.map.placements.iter().any(|placement| has_replicas_on(placement, [1, 3])));
    cluster.assert_stable();
}

#[test]
fn exchange_of_addresses_prevents_no_rebuild() {
    let mut cluster = start_cluster_with_exchanged_addresses(5);
    cluster.silent_nodes.insert(NodeId(5));
    cluster.run_seconds(120);
    assert_eq!(cluster.count_replicas(NodeId(5)), 0);
    assert!(!cluster.map.placements.iter().any(|placement| has_replicas_on(placement, [1, 3])));
}

#[test]
fn new_shards_avoid_a_shared_host() {
    let mut cluster = start_cluster_with_default_machines(5);
    change_address(&mut cluster, 2, "10.0.0.1:2");
    let shard_count = cluster.map.shard_count();
    cluster.send_request(ControlRequest::GrowShards { shard_count: shard_count + 20 }).unwrap();
    let new_placements = &cluster.map.placements[shard_count as usize + 1..];
    assert_eq!(new_placements.len(), 20);
    assert!(!new_placements.iter().any(|placement| has_replicas_on(placement, [1, 2])));
}

#[test]
fn no_replicas_are_separated_before_a_silent_nodes_are_rebuilt() {
    let mut cluster = start_cluster_with_default_machines(6);
    cluster.silent_nodes.insert(NodeId(5));
    cluster.run_seconds(10);
    let expected_placements = cluster.map.placements.clone();
    change_address(&mut cluster, 2, "10.0.0.1:2");
    cluster.run_seconds(20);
    assert_eq!(cluster.map.placements, expected_placements);
    cluster.run_seconds(60);
    assert_eq!(cluster.count_replicas(NodeId(5)), 0);
    assert!(!cluster.map.placements.iter().any(|placement| has_replicas_on(placement, [1, 2])));
}

#[test]
fn rebuild_gives_a_node_only_the_replicas_for_which_it_has_room() {
    for other_room_count in [0, 100] {
        let mut cluster = TestCluster::new(6, 1, 1);
        cluster.run_seconds(10);
        let capacity = cluster.count_replicas(NodeId(2)) + 1;
        for node in (1..=5).map(NodeId) {
            cluster.capacities.insert(node, cluster.count_replicas(node) + other_room_count);
        }
        cluster.capacities.insert(NodeId(2), capacity);
        cluster.silent_nodes.insert(NodeId(6));
        for _ in 0..120 {
            cluster.run_seconds(1);
            assert!(cluster.capacities.iter().all(|(&node, &capacity)| cluster.count_replicas(node) <= capacity));
        }
        assert_eq!(cluster.count_replicas(NodeId(6)) == 0, other_room_count > 0);
        assert!(other_room_count > 0 || cluster.count_replicas(NodeId(2)) == capacity);
    }
}

#[test]
fn replica_without_room_moves_only_to_a_node_that_has_room() {
    let mut cluster = TestCluster::new(4, 1, 1);
    cluster.run_seconds(10);
    cluster.capacities = (1..=4).map(NodeId).map(|node| (node, cluster.count_replicas(node))).collect();
    cluster.capacities.insert(NodeId(4), 2);
    let expected_placements = cluster.map.placements.clone();
    cluster.run_seconds(120);
    assert_eq!(cluster.map.placements, expected_placements);
    cluster.capacities.retain(|&node, _| node == NodeId(4));
    cluster.run_seconds(120);
    assert_eq!(cluster.count_replicas(NodeId(4)), 2);
    cluster.assert_stable();
}
