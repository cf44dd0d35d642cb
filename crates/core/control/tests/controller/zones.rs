//! Placement, repair and balancing in a cluster with zones.

use std::time::Instant;

use kenvat_protocol::topology::Topology;

use super::*;

pub fn describe_zoned_node(index: u32, zone: &str) -> NodeDescriptor {
    NodeDescriptor { zone: zone.to_owned(), ..describe_node(index, index, 1) }
}

impl TestCluster {
    /// The nodes join zone by zone, and the zones are named `a`, `b` and so on.
    pub fn with_zones(zone_sizes: &[usize]) -> Self {
        let zones = Vec::from_iter(zone_sizes.iter().zip('a'..).flat_map(|(&size, zone)| vec![zone.to_string(); size]));
        let create_descriptor = |index: u32| describe_zoned_node(index, &zones[index as usize]);
        let mut cluster = Self::join_described_nodes(zones.len() as u32, create_descriptor);
        cluster.send_request(ControlRequest::Form).unwrap();
        cluster.run_seconds(10);
        cluster
    }

    pub fn list_zone_nodes(&self, zone: &str) -> Vec<NodeId> {
        self.map.members().filter(|node| node.descriptor.zone == zone).map(|node| node.id).collect()
    }

    fn add_nodes(&mut self, zone: &str, node_count: usize) {
        for _ in 0..node_count {
            self.send_request(ControlRequest::Join(describe_zoned_node(self.map.nodes.len() as u32, zone))).unwrap();
        }
    }

    fn change_zone(&mut self, node: NodeId, zone: &str) {
        let NodeDescriptor { address, machine, .. } = self.map.get_node(node).unwrap().descriptor.clone();
        self.send_request(ControlRequest::ChangeAddress { node, address, machine, zone: zone.to_owned() }).unwrap();
    }

    fn count_critical_shards(&self) -> usize {
        let is_critical = |placement: &&Placement| {
            let get_zone = |worker: &WorkerId| &self.map.get_node(worker.node()).unwrap().descriptor.zone;
            let zones = Vec::from_iter(placement.replicas.iter().map(get_zone));
            zones.iter().any(|zone| zones.iter().filter(|other| *other != zone).count() <= zones.len() / 2)
        };
        self.map.placements.iter().filter(is_critical).count()
    }

    /// Checks every version of the map.
    fn run_without_critical_shards(&mut self, second_count: u32) {
        for _ in 0..second_count {
            self.run_seconds(1);
            assert_eq!(self.count_critical_shards(), 0);
        }
    }

    fn get_replica_count_range(&self, zone: &str) -> [usize; 2] {
        let counts = Vec::from_iter(self.list_zone_nodes(zone).into_iter().map(|node| self.count_replicas(node)));
        [*counts.iter().min().unwrap(), *counts.iter().max().unwrap()]
    }
}

#[test]
fn no_zone_holds_a_quorum_and_copysets_stay_small() {
    for zone_sizes in [&[1, 1, 1][..], &[3, 3, 3], &[67, 67, 66], &[2, 2, 2, 2], &[10, 2, 1], &[9, 1, 1, 1, 1]] {
        let mut cluster = TestCluster::with_zones(zone_sizes);
        cluster.run_without_critical_shards(120);
        cluster.assert_stable();
        for node in cluster.map.members().filter(|_| zone_sizes[0] <= zone_sizes[2] + 1) {
            let shards =
                cluster.map.placements[1..].iter().filter(|shard| shard.members().any(|id| id.node() == node.id));
            // It is 4, except near the places at which the ring lacks a worker of a smaller zone.
            let partner_count = BTreeSet::from_iter(shards.flat_map(Placement::members)).len() - 1;
            assert!(partner_count <= 6, "{zone_sizes:?}: {partner_count} partners");
            assert_eq!(cluster.count_led_shards(node.id), 4);
        }
    }
}

#[test]
fn formation_names_a_node_without_a_zone_and_accepts_its_correction() {
    let mut cluster =
        TestCluster::join_described_nodes(4, |index| describe_zoned_node(index, ["a", "b", "c", ""][index as usize]));
    let reason = cluster.send_request(ControlRequest::Form).unwrap_err();
    assert!(reason.contains("host:3 have no zone"), "{reason}");
    cluster.send_request(ControlRequest::Join(describe_zoned_node(3, "a"))).unwrap();
    cluster.send_request(ControlRequest::Form).unwrap();
}

