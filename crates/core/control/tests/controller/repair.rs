//! While a spare machine exists, a failed node's replicas are rebuilt in a bounded time, whatever else is in progress.

use super::*;

const DAY_US: u64 = 86_400_000_000;

impl TestCluster {
    /// The next leader has what the control group has committed.
    fn replace_controller(&mut self) {
        let checkpoint = self.controller.create_checkpoint();
        self.controller = Controller::new(self.map.clone(), Default::default(), Default::default(), self.now);
        self.controller.restore_checkpoint(checkpoint);
    }

    /// Returns the shards that have a replica on `node`, and no other that is silent.
    fn list_unrepaired_shards(&self, node: NodeId) -> Vec<ShardId> {
        let is_unrepaired = |placement: &Placement| {
            let nodes = placement.replicas.iter().map(|worker| worker.node());
            nodes.filter(|node| self.silent_nodes.contains(node)).eq([node])
        };
        self.map.shards().filter(|(_, placement)| is_unrepaired(placement)).map(|(shard, _)| shard).collect()
    }
}

#[test]
fn drain_without_a_target_delays_no_rebuild() {
    for failed_node in (3..=6).map(NodeId) {
        let mut cluster = TestCluster::with_zones(&[2, 2, 2]);
        cluster.set_maintenance(2, Some(3600)).unwrap();
        cluster.silent_nodes.insert(NodeId(2));
        cluster.run_seconds(10);
        cluster.set_draining(NodeId(1), true).unwrap();
        cluster.silent_nodes.insert(failed_node);
        cluster.run_seconds(60);
        let shards = cluster.list_unrepaired_shards(failed_node);
        assert!(shards.iter().all(|&shard| shard == ShardId::CONTROL), "node {failed_node} keeps {shards:?}");
    }
}

#[test]
fn moves_that_wait_for_a_stopped_node_delay_no_rebuild() {
    for (drained_node, failed_node) in (2..=8).flat_map(|drained| (2..=8).map(move |failed| (drained, failed))) {
        let mut cluster = TestCluster::join_with_shards(8, 12, |index| describe_node(index, index, 1));
        cluster.send_request(ControlRequest::Form).unwrap();
        cluster.run_seconds(10);
        cluster.set_maintenance(1, Some(3600)).unwrap();
        cluster.silent_nodes.insert(NodeId(1));
        cluster.run_seconds(10);
        cluster.set_draining(NodeId(drained_node), true).unwrap();
        cluster.run_seconds(20);
        cluster.silent_nodes.insert(NodeId(failed_node));
        cluster.run_seconds(80);
        let shards = cluster.list_unrepaired_shards(NodeId(failed_node));
        assert_eq!(shards, [], "node {drained_node} is drained, and node {failed_node} has failed");
    }
}

#[test]
fn silence_of_a_node_adds_up_across_control_leaders_until_it_reports() {
    for does_node_return in [false, true] {
        let mut cluster = TestCluster::new(10, 1, 1);
        cluster.run_seconds(10);
        let replica_count = cluster.count_replicas(NodeId(5));
        for round in 0..6 {
            let is_running = does_node_return && round % 2 == 1;
            cluster.silent_nodes = if is_running { [].into() } else { [NodeId(5)].into() };
            cluster.run_seconds(15);
            assert!(round >= 2 || cluster.count_replicas(NodeId(5)) == replica_count);
            cluster.replace_controller();
        }
        assert_eq!(cluster.count_replicas(NodeId(5)), if does_node_return { replica_count } else { 0 });
    }
}

#[test]
fn maintenance_keeps_its_duration_when_the_clocks_are_set_back() {
    for (lead_days, is_leader_replaced) in [(30, false), (30, true), (1, true)] {
        let mut cluster = TestCluster::new(10, 1, 1);
        cluster.clock_lead_us = lead_days * DAY_US;
        cluster.run_seconds(10);
        let replica_count = cluster.count_replicas(NodeId(5));
        cluster.set_maintenance(5, Some(100)).unwrap();
        cluster.silent_nodes.insert(NodeId(5));
        cluster.clock_lead_us = 0;
        if is_leader_replaced {
            cluster.replace_controller();
        }
        cluster.run_seconds(95);
        assert_eq!(cluster.count_replicas(NodeId(5)), replica_count);
        cluster.run_seconds(30);
        assert_eq!(cluster.count_replicas(NodeId(5)), 0, "the clocks were {lead_days} days ahead");
    }
}

