//! 200 machines in three zones, with the speeds and the loads of `journal/where-the-time-goes.md`.

use super::*;

const NODE_COUNT: u32 = 200;
const SHARD_COUNT: u32 = 400;
const ZONES: [&str; 3] = ["a", "b", "c"];
/// The turns per second that keep the kernel thread of a median machine busy.
const THREAD_CAPACITY: f64 = 55_000.0;

struct Fleet {
    cluster: TestCluster,
    random: ChaCha8Rng,
    mean_loads: BTreeMap<ShardId, f64>,
    /// The length of each node's turns, relative to the median machine's.
    costs: BTreeMap<NodeId, f64>,
    /// The machines that lose half a core or more, and how many times as late they read their frames.
    starved_nodes: BTreeMap<NodeId, f64>,
    leader_move_count: usize,
    copy_count: usize,
}

impl Fleet {
    fn create_uniform(seed: u64) -> Self {
        let describe_node = |index: u32| zones::describe_zoned_node(index, ZONES[index as usize % 3]);
        let mut cluster = TestCluster::join_with_shards(NODE_COUNT, SHARD_COUNT / NODE_COUNT, describe_node);
        cluster.send_request(ControlRequest::Form).unwrap();
        cluster.copy_duration_s = 15;
        Self {
            cluster,
            random: ChaCha8Rng::seed_from_u64(seed),
            mean_loads: (1..=SHARD_COUNT).map(|shard| (ShardId(shard), 10_000.0)).collect(),
            costs: (1..=NODE_COUNT).map(|node| (NodeId(node), 1.0)).collect(),
            starved_nodes: BTreeMap::new(),
            leader_move_count: 0,
            copy_count: 0,
        }
    }

    /// Processors differ by a factor of two, and a fifth of the machines are starved, which is more than the map marks.
    fn create_uneven(seed: u64) -> Self {
        let mut fleet = Self::create_uniform(seed);
        let random = &mut fleet.random;
        for (&node, cost) in &mut fleet.costs {
            *cost = 2_f64.powf(random.random_range(-0.5..0.5));
            if random.random_ratio(1, 5) {
                let severity = random.random_range(0.0..1.0);
                *cost *= 1.3 + severity;
                fleet.starved_nodes.insert(node, 3.0 + 5.0 * severity);
            }
        }
        // The busiest agents and traders, beside the even load of all others.
        fleet.mean_loads.values_mut().for_each(|load| *load = 8_000.0);
        for top_load in [32_000.0, 24_000.0] {
            for rank in 1..=2_000 {
                let shard = ShardId(random.random_range(1..=SHARD_COUNT));
                *fleet.mean_loads.get_mut(&shard).unwrap() += top_load / f64::from(rank).powf(0.8);
            }
        }
        fleet
    }

    fn find_leader(&self, shard: ShardId, lost_nodes: &BTreeSet<NodeId>) -> NodeId {
        let mut nodes = self.cluster.map.placements[shard.0 as usize].replicas.iter().map(|id| id.node());
        nodes.find(|node| !lost_nodes.contains(node)).unwrap()
    }

    /// Returns the share of the time for which each leader's kernel thread is busy while `lost_nodes` are down.
    fn compute_utilizations(&self, lost_nodes: &BTreeSet<NodeId>) -> BTreeMap<NodeId, f64> {
        let mut utilizations = BTreeMap::new();
        for (&shard, load) in &self.mean_loads {
            let node = self.find_leader(shard, lost_nodes);
            *utilizations.entry(node).or_default() += load * self.costs[&node] / THREAD_CAPACITY;
        }
        utilizations
    }

    fn get_zone_nodes(&self, zone: &str) -> BTreeSet<NodeId> {
        self.cluster.list_zone_nodes(zone).into_iter().collect()
    }