#[test]
fn formation_refuses_a_machine_that_spans_zones() {
    let nodes = [(0, "a"), (0, "b"), (1, "c"), (2, "c")];
    let mut cluster = TestCluster::join_described_nodes(4, |index| {
        let (machine_index, zone) = nodes[index as usize];
        NodeDescriptor { zone: zone.to_owned(), ..describe_node(index, machine_index, 1) }
    });
    assert!(cluster.send_request(ControlRequest::Form).unwrap_err().contains("several zones"));
    assert!(!cluster.map.is_formed());
}

#[test]
fn added_nodes_share_the_replicas_of_their_zone() {
    // The second cluster's new node is in the zone whose nodes already hold the fewest.
    for (zone_sizes, added_zones) in [([1, 1, 1], &["a", "b", "c"][..]), ([6, 2, 2], &["a"]), ([3, 3, 3], &["b", "b"])]
    {
        let mut cluster = TestCluster::with_zones(&zone_sizes);
        added_zones.iter().for_each(|zone| cluster.add_nodes(zone, 1));
        cluster.run_without_critical_shards(180);
        for zone in added_zones {
            let [min_count, max_count] = cluster.get_replica_count_range(zone);
            assert!(max_count <= min_count + 2, "{zone_sizes:?}: {min_count} to {max_count} replicas");
        }
        assert!(cluster.map.members().all(|node| cluster.count_led_shards(node.id) > 0), "{zone_sizes:?}");
        cluster.assert_stable();
    }
}

#[test]
fn fourth_zone_gets_its_share() {
    let mut cluster = TestCluster::with_zones(&[2, 2, 2]);
    cluster.add_nodes("d", 2);
    cluster.run_without_critical_shards(120);
    assert!(cluster.get_replica_count_range("d")[0] >= 8, "{:?}", cluster.get_replica_count_range("d"));
    cluster.assert_stable();
}

#[test]
fn zones_that_join_together_take_different_replicas() {
    let mut cluster = TestCluster::with_zones(&[1, 1, 1]);
    ["d", "e", "f"].into_iter().for_each(|zone| cluster.add_nodes(zone, 1));
    cluster.run_without_critical_shards(120);
    assert!(cluster.map.members().all(|node| cluster.count_replicas(node.id) >= 6));
}

#[test]
fn node_without_a_zone_gets_no_replica() {
    let mut cluster = TestCluster::with_zones(&[1, 1, 1]);
    cluster.add_nodes("", 1);
    cluster.run_seconds(30);
    cluster.send_request(ControlRequest::GrowShards { shard_count: 20 }).unwrap();
    assert_eq!(cluster.count_replicas(NodeId(4)), 0);
}

#[test]
fn replicas_spread_once_the_last_node_has_a_zone() {
    let mut cluster = TestCluster::new(9, 1, 1);
    cluster.run_seconds(10);
    let expected_placements = cluster.map.placements.clone();
    for node in 1..=9 {
        assert_eq!(cluster.map.placements, expected_placements);
        cluster.change_zone(NodeId(node), ["a", "b", "c"][(node as usize - 1) / 3]);
        cluster.run_seconds(if node < 9 { 10 } else { 0 });
    }
    assert!(Topology::new(&cluster.map).enforces_zones() && cluster.count_critical_shards() > 20);
    cluster.run_seconds(120);
    assert_eq!(cluster.count_critical_shards(), 0);

    cluster.change_zone(NodeId(1), "b");
    cluster.run_seconds(120);
    assert_eq!(cluster.count_critical_shards(), 0);
    cluster.assert_stable();
}

#[test]
fn silent_node_is_rebuilt_within_its_zone_or_not_at_all() {
    let mut cluster = TestCluster::with_zones(&[3, 3, 1]);
    cluster.silent_nodes.insert(NodeId(2));
    cluster.run_without_critical_shards(90);
    assert_eq!(cluster.count_replicas(NodeId(2)), 0);
    cluster.silent_nodes.insert(NodeId(7));
    cluster.assert_stable();
    assert!(cluster.set_draining(NodeId(7), true).unwrap_err().contains("would leave 2 zones"));
}

