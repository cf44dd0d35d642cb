//! Cordons, maintenance and leader zones.

use super::*;

impl TestCluster {
    pub fn set_leader_zones(&mut self, zones: &[&str]) -> Result<Option<NodeId>, String> {
        let zones = zones.iter().map(|&zone| zone.to_owned()).collect();
        self.send_request(ControlRequest::SetLeaderZones { zones, map_version: self.map.version })
    }

    fn set_cordoned(&mut self, nodes: &[u32], is_cordoned: bool) -> Result<Option<NodeId>, String> {
        let nodes = nodes.iter().copied().map(NodeId).collect();
        self.send_request(ControlRequest::SetCordoned { nodes, is_cordoned, map_version: self.map.version })
    }

    pub fn set_maintenance(&mut self, node: u32, duration_s: Option<u64>) -> Result<Option<NodeId>, String> {
        let (nodes, duration) = (vec![NodeId(node)], duration_s.map(Duration::from_secs));
        self.send_request(ControlRequest::SetMaintenance { nodes, duration, map_version: self.map.version })
    }

    /// Includes the control group.
    fn count_leaders_in_zone(&self, zone: &str) -> usize {
        let nodes = self.list_zone_nodes(zone);
        self.map.placements.iter().filter(|placement| nodes.contains(&placement.replicas[0].node())).count()
    }
}

#[test]
fn cordoned_node_keeps_its_replicas_and_is_the_last_choice_as_a_leader() {
    let mut cluster = TestCluster::with_zones(&[3, 3, 3]);
    let expected_replica_count = cluster.count_replicas(NodeId(1));
    cluster.set_cordoned(&[1], true).unwrap();
    cluster.run_seconds(1);
    for placement in &cluster.map.placements {
        assert!(placement.replicas.iter().rev().skip(1).all(|worker| worker.node() != NodeId(1)), "{placement:?}");
    }
    cluster.run_seconds(60);
    assert_eq!((cluster.count_replicas(NodeId(1)), cluster.count_led_shards(NodeId(1))), (expected_replica_count, 0));
    cluster.send_request(ControlRequest::GrowShards { shard_count: 54 }).unwrap();
    assert_eq!(cluster.count_led_shards(NodeId(1)), 0);

    cluster.set_cordoned(&[1], false).unwrap();
    cluster.run_seconds(120);
    assert!(cluster.count_led_shards(NodeId(1)) >= 4);
}

#[test]
fn cordoned_node_that_wins_a_failover_hands_over_again() {
    let mut cluster = TestCluster::new(3, 1, 1);
    cluster.run_seconds(10);
    cluster.silent_nodes.insert(NodeId(1));
    cluster.run_seconds(10);
    cluster.set_cordoned(&[2], true).unwrap();
    cluster.run_seconds(2);
    for placement in &cluster.map.placements {
        assert_eq!(placement.replicas.iter().find(|worker| worker.node() != NodeId(1)).unwrap().node(), NodeId(3));
    }
    cluster.assert_stable();
}

#[test]
fn shard_whose_nodes_are_all_cordoned_keeps_its_leader() {
    let mut cluster = TestCluster::new(3, 1, 1);
    cluster.run_seconds(10);
    cluster.set_cordoned(&[1, 2, 3], true).unwrap();
    cluster.assert_stable();
}

#[test]
fn delayed_cordon_does_not_undo_its_end_and_an_unknown_node_changes_nothing() {
    let mut cluster = TestCluster::new(3, 1, 1);
    let cordon =
        ControlRequest::SetCordoned { nodes: vec![NodeId(2)], is_cordoned: true, map_version: cluster.map.version };
    cluster.set_cordoned(&[2], false).unwrap();
    assert!(cluster.send_request(cordon).unwrap_err().contains("is older than"));
    assert!(cluster.set_cordoned(&[1, 9], true).unwrap_err().contains("no node 9"));
    assert!(cluster.map.nodes.iter().all(|node| !node.is_cordoned));
}

#[test]
fn node_in_maintenance_is_rebuilt_only_after_its_end() {
    let mut cluster = TestCluster::with_zones(&[3, 3, 3]);
    let expected_replica_count = cluster.count_replicas(NodeId(5));
    assert!(cluster.set_maintenance(5, Some(0)).is_err() && cluster.set_maintenance(5, Some(u64::MAX)).is_err());
    cluster.set_maintenance(5, Some(900)).unwrap();
    cluster.run_seconds(1);
    assert_eq!(cluster.count_led_shards(NodeId(5)), 0);
    cluster.silent_nodes.insert(NodeId(5));
    // The end is in the map, so a change of the control leader keeps it.
    cluster.controller = Controller::new(cluster.map.clone(), Default::default(), Default::default(), cluster.now);
    cluster.run_seconds(898);
    assert_eq!(cluster.count_replicas(NodeId(5)), expected_replica_count);
    cluster.run_seconds(30);
    assert_eq!((cluster.count_replicas(NodeId(5)), cluster.map.nodes[4].maintenance_end_us), (0, None));
}

#[test]
fn leaders_are_even_within_the_leader_zones() {
    let mut cluster = TestCluster::with_zones(&[3, 3, 3]);
    assert!(cluster.set_leader_zones(&["a", "x"]).unwrap_err().contains("the zones are a, b, c"));
    for (zones, expected_counts) in [(&[" A", "b"][..], 5..=7), (&["c"], 10..=14)] {
        cluster.set_leader_zones(zones).unwrap();
        cluster.run_seconds(120);
        for zone in ["a", "b", "c"] {
            if cluster.map.leader_zones.contains(&zone.to_owned()) {
                let counts =
                    Vec::from_iter(cluster.list_zone_nodes(zone).into_iter().map(|id| cluster.count_led_shards(id)));
                assert!(counts.iter().all(|count| expected_counts.contains(count)), "zone {zone}: {counts:?}");
            } else {
                assert_eq!(cluster.count_leaders_in_zone(zone), 0, "zone {zone}");
            }
        }
        cluster.assert_stable();
    }
    cluster.silent_nodes.extend(cluster.list_zone_nodes("c"));
    cluster.assert_stable();
    cluster.silent_nodes.clear();
    cluster.set_leader_zones(&[]).unwrap();
    cluster.run_seconds(180);
    assert!(cluster.map.members().all(|node| cluster.count_led_shards(node.id) >= 2));
}

#[test]
fn node_outside_the_leader_zones_leads_in_place_of_a_cordoned_one() {
    let mut cluster = TestCluster::with_zones(&[1, 1, 1]);
    cluster.set_leader_zones(&["a"]).unwrap();
    cluster.set_cordoned(&[1], true).unwrap();
    cluster.run_seconds(60);
    assert_eq!([1, 2, 3].map(|node| cluster.count_led_shards(NodeId(node))), [0, 6, 6]);
}

#[test]
fn unhealthy_node_is_the_last_choice_as_a_leader_until_it_has_recovered() {
    let mut cluster = TestCluster::with_zones(&[3, 3, 3]);
    cluster.exclusions.insert(NodeId(1), kenvat_protocol::leadership::LeaderExclusion::PacketLoss);
    cluster.run_seconds(3);
    assert_eq!(cluster.count_led_shards(NodeId(1)), 0);
    cluster.exclusions.clear();
    cluster.run_seconds(120);
    assert!(cluster.count_led_shards(NodeId(1)) > 0);
}