    /// Loads and delays have noise, and a node's delay grows with its work.
    fn run_seconds(&mut self, second_count: u32) {
        for _ in 0..second_count {
            let utilizations = self.compute_utilizations(&self.cluster.silent_nodes);
            let mut draw_noise = |amplitude: f64| 1.0 + self.random.random_range(-amplitude..amplitude);
            for (&node, cost) in &self.costs {
                let utilization = utilizations.get(&node).unwrap_or(&0.0);
                let delay_us = 2_500.0 * self.starved_nodes.get(&node).unwrap_or(&1.0) * (0.7 + utilization);
                self.cluster.delays_us.insert(node, (delay_us * draw_noise(0.4)) as u32);
                self.cluster.node_costs.insert(node, cost * 1e6 / THREAD_CAPACITY / 8.0 * draw_noise(0.2));
            }
            self.cluster.loads =
                self.mean_loads.iter().map(|(&id, load)| (id, (load * draw_noise(0.3)) as u64)).collect();
            let old_placements = self.cluster.map.placements.clone();
            self.cluster.run_seconds(1);
            for (old, new) in old_placements.iter().zip(&self.cluster.map.placements) {
                self.leader_move_count += usize::from(old.replicas[0] != new.replicas[0]);
                self.copy_count += new.replicas.iter().filter(|id| !old.replicas.contains(id)).count();
            }
        }
    }

    /// Returns how many leaderships move, and how many replicas.
    fn count_moves(&mut self, second_count: u32) -> (usize, usize) {
        (self.leader_move_count, self.copy_count) = (0, 0);
        self.run_seconds(second_count);
        (self.leader_move_count, self.copy_count)
    }

    fn count_saturated_nodes(&self, lost_nodes: &BTreeSet<NodeId>) -> usize {
        self.compute_utilizations(lost_nodes).into_values().filter(|&utilization| utilization > 1.0).count()
    }

    fn list_replica_nodes(&self, shard: ShardId) -> Vec<NodeId> {
        self.cluster.map.placements[shard.0 as usize].replicas.iter().map(|id| id.node()).collect()
    }

    fn count_led_shards(&self, node: NodeId) -> usize {
        self.cluster.count_led_shards(node)
    }
}

#[test]
fn uniform_machines_move_nothing_in_spite_of_noise() {
    assert_eq!(Fleet::create_uniform(0).count_moves(300), (0, 0));
}

#[test]
fn uneven_machines_become_ready_for_the_loss_of_any_zone_and_then_stable() {
    for seed in 0..3 {
        let mut fleet = Fleet::create_uneven(seed);
        let count_after_losses = |fleet: &Fleet| ZONES.map(|id| fleet.count_saturated_nodes(&fleet.get_zone_nodes(id)));
        assert!(count_after_losses(&fleet).iter().all(|&count| count > 10), "seed {seed}");
        fleet.run_seconds(60);
        assert_eq!(fleet.count_saturated_nodes(&BTreeSet::new()), 0, "seed {seed}");
        fleet.run_seconds(240);
        let counts = count_after_losses(&fleet);
        assert!(counts.iter().all(|&count| count <= 3), "seed {seed}: saturated nodes {counts:?}");
        for &shard in fleet.mean_loads.keys() {
            let is_starved = |node: &&NodeId| fleet.starved_nodes.get(node).is_some_and(|&ratio| ratio > 4.0);
            assert!(
                fleet.list_replica_nodes(shard).iter().filter(is_starved).count() < 2,
                "seed {seed}, shard {shard}"
            );
        }
        let move_counts = fleet.count_moves(200);
        assert!(move_counts.0 <= 20 && move_counts.1 <= 10, "seed {seed}: move_counts {move_counts:?}");
    }
}

/// The hypervisor starves different machines from one minute to the next, so no placement stays the best.
#[test]
fn copies_become_rare_although_the_slow_machines_change() {
    let mut fleet = Fleet::create_uneven(0);
    let copy_counts = [(); 10].map(|()| {
        fleet.starved_nodes = (0..30).map(|_| (NodeId(fleet.random.random_range(1..=NODE_COUNT)), 4.0)).collect();
        fleet.count_moves(60).1
    });
    assert!(copy_counts[6..].iter().all(|&count| count <= 10), "copy_counts {copy_counts:?}");
}

#[test]
fn copies_are_limited_and_none_starts_in_an_outage() {
    let mut fleet = Fleet::create_uneven(0);
    for _ in 0..40 {
        fleet.run_seconds(1);
        assert!(fleet.cluster.map.placements.iter().filter(|shard| !shard.outgoing.is_empty()).count() <= 13);
    }
    fleet.cluster.silent_nodes = fleet.get_zone_nodes("b");
    // The nodes count as responsive for 5 s.
    fleet.run_seconds(6);
    assert_eq!(fleet.count_moves(120).1, 0);
}