#[test]
fn zone_that_fails_and_returns_node_by_node_is_not_rebuilt() {
    for zone_sizes in [&[3, 3, 3][..], &[3, 3, 3, 3], &[6, 6, 6, 6, 6]] {
        let mut cluster = TestCluster::with_zones(zone_sizes);
        let (expected_placements, nodes) = (cluster.map.placements.clone(), cluster.list_zone_nodes("b"));
        for &node in &nodes {
            cluster.silent_nodes.insert(node);
            cluster.run_seconds(5);
        }
        cluster.run_seconds(600);
        for node in &nodes {
            cluster.silent_nodes.remove(node);
            cluster.run_seconds(10);
        }
        assert_eq!(cluster.map.placements, expected_placements, "{zone_sizes:?}");
    }
}

#[test]
fn node_that_does_not_return_with_its_zone_is_rebuilt() {
    let mut cluster = TestCluster::with_zones(&[3, 3, 3]);
    cluster.silent_nodes.extend(cluster.list_zone_nodes("a"));
    cluster.run_seconds(100);
    cluster.silent_nodes = [NodeId(2)].into();
    cluster.run_without_critical_shards(90);
    assert_eq!(cluster.count_replicas(NodeId(2)), 0);
}

#[test]
fn replicas_of_a_lost_zone_wait_for_a_new_zone() {
    let mut cluster = TestCluster::with_zones(&[3, 3, 3]);
    cluster.lost_nodes = cluster.list_zone_nodes("c");
    cluster.silent_nodes.extend(&cluster.lost_nodes);
    cluster.run_seconds(1);
    cluster.assert_stable();
    cluster.add_nodes("d", 3);
    cluster.run_without_critical_shards(120);
    assert!(cluster.lost_nodes.iter().all(|&node| cluster.count_replicas(node) == 0));
    let [min_count, max_count] = cluster.get_replica_count_range("d");
    assert!(max_count <= min_count + 2, "{min_count} to {max_count} replicas");
    assert!(cluster.list_zone_nodes("d").into_iter().all(|node| cluster.count_led_shards(node) >= 2));
}

#[test]
fn added_shards_need_three_responsive_zones() {
    let mut cluster = TestCluster::with_zones(&[2, 2, 2]);
    cluster.silent_nodes.extend(cluster.list_zone_nodes("c"));
    cluster.run_seconds(10);
    let request = ControlRequest::GrowShards { shard_count: 30 };
    assert!(cluster.send_request(request.clone()).unwrap_err().contains("3 responsive zones"));
    cluster.silent_nodes.clear();
    cluster.run_seconds(1);
    cluster.send_request(request).unwrap();
    assert_eq!(cluster.count_critical_shards(), 0);
}

