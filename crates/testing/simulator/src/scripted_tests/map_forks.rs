//! Two histories of the cluster map meet.

use std::time::Duration;

use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::operator::ControlRequest;
use kenvat_protocol::problem::ProblemKind;
use kenvat_protocol::{NodeId, Timestamp};
use kenvat_storage::DiskImage;

use super::membership::send_control_request;
use super::run_script_with_seed;
use crate::cluster::Cluster;
use crate::faults::isolate_nodes;
use crate::scenario::form_cluster;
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

#[test]
fn returning_directory_adopts_the_map_of_the_cluster() {
    for seed in 0..3 {
        run_script_with_seed(NODE_COUNT, seed, async |simulation| {
            start_cluster(simulation).await;
            let node = add_drained_node(simulation).await;
            let directories = Vec::from_iter((0..=NODE_COUNT).map(|index| copy_directory(simulation, index)));
            cordon_repeatedly(simulation, node).await;
            let (abandoned_directory, abandoned_map) = (copy_directory(simulation, NODE_COUNT), get_map(simulation));
            directories.iter().for_each(|directory| restore_directory(simulation, directory));
            simulation.is_history_reset.set(true);
            simulation.sleep(Duration::from_secs(5)).await;
            assert!(get_map(simulation).version < abandoned_map.version);

            restore_directory(simulation, &abandoned_directory);
            simulation.sleep(Duration::from_secs(1)).await;
            simulation.wait_until(has_one_map).await;
            assert!(!get_map(simulation).nodes[NODE_COUNT].is_cordoned, "the abandoned map has spread");
            let cluster = simulation.cluster.borrow();
            let mut alarms = cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().alarms);
            assert!(alarms.all(|alarm| alarm.kind != ProblemKind::ForkedMap));
            Ok(())
        });
    }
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