#[test]
fn slow_nodes_beyond_the_marked_eighth_lead_less() {
    let mut fleet = Fleet::create_uniform(0);
    fleet.starved_nodes = (1..=40).map(|node| (NodeId(node), if node <= 25 { 12.0 } else { 5.0 })).collect();
    fleet.run_seconds(120);
    for node in (26..=40).map(NodeId) {
        assert!(!fleet.cluster.map.get_node(node).unwrap().is_slow && fleet.count_led_shards(node) <= 1, "node {node}");
    }
}

#[test]
fn hot_shards_with_only_slow_followers_get_leaders_of_their_own() {
    let (mut fleet, leader) = (Fleet::create_uniform(0), NodeId(50));
    let is_led = |shard: &ShardId| fleet.list_replica_nodes(*shard)[0] == leader;
    let hot_shards = Vec::from_iter(fleet.mean_loads.keys().copied().filter(is_led));
    for &shard in &hot_shards {
        fleet.mean_loads.insert(shard, 40_000.0);
        fleet.starved_nodes.extend(fleet.list_replica_nodes(shard).into_iter().skip(1).map(|node| (node, 10.0)));
    }
    fleet.run_seconds(180);
    for shard in hot_shards {
        let nodes = fleet.list_replica_nodes(shard);
        assert_eq!(fleet.count_led_shards(nodes[0]), 1, "shard {shard}");
        assert!(nodes[..2].iter().all(|node| !fleet.starved_nodes.contains_key(node)), "shard {shard}");
    }
}

#[test]
fn two_hot_shards_of_one_zone_get_different_successors() {
    let mut fleet = Fleet::create_uniform(0);
    let shards = Vec::from_iter(fleet.mean_loads.keys().copied());
    // The seam of the ring has such a pair, since the zones differ in size.
    let get_key = |shard: ShardId| {
        let nodes = fleet.list_replica_nodes(shard);
        (fleet.cluster.map.get_node(nodes[0]).unwrap().descriptor.zone.clone(), nodes[1])
    };
    let mut shards_by_key = BTreeMap::<_, Vec<_>>::new();
    shards.iter().for_each(|&shard| shards_by_key.entry(get_key(shard)).or_default().push(shard));
    let hot_shards = shards_by_key.into_values().find(|shards| shards.len() == 2).unwrap();
    fleet.mean_loads.extend(hot_shards.iter().map(|&shard| (shard, 22_000.0)));
    fleet.run_seconds(60);
    for zone in ZONES {
        assert_eq!(fleet.count_saturated_nodes(&fleet.get_zone_nodes(zone)), 0, "zone {zone}");
    }
}

/// Returns how often the leader of a shard changes in 600 s, if that shard makes every leader late.
fn count_moves_of_delaying_shard(shard_cost: f64) -> usize {
    let (mut fleet, shard, mut move_count) = (Fleet::create_uniform(0), ShardId(5), 0);
    fleet.cluster.shard_costs.insert(shard, shard_cost);
    for _ in 0..600 {
        let leader = fleet.list_replica_nodes(shard)[0];
        fleet.starved_nodes = [(leader, 10.0)].into();
        fleet.run_seconds(1);
        move_count += usize::from(fleet.list_replica_nodes(shard)[0] != leader);
    }
    move_count
}

#[test]
fn expensive_shard_that_delays_each_of_its_leaders_stays() {
    assert_eq!(count_moves_of_delaying_shard(5.0), 0);
}

#[test]
fn cheap_shard_that_delays_each_of_its_leaders_exhausts_its_budget() {
    let move_count = count_moves_of_delaying_shard(1.0);
    assert!(move_count <= 8, "move_count {move_count}");
}

#[test]
fn machine_that_was_slow_leads_again_after_its_recovery() {
    let (mut fleet, node) = (Fleet::create_uniform(0), NodeId(50));
    fleet.costs.insert(node, 8.0);
    fleet.run_seconds(60);
    assert_eq!(fleet.count_led_shards(node), 0);
    fleet.costs.insert(node, 1.0);
    fleet.run_seconds(1_000);
    assert!(fleet.count_led_shards(node) > 0);
}

