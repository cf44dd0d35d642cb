//! Two histories of the cluster map meet.

use std::time::Duration;

use kenvat_protocol::cluster::{AdminToken, ClusterMap};
use kenvat_protocol::operator::ControlRequest;
use kenvat_protocol::problem::ProblemKind;
use kenvat_protocol::status::ReplicaRole;
use kenvat_protocol::{NodeId, ShardId, Timestamp, TokenHash};
use kenvat_storage::DiskImage;

use super::membership::send_control_request;
use super::run_script_with_seed;
use crate::cluster::Cluster;
use crate::faults::isolate_nodes;
use crate::scenario::{form_cluster, set_up_workloads};
use crate::simulation::Simulation;

/// Five of them are in the control group.
const NODE_COUNT: usize = 11;

/// A node's disk and its identity file.
struct Directory(usize, DiskImage, Option<ClusterMap>);

fn copy_directory(simulation: &Simulation, node_index: usize) -> Directory {
    let node = &simulation.cluster.borrow().nodes[node_index];
    Directory(node_index, node.disks[0].copy_image(), node.initial_map.clone())
}

fn restore_directory(simulation: &Simulation, Directory(node_index, image, map): &Directory) {
    let cluster = &mut *simulation.cluster.borrow_mut();
    cluster.stop_node(*node_index, true);
    cluster.nodes[*node_index].disks[0].restore_image(image);
    cluster.nodes[*node_index].initial_map.clone_from(map);
}

fn get_map(simulation: &Simulation) -> ClusterMap {
    simulation.cluster.borrow().find_newest_map().expect("nodes run").clone()
}

fn has_one_map(cluster: &Cluster) -> bool {
    let mut maps = cluster.iter_workers().map(|(_, worker)| worker.cluster_map());
    cluster.is_ready() && maps.all(|map| Some(map) == cluster.find_newest_map())
}

fn has_leader(cluster: &Cluster, shard: ShardId) -> bool {
    let mut replicas = cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().replicas);
    replicas.any(|replica| (replica.shard, replica.role) == (shard, ReplicaRole::Leader))
}

async fn start_cluster(simulation: &Simulation) {
    form_cluster(simulation).await;
    simulation.sleep(Duration::from_secs(10)).await;
    simulation.wait_until(has_one_map).await;
}

/// Adds a node that has no replicas, so that its directory contradicts no log. Returns its id.
async fn add_drained_node(simulation: &Simulation) -> NodeId {
    let node = NodeId(NODE_COUNT as u32 + 1);
    simulation.cluster.borrow_mut().add_node();
    simulation.wait_until(|cluster| cluster.nodes[NODE_COUNT].id.is_some()).await;
    send_control_request(simulation, ControlRequest::SetDraining { node, is_draining: true, map_version: u64::MAX })
        .await;
    simulation.sleep(Duration::from_secs(20)).await;
    simulation.wait_until(has_one_map).await;
    node
}

/// Writes many versions of the map, in which `node` is cordoned.
async fn cordon_repeatedly(simulation: &Simulation, node: NodeId) {
    for _ in 0..20 {
        let request = ControlRequest::SetCordoned { nodes: vec![node], is_cordoned: true, map_version: u64::MAX };
        send_control_request(simulation, request).await;
    }
    simulation.sleep(Duration::from_secs(2)).await;
}

