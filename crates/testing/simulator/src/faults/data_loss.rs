//! Faults that destroy synced data. They all strike the same node of a run, because the promises cover one disk.

use std::time::Duration;

use kenvat_storage::{DiskImage, SimulatedFileSystem};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{FaultInjector, isolate_nodes};
use crate::cluster::Cluster;
use crate::configuration::RandomChoices;
use crate::violation::Result;

#[derive(Clone, Copy, Debug)]
pub enum DataLoss {
    BitFlips,
    MissingFile,
    Wipe,
    Rollback,
    /// The node forgets entries that only it and the leader hold, and can then reach only the replica that lacks them.
    RollbackOfQuorum,
    /// The node never returns, and an operator declares it lost.
    Destruction,
    /// The node hangs, is replaced, and returns.
    Duplication,
}

impl DataLoss {
    pub const ALL: [Self; 7] = [
        Self::BitFlips,
        Self::MissingFile,
        Self::Wipe,
        Self::Rollback,
        Self::RollbackOfQuorum,
        Self::Destruction,
        Self::Duplication,
    ];
}

/// Returns the run's faulty node, which becomes `candidate_index` if there is none yet.
fn select_faulty_node(cluster: &mut Cluster, candidate_index: usize) -> Option<usize> {
    if cluster.nodes.iter().any(|node| node.dormant.is_some()) {
        return None;
    }
    if let Some(node_index) = cluster.nodes.iter().position(|node| node.has_faulty_disk) {
        return Some(node_index);
    }
    if cluster.nodes.iter().any(|node| node.may_lack_replicas()) {
        return None;
    }
    // Until the control group has formed, the founder's disk is the only copy of the cluster map.
    cluster.find_newest_map()?.placements.first().filter(|placement| placement.is_initialized)?;
    cluster.nodes[candidate_index].has_faulty_disk = true;
    Some(candidate_index)
}

/// Returns the preferred leader and the other follower of a random shard that `node_index` follows.
pub(super) fn find_other_replicas(cluster: &mut Cluster, node_index: usize) -> Option<(usize, usize)> {
    let placements = cluster.find_newest_map()?.placements.iter().skip(1);
    let candidates = placements.filter_map(|placement| {
        let indexes: Vec<_> = placement.replicas.iter().filter_map(|&worker| cluster.find_node_index(worker)).collect();
        match indexes[..] {
            [leader, own, other] | [leader, other, own] if own == node_index => Some((leader, other)),
            _ => None,
        }
    });
    candidates.collect::<Vec<_>>().into_iter().choose(&mut cluster.random)
}

impl FaultInjector<'_> {
    /// Returns whether the fault was possible.
    pub(super) async fn inject_data_loss(
        &self,
        fault: DataLoss,
        node_index: usize,
        duration: Duration,
    ) -> Result<bool> {
        let (simulation, cluster) = (self.simulation, &self.simulation.cluster);
        let Some(node_index) = select_faulty_node(&mut cluster.borrow_mut(), node_index) else { return Ok(false) };
        let disks = cluster.borrow().nodes[node_index].disks.clone();
        let copy_images = || disks.iter().map(SimulatedFileSystem::copy_image).collect::<Vec<_>>();
        match fault {
            DataLoss::BitFlips => self.damage_files(node_index, 8, SimulatedFileSystem::flip_random_bit),
            DataLoss::MissingFile => self.damage_files(node_index, 1, SimulatedFileSystem::remove_random_file),
            DataLoss::Wipe => {
                self.restore_disks(node_index, &vec![DiskImage::new(); disks.len()]);
                cluster.borrow_mut().nodes[node_index].initial_map = None;
            }
            DataLoss::Rollback => {
                let images = copy_images();
                simulation.sleep(duration).await;
                self.restore_disks(node_index, &images);
            }
            DataLoss::RollbackOfQuorum => {
                let Some((leader, follower)) = find_other_replicas(&mut cluster.borrow_mut(), node_index) else {
                    return Ok(false);
                };
                let (images, rollback_time) = (copy_images(), simulation.now() + duration);
                isolate_nodes(&mut cluster.borrow_mut(), [follower].into(), rollback_time);
                simulation.sleep(duration).await;
                self.restore_disks(node_index, &images);
                let election_duration = Duration::from_secs(2);
                isolate_nodes(&mut cluster.borrow_mut(), [leader].into(), rollback_time + election_duration);
                simulation.sleep(election_duration).await;
            }
            DataLoss::Duplication => return Ok(self.duplicate_node(node_index).await),
            DataLoss::Destruction => return self.destroy_node(node_index, duration).await,
        }
        Ok(true)
    }

    /// Damages files under the running process, which is then restarted in half of the cases.
    fn damage_files(&self, node_index: usize, max_count: u32, damage: fn(&SimulatedFileSystem) -> Option<String>) {
        let cluster = &mut *self.simulation.cluster.borrow_mut();
        let disk = cluster.random.choose_value(&cluster.nodes[node_index].disks);
        for _ in 0..cluster.random.random_range(1..=max_count) {
            let file = damage(&disk);
            tracing::info!(node = ?cluster.nodes[node_index].id, file, "damaged a file");
        }
        if cluster.random.random() {
            cluster.stop_node(node_index, false);
        }
    }

    fn restore_disks(&self, node_index: usize, images: &[DiskImage]) {
        let cluster = &mut *self.simulation.cluster.borrow_mut();
        cluster.stop_node(node_index, false);
        tracing::info!(node = ?cluster.nodes[node_index].id, "replacing the disk's contents");
        cluster.nodes[node_index].disks.iter().zip(images).for_each(|(disk, image)| disk.restore_image(image));
    }
}