/// A hot leader's own delay says nothing of its machine, so it may be the second slow replica.
#[test]
fn hot_shard_keeps_no_slow_follower() {
    let (mut fleet, shard) = (Fleet::create_uniform(0), ShardId(49));
    fleet.mean_loads.insert(shard, 28_000.0);
    fleet.run_seconds(60);
    let slow_node = fleet.list_replica_nodes(shard)[2];
    fleet.starved_nodes.insert(slow_node, 6.0);
    fleet.run_seconds(60);
    assert!(!fleet.list_replica_nodes(shard).contains(&slow_node));
}

/// Returns 200 equal machines, of which one leads only the returned hot shard.
fn create_fleet_with_hot_shard() -> (Fleet, ShardId) {
    let (mut fleet, shard) = (Fleet::create_uniform(0), ShardId(7));
    fleet.cluster.copy_duration_s = 2;
    fleet.mean_loads.insert(shard, 44_000.0);
    fleet.run_seconds(60);
    (fleet, shard)
}

#[test]
fn hot_shard_leaves_a_machine_that_becomes_starved() {
    let (mut fleet, shard) = create_fleet_with_hot_shard();
    let leader = fleet.list_replica_nodes(shard)[0];
    fleet.starved_nodes.insert(leader, 5.0);
    fleet.costs.insert(leader, 1.6);
    fleet.run_seconds(10);
    assert_eq!(fleet.count_led_shards(leader), 0);
}

#[test]
fn hot_shard_with_three_starved_replicas_gets_a_new_leader_at_once() {
    let (mut fleet, shard) = create_fleet_with_hot_shard();
    let nodes = fleet.list_replica_nodes(shard);
    fleet.starved_nodes.extend(nodes.iter().map(|&node| (node, 6.0)));
    fleet.costs.extend(nodes.iter().map(|&node| (node, 1.6)));
    fleet.run_seconds(18);
    assert!(!nodes.contains(&fleet.list_replica_nodes(shard)[0]));
}

/// Each shard then has one other replica. No single move fits its worker, and neither does a pair.
#[test]
fn chain_of_moves_relieves_a_saturated_worker_in_an_outage() {
    let mut fleet = Fleet::create_uniform(0);
    fleet.run_seconds(20);
    let (lost_nodes, node) = (fleet.get_zone_nodes("b"), NodeId(100));
    fleet.cluster.silent_nodes = lost_nodes.clone();
    let list_partners = |node: NodeId| {
        let shards = fleet.mean_loads.keys().map(|&shard| fleet.list_replica_nodes(shard));
        let partners = shards.filter(|nodes| nodes.contains(&node)).flatten();
        BTreeSet::from_iter(partners.filter(|partner| *partner != node && !lost_nodes.contains(partner)))
    };
    let near_nodes = list_partners(node).into_iter().flat_map(|id| list_partners(id).into_iter().chain([id]));
    let near_nodes = Vec::from_iter(near_nodes);
    fleet.costs.extend(near_nodes.into_iter().map(|id| (id, 1.35)));
    fleet.costs.insert(node, 2.0);
    assert_eq!(fleet.count_saturated_nodes(&lost_nodes), 1);
    fleet.run_seconds(40);
    let max_utilization = fleet.compute_utilizations(&lost_nodes).into_values().fold(0.0, f64::max);
    assert!(max_utilization < 0.8, "max_utilization {max_utilization}");
}

/// Its own congestion makes its leader look slow, and its backlog after a move would send it back.
#[test]
fn hot_shard_stays_on_a_punctual_machine_that_has_time_to_spare() {
    let (mut fleet, shard) = create_fleet_with_hot_shard();
    let nodes = fleet.list_replica_nodes(shard);
    fleet.costs.extend(nodes[1..].iter().map(|&node| (node, 0.4)));
    for _ in 0..120 {
        fleet.run_seconds(1);
        assert_eq!(fleet.list_replica_nodes(shard)[0], nodes[0]);
    }
}