/// Rolls all disks back to before `request`, and lets the drained node return with the map from after it. Returns the cluster's
/// map from just before that.
async fn return_abandoned_map(simulation: &Simulation, request: ControlRequest) -> ClusterMap {
    start_cluster(simulation).await;
    let node = add_drained_node(simulation).await;
    let directories = Vec::from_iter((0..=NODE_COUNT).map(|index| copy_directory(simulation, index)));
    cordon_repeatedly(simulation, node).await;
    let list_reached_versions =
        |map: &ClusterMap| Vec::from_iter(map.placements.iter().map(|shard| shard.reached_version));
    let reached_versions = list_reached_versions(&get_map(simulation));
    send_control_request(simulation, request).await;
    // The last state within 2 s in which no move has completed, since a node refuses to give up a map with one.
    let mut abandoned_state = None;
    for _ in 0..20 {
        simulation.sleep(Duration::from_millis(100)).await;
        if list_reached_versions(&get_map(simulation)).starts_with(&reached_versions) {
            abandoned_state = Some((copy_directory(simulation, NODE_COUNT), get_map(simulation)));
        }
    }
    let (abandoned_directory, abandoned_map) = abandoned_state.expect("a move takes over 100 ms");
    directories.iter().for_each(|directory| restore_directory(simulation, directory));
    simulation.is_history_reset.set(true);
    simulation.sleep(Duration::from_secs(5)).await;
    let map = get_map(simulation);
    assert!(map.version < abandoned_map.version);
    restore_directory(simulation, &abandoned_directory);
    simulation.sleep(Duration::from_secs(15)).await;
    map
}

fn list_nodes_with_fork_alarm(cluster: &Cluster) -> Vec<NodeId> {
    let mut statuses = Vec::from_iter(cluster.iter_workers().map(|(_, worker)| worker.get_status()));
    statuses.retain(|status| status.alarms.iter().any(|alarm| alarm.kind == ProblemKind::ForkedMap));
    statuses.iter().map(|status| status.worker.node()).collect()
}

#[test]
fn returning_directory_adopts_the_map_of_the_cluster() {
    for seed in 0..3 {
        run_script_with_seed(NODE_COUNT, seed, async |simulation| {
            let expected_map = return_abandoned_map(simulation, ControlRequest::GrowShards { shard_count: 30 }).await;
            let map = get_map(simulation);
            assert_eq!((&map.nodes, &map.placements), (&expected_map.nodes, &expected_map.placements));
            assert!(has_one_map(&simulation.cluster.borrow()));
            assert_eq!(list_nodes_with_fork_alarm(&simulation.cluster.borrow()), []);
            Ok(())
        });
    }
}

#[test]
fn returning_directory_with_a_newer_token_keeps_its_map_until_it_is_erased() {
    run_script_with_seed(NODE_COUNT, 0, async |simulation| {
        let token = AdminToken { generation: 1, hash: TokenHash([9; 32]) };
        let expected_map = return_abandoned_map(simulation, ControlRequest::RotateAdminToken(token)).await;
        assert_eq!(get_map(simulation).admin_token, expected_map.admin_token);
        assert_eq!(list_nodes_with_fork_alarm(&simulation.cluster.borrow()), [NodeId(NODE_COUNT as u32 + 1)]);

        restore_directory(simulation, &Directory(NODE_COUNT, DiskImage::new(), None));
        simulation.wait_until(has_one_map).await;
        assert_eq!(list_nodes_with_fork_alarm(&simulation.cluster.borrow()), []);
        Ok(())
    });
}

#[test]
fn rolled_back_control_group_continues_from_the_map_of_the_other_nodes() {
    for seed in 0..3 {
        run_script_with_seed(NODE_COUNT, seed, async |simulation| {
            start_cluster(simulation).await;
            let node = add_drained_node(simulation).await;
            let find_index = |&worker| simulation.cluster.borrow().find_node_index(worker).expect("it has joined");
            let control_indexes = Vec::from_iter(get_map(simulation).placements[0].replicas.iter().map(find_index));
            let directories = Vec::from_iter(control_indexes.iter().map(|&index| copy_directory(simulation, index)));
            cordon_repeatedly(simulation, node).await;
            // The group begins its own history before it hears of the other.
            directories.iter().for_each(|directory| restore_directory(simulation, directory));
            simulation.is_history_reset.set(true);
            let end: Timestamp = simulation.now() + Duration::from_secs(3);
            isolate_nodes(&mut simulation.cluster.borrow_mut(), control_indexes.into_iter().collect(), end);
            let abandoned_map = get_map(simulation);
            let is_forked = |map: &ClusterMap| !abandoned_map.includes(map.position());
            simulation
                .wait_until(|cluster| cluster.iter_workers().any(|(_, worker)| is_forked(worker.cluster_map())))
                .await;
            assert!(simulation.now() < end);

            simulation.wait_until(has_one_map).await;
            assert!(get_map(simulation).nodes[NODE_COUNT].is_cordoned, "a confirmed change is lost");
            Ok(())
        });
    }
}