/// Prints the longest tick of the controller in each phase of a large cluster's life. Run it with `--release`.
#[test]
#[ignore = "a measurement"]
fn measure_ticks_of_large_clusters() {
    for zone_sizes in [[67, 67, 66], [334, 333, 333]] {
        let start = Instant::now();
        let mut cluster = TestCluster::with_zones(&zone_sizes);
        println!("{zone_sizes:?}: joined and formed in {:?}", start.elapsed());
        cluster.loads =
            cluster.map.shards().map(|(shard, _)| (shard, 20_000 + u64::from(shard.0 % 7) * 1000)).collect();
        let run_phase = |cluster: &mut TestCluster, name: &str| {
            let (first_version, mut last_change_s) = (cluster.map.version, 0);
            cluster.longest_tick = Duration::ZERO;
            for second in 1..=200 {
                let version = cluster.map.version;
                cluster.run_without_critical_shards(1);
                last_change_s = if cluster.map.version > version { second } else { last_change_s };
            }
            let (version_count, tick) = (cluster.map.version - first_version, cluster.longest_tick);
            let map_bytes = kenvat_protocol::codec::encode_value(&cluster.map).len();
            println!(
                "  {name}: {tick:?}, {version_count} versions of {map_bytes} bytes, the last after {last_change_s} s"
            );
        };
        run_phase(&mut cluster, "steady");
        cluster.silent_nodes.extend(cluster.list_zone_nodes("c"));
        run_phase(&mut cluster, "outage of a zone");
        cluster.lost_nodes = cluster.list_zone_nodes("c");
        run_phase(&mut cluster, "zone declared lost");
        cluster.add_nodes("d", zone_sizes[2]);
        run_phase(&mut cluster, "zone replaced");
        cluster.add_nodes("a", zone_sizes[0]);
        run_phase(&mut cluster, "zone doubled");
        cluster.set_leader_zones(&["a", "b"]).unwrap();
        run_phase(&mut cluster, "two leader zones");
        cluster.set_leader_zones(&[]).unwrap();
        let slow_nodes = Vec::from_iter(cluster.map.members().map(|node| node.id).step_by(5));
        cluster.node_costs = slow_nodes.iter().map(|&node| (node, 2.0)).collect();
        cluster.delays_us = slow_nodes.iter().map(|&node| (node, 10_000)).collect();
        cluster.default_delay_us = Some(2_000);
        run_phase(&mut cluster, "a fifth of the nodes slow");
    }
}

#[test]
fn control_group_has_five_replicas_where_the_cluster_allows_it() {
    for (zone_sizes, expected_count) in [(&[2, 1, 1][..], 3), (&[9, 1, 1], 3), (&[2, 2, 1], 5), (&[4], 3), (&[5], 5)] {
        assert_eq!(
            TestCluster::with_zones(zone_sizes).map.placements[0].replicas.len(),
            expected_count,
            "{zone_sizes:?}"
        );
    }
    let mut cluster = TestCluster::with_zones(&[2, 1, 1]);
    let count_control_replicas = |cluster: &mut TestCluster| {
        cluster.run_without_critical_shards(90);
        cluster.assert_stable();
        cluster.map.placements[0].members().count()
    };
    cluster.add_nodes("b", 1);
    assert_eq!(count_control_replicas(&mut cluster), 5);
    cluster.set_draining(NodeId(1), true).unwrap();
    assert_eq!((count_control_replicas(&mut cluster), cluster.count_replicas(NodeId(1))), (3, 0));
    cluster.set_draining(NodeId(1), false).unwrap();
    assert_eq!(count_control_replicas(&mut cluster), 5);
    cluster.silent_nodes.insert(NodeId(5));
    assert_eq!((count_control_replicas(&mut cluster), cluster.count_replicas(NodeId(5))), (3, 0));
}

#[test]
fn leaderships_stay_even_and_leave_a_slow_machine_during_an_outage() {
    let mut cluster = TestCluster::with_zones(&[67, 67, 66]);
    cluster.loads = cluster.map.shards().map(|(shard, _)| (shard, 5_000)).collect();
    cluster.run_seconds(30);
    let lost_nodes = cluster.list_zone_nodes("b");
    let count_lost_preferences =
        |cluster: &TestCluster| lost_nodes.iter().map(|&id| cluster.count_led_shards(id)).sum::<usize>();
    let count_led_shards = |cluster: &TestCluster, node| {
        let find_leader =
            |shard: &Placement| shard.replicas.iter().map(|id| id.node()).find(|id| !lost_nodes.contains(id));
        cluster.map.placements[1..].iter().filter(|shard| find_leader(shard) == Some(node)).count()
    };
    cluster.silent_nodes.extend(&lost_nodes);
    cluster.run_seconds(60);
    let counts = Vec::from_iter(
        ["a", "c"].into_iter().flat_map(|zone| cluster.list_zone_nodes(zone)).map(|id| count_led_shards(&cluster, id)),
    );
    assert!(counts.iter().all(|count| (5..=7).contains(count)), "{counts:?}");

    cluster.node_costs.insert(NodeId(20), 2.0);
    cluster.run_seconds(120);
    assert_eq!((count_led_shards(&cluster, NodeId(20)), count_lost_preferences(&cluster)), (4, 4 * 67));
    cluster.assert_stable();
}
