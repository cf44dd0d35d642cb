//! An operator starts a node from another data directory while the first one, or its process, still exists.

use std::time::Duration;

use kenvat_protocol::status::ReplicaRole;
use kenvat_storage::{DiskImage, SimulatedFileSystem};
use rand::Rng;

use super::data_loss::find_other_replicas;
use super::{FaultInjector, isolate_nodes};
use crate::cluster::Cluster;
use crate::configuration::RandomChoices;

/// Long enough for a rejoin, or for an election and some commits.
const PHASE_DURATION_US: std::ops::Range<u64> = 700_000..2_500_000;

impl FaultInjector<'_> {
    /// Replaces a hung node, from an empty or a copied directory. Each of the two processes then runs in turn with one
    /// other replica of a shard. Returns whether that was possible.
    pub(super) async fn duplicate_node(&self, node_index: usize) -> bool {
        let (simulation, cluster) = (self.simulation, &self.simulation.cluster);
        let Some((leader, follower)) = find_other_replicas(&mut cluster.borrow_mut(), node_index) else { return false };
        if self.reserve_operator(node_index).is_none() {
            return false;
        }
        let is_copy: bool = simulation.random().random();
        let create_image = |disk: &SimulatedFileSystem| if is_copy { disk.copy_image() } else { DiskImage::new() };
        let images: Vec<_> = cluster.borrow().nodes[node_index].disks.iter().map(create_image).collect();
        cluster.borrow_mut().nodes[node_index].was_duplicated = true;
        cluster.borrow_mut().start_duplicate(node_index, &images);
        simulation.sleep_randomly(PHASE_DURATION_US).await;
        let phase_count = simulation.random().random_range(1..=3);
        for isolated_index in [follower, leader, follower].into_iter().take(phase_count) {
            let duration = simulation.random().draw_duration(PHASE_DURATION_US);
            cluster.borrow_mut().swap_processes(node_index);
            let end = simulation.now() + duration;
            isolate_nodes(&mut cluster.borrow_mut(), [isolated_index].into(), end);
            simulation.sleep(duration).await;
        }
        cluster.borrow_mut().nodes[node_index].dormant = None;
        self.is_operator_busy.set(false);
        true
    }

    /// Lets two nodes of three commit without the third, and then runs them for `duration` on empty directories, as if their
    /// volumes were not mounted. Returns whether that was possible.
    pub(super) async fn unmount_two_disks(&self, stale_index: usize, duration: Duration) -> bool {
        let (simulation, cluster) = (self.simulation, &self.simulation.cluster);
        let lag = simulation.random().draw_duration(50_000..1_000_000);
        let end = simulation.now() + lag;
        isolate_nodes(&mut cluster.borrow_mut(), [stale_index].into(), end);
        simulation.sleep(lag).await;
        if !has_three_voters_everywhere(&cluster.borrow(), stale_index) || self.reserve_operator(stale_index).is_none()
        {
            return false;
        }
        let node_indexes = (0..3).filter(|&index| index != stale_index);
        for node_index in node_indexes.clone() {
            let cluster = &mut *cluster.borrow_mut();
            cluster.stop_node(node_index, false);
            cluster.start_duplicate(node_index, &vec![DiskImage::new(); cluster.nodes[node_index].disks.len()]);
        }
        simulation.sleep(duration + Duration::from_secs(1)).await;
        for node_index in node_indexes {
            cluster.borrow_mut().stop_node(node_index, false);
            cluster.borrow_mut().restore_dormant_process(node_index);
        }
        self.is_operator_busy.set(false);
        true
    }
}

/// Returns whether every shard must wait for the two other nodes. One that continued on the empty directories would be
/// rolled back on two disks when the intact ones return.
fn has_three_voters_everywhere(cluster: &Cluster, node_index: usize) -> bool {
    let Some(map) = cluster.find_newest_map() else { return false };
    let workers = cluster.iter_workers().filter(|(node, _)| node.id == cluster.nodes[node_index].id);
    let replicas = workers.flat_map(|(_, worker)| worker.get_status().replicas);
    let voting_replicas = replicas.filter(|replica| {
        replica.role != ReplicaRole::Rejoining && replica.voters.len() == 3 && replica.last_index > 1
    });
    cluster.nodes.len() == 3
        && cluster.nodes.iter().all(|node| !node.may_report_damage())
        && map.is_formed()
        && voting_replicas.count() == map.placements.len()
}