#[test]
fn maintenance_keeps_its_duration_when_a_clock_step_is_corrected() {
    for (wrong_lead_days, is_leader_replaced) in [(0, false), (0, true), (2, false), (2, true)] {
        let mut cluster = TestCluster::new(10, 1, 1);
        cluster.clock_lead_us = DAY_US;
        cluster.run_seconds(10);
        let replica_count = cluster.count_replicas(NodeId(5));
        cluster.set_maintenance(5, Some(100)).unwrap();
        cluster.silent_nodes.insert(NodeId(5));
        cluster.run_seconds(40);
        let end_us = cluster.map.nodes[4].maintenance_end_us;
        cluster.clock_lead_us = wrong_lead_days * DAY_US;
        cluster.run_seconds(3);
        if is_leader_replaced {
            cluster.replace_controller();
        }
        cluster.run_seconds(3);
        cluster.clock_lead_us = DAY_US;
        cluster.run_seconds(49);
        assert_eq!(cluster.map.nodes[4].maintenance_end_us, end_us, "wrong_lead_days is {wrong_lead_days}");
        assert_eq!(cluster.count_replicas(NodeId(5)), replica_count);
        cluster.run_seconds(30);
        assert_eq!(cluster.count_replicas(NodeId(5)), 0);
    }
}

#[test]
fn maintenance_of_an_unknown_start_lasts_at_most_a_week() {
    let mut cluster = TestCluster::new(10, 1, 1);
    cluster.map.nodes[4].maintenance_end_us = Some(30 * DAY_US);
    cluster.replace_controller();
    cluster.run_seconds(10);
    assert!(cluster.map.nodes[4].maintenance_end_us <= Some(cluster.now.0 + 7 * DAY_US));
}

#[test]
fn replicas_of_a_hung_worker_are_rebuilt_although_its_sibling_reports() {
    let mut cluster = TestCluster::new(5, 1, 2);
    cluster.run_seconds(10);
    cluster.hung_workers.insert(WorkerId::new(NodeId(3), 1));
    cluster.run_seconds(60);
    assert_eq!(cluster.count_replicas(NodeId(3)), 0);
}

#[test]
fn new_control_leader_moves_no_replica_to_a_stalled_disk() {
    let mut cluster = TestCluster::new(4, 1, 1);
    cluster.stalled_nodes.insert(NodeId(4));
    cluster.run_seconds(60);
    // No checkpoint is stored before format version 5.
    cluster.controller = Controller::new(cluster.map.clone(), Default::default(), Default::default(), cluster.now);
    for _ in 0..20 {
        assert_eq!(cluster.count_replicas(NodeId(4)), 0);
        cluster.run_seconds(1);
    }
    cluster.stalled_nodes.clear();
    cluster.run_seconds(20);
    assert!(cluster.count_replicas(NodeId(4)) > 0);
}

#[test]
fn delayed_change_of_address_undoes_no_later_one() {
    let mut cluster = TestCluster::new(3, 1, 1);
    let create_request = |address: &str, map_version| {
        let (address, machine) = (address.to_owned(), "machine-1".to_owned());
        ControlRequest::ChangeAddressAfter { node: NodeId(2), address, machine, zone: String::new(), map_version }
    };
    // The later process runs at the address that the map still has, or at a third one.
    for later_address in ["host:1", "third:1"] {
        let delayed_request = create_request("second:1", cluster.map.version);
        let later_request = create_request(later_address, cluster.map.version);
        cluster.send_request(later_request.clone()).unwrap();
        assert!(cluster.send_request(delayed_request).unwrap_err().contains("is older than"));
        cluster.send_request(later_request).unwrap();
        assert_eq!(cluster.map.nodes[1].descriptor.address, later_address);
    }
}

#[test]
fn control_group_leaves_a_failed_node_although_a_drained_one_has_no_successor() {
    for failed_node in (3..=6).map(NodeId) {
        let mut cluster = TestCluster::with_zones(&[2, 2, 2]);
        cluster.set_draining(NodeId(2), true).unwrap();
        cluster.run_seconds(30);
        cluster.silent_nodes.insert(NodeId(2));
        cluster.run_seconds(10);
        cluster.set_draining(NodeId(2), false).unwrap();
        cluster.set_draining(NodeId(1), true).unwrap();
        cluster.run_seconds(10);
        assert_eq!(cluster.map.placements[0].replicas.len(), 5);
        cluster.silent_nodes.insert(failed_node);
        cluster.run_seconds(60);
        assert_eq!(cluster.count_replicas(failed_node), 0, "node {failed_node}");
    }
}