/// The drained node has erased its replicas, so its map is the only evidence of the later state.
#[test]
fn returning_map_stops_the_shards_that_were_rolled_back_to_before_a_move() {
    return_map_with_a_move(0);
}

#[test]
fn returning_map_stops_a_rolled_back_shard_that_has_since_completed_more_moves() {
    return_map_with_a_move(2);
}

#[test]
#[should_panic(expected = "the shard serves a rolled-back state")]
fn known_issue_shard_whose_voters_were_all_rolled_back_does_not_serve() {
    run_script_with_seed(3, 0, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        simulation.sleep(Duration::from_secs(5)).await;
        let directories = Vec::from_iter((0..3).map(|index| copy_directory(simulation, index)));
        workloads[0].run_probe().await?;
        simulation.is_history_reset.set(true);
        directories.iter().for_each(|directory| restore_directory(simulation, directory));
        for _ in 0..100 {
            assert!(!has_leader(&simulation.cluster.borrow(), ShardId(1)), "the shard serves a rolled-back state");
            simulation.sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    });
}

/// Shard 1 moves a replica and is rolled back. It then moves `later_move_count` replicas, before the map of the first move returns.
fn return_map_with_a_move(later_move_count: usize) {
    run_script_with_seed(NODE_COUNT, 0, async |simulation| {
        start_cluster(simulation).await;
        let node = add_drained_node(simulation).await;
        let directories = Vec::from_iter((0..=NODE_COUNT).map(|index| copy_directory(simulation, index)));
        let (map, moved_node) = (get_map(simulation), get_map(simulation).placements[1].replicas[1].node());
        let request = ControlRequest::SetDraining { node: moved_node, is_draining: true, map_version: u64::MAX };
        send_control_request(simulation, request).await;
        simulation.sleep(Duration::from_secs(20)).await;
        assert!(get_map(simulation).placements[1].reached_version > map.placements[1].version);
        let (abandoned_directory, abandoned_map) = (copy_directory(simulation, NODE_COUNT), get_map(simulation));
        directories.iter().for_each(|directory| restore_directory(simulation, directory));
        simulation.is_history_reset.set(true);
        simulation.sleep(Duration::from_secs(5)).await;
        for _ in 0..later_move_count {
            let node = get_map(simulation).placements[1].replicas[0].node();
            cordon_repeatedly(simulation, node).await;
            let request = ControlRequest::SetDraining { node, is_draining: true, map_version: u64::MAX };
            send_control_request(simulation, request).await;
            simulation.sleep(Duration::from_secs(8)).await;
        }
        let abandoned_version = abandoned_map.placements[1].reached_version;
        assert_eq!(get_map(simulation).placements[1].reached_version > abandoned_version, later_move_count > 0);
        assert!(has_leader(&simulation.cluster.borrow(), ShardId(1)));

        simulation.expects_fork.set(true);
        restore_directory(simulation, &abandoned_directory);
        simulation.sleep(Duration::from_secs(5)).await;
        for _ in 0..20 {
            assert!(!has_leader(&simulation.cluster.borrow(), ShardId(1)), "the shard serves a rolled-back state");
            simulation.sleep(Duration::from_millis(500)).await;
        }
        assert_eq!(list_nodes_with_fork_alarm(&simulation.cluster.borrow()), [node]);

        restore_directory(simulation, &Directory(NODE_COUNT, DiskImage::new(), None));
        simulation.wait_until(|cluster| has_one_map(cluster) && has_leader(cluster, ShardId(1))).await;
        Ok(())
    });
}
