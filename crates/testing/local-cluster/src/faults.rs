//! Fault injection. Each method returns once its fault is in effect.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, ensure};

use crate::LocalCluster;
use crate::control_pipe::FaultSettings;
use crate::node_process::NodeProcess;

const COPY_SUFFIX: &str = ".copy";

/// Names one partition, so that overlapping partitions heal independently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartitionId(u64);

struct Partition {
    node_indexes: Vec<usize>,
    is_one_way: bool,
}

impl Partition {
    fn is_blocking(&self, sender_index: usize, receiver_index: usize) -> bool {
        let is_sender_inside = self.node_indexes.contains(&sender_index);
        is_sender_inside != self.node_indexes.contains(&receiver_index) && (is_sender_inside || !self.is_one_way)
    }
}

/// The faults that outlast a restart of the node.
#[derive(Default)]
pub(crate) struct FaultState {
    partitions: BTreeMap<PartitionId, Partition>,
    created_partition_count: u64,
    sync_delays: BTreeMap<usize, Duration>,
    clock_skews_us: BTreeMap<usize, i64>,
    disk_spaces: BTreeMap<usize, (u64, u64)>,
}

impl LocalCluster {
    /// Sends SIGKILL and waits for the exit. [`Self::restart_node`] undoes it.
    pub fn kill_node(&self, node_index: usize) -> Result<()> {
        drop(self.lock_node(node_index)?.take_process());
        Ok(())
    }

    /// Kills the node and erases its data directory.
    pub fn wipe_node(&self, node_index: usize) -> Result<()> {
        self.kill_node(node_index)?;
        remove_directory(&self.get_data_directory(node_index))
    }

    /// Saves the copy that [`Self::roll_back_node`] restores. The node is paused meanwhile, so the copy is a state
    /// that a crash could have left.
    pub fn save_data_copy(&self, node_index: usize) -> Result<()> {
        let copy_path = self.layout.get_node_path(node_index, COPY_SUFFIX);
        remove_directory(&copy_path)?;
        let mut slot = self.lock_node(node_index)?;
        let mut running_process = slot.process.as_mut().filter(|process| !process.is_paused());
        running_process.as_deref_mut().map_or(Ok(()), NodeProcess::pause)?;
        let result = copy_directory(&self.get_data_directory(node_index), &copy_path);
        running_process.map_or(Ok(()), NodeProcess::resume)?;
        result.with_context(|| format!("cannot write {}", copy_path.display()))
    }

    /// Kills the node and replaces its data directory with the last copy from [`Self::save_data_copy`].
    pub fn roll_back_node(&self, node_index: usize) -> Result<()> {
        let copy_path = self.layout.get_node_path(node_index, COPY_SUFFIX);
        ensure!(copy_path.exists(), "the node at index {node_index} has no saved copy; call save_data_copy first");
        self.wipe_node(node_index)?;
        copy_directory(&copy_path, &self.get_data_directory(node_index))
            .with_context(|| format!("cannot restore {}", copy_path.display()))
    }

    /// Sends SIGSTOP, if the node is running.
    pub fn pause_node(&self, node_index: usize) -> Result<()> {
        self.lock_node(node_index)?.process.as_mut().map_or(Ok(()), NodeProcess::pause)
    }

    pub fn resume_node(&self, node_index: usize) -> Result<()> {
        self.lock_node(node_index)?.process.as_mut().map_or(Ok(()), NodeProcess::resume)
    }

    /// Silently loses the frames that `node_indexes` send to all other nodes and, unless `is_one_way`, those in the
    /// opposite direction. Clients still reach every node.
    pub fn partition_nodes(&self, node_indexes: &[usize], is_one_way: bool) -> Result<PartitionId> {
        node_indexes.iter().try_for_each(|&node_index| self.lock_node(node_index).map(drop))?;
        let mut faults = self.faults.lock();
        faults.created_partition_count += 1;
        let partition_id = PartitionId(faults.created_partition_count);
        faults.partitions.insert(partition_id, Partition { node_indexes: node_indexes.to_vec(), is_one_way });
        self.publish_faults(&faults)?;
        Ok(partition_id)
    }

    pub fn heal_partition(&self, partition_id: PartitionId) -> Result<()> {
        let mut faults = self.faults.lock();
        faults.partitions.remove(&partition_id);
        self.publish_faults(&faults)
    }

    /// Adds `sync_delay` to each of the node's syncs. Zero ends the fault.
    pub fn set_sync_delay(&self, node_index: usize, sync_delay: Duration) -> Result<()> {
        drop(self.lock_node(node_index)?);
        let mut faults = self.faults.lock();
        faults.sync_delays.insert(node_index, sync_delay);
        self.publish_faults(&faults)
    }

    /// Adds `clock_skew_us` to the node's wall clock. Zero ends the fault.
    pub fn set_clock_skew(&self, node_index: usize, clock_skew_us: i64) -> Result<()> {
        drop(self.lock_node(node_index)?);
        let mut faults = self.faults.lock();
        faults.clock_skews_us.insert(node_index, clock_skew_us);
        self.publish_faults(&faults)
    }

    /// Makes the node's disk report this space, whatever is written to it.
    pub fn set_disk_space(&self, node_index: usize, available_bytes: u64, total_bytes: u64) -> Result<()> {
        drop(self.lock_node(node_index)?);
        let mut faults = self.faults.lock();
        faults.disk_spaces.insert(node_index, (available_bytes, total_bytes));
        self.publish_faults(&faults)
    }

    pub(crate) fn compute_fault_settings(&self, faults: &FaultState, node_index: usize) -> FaultSettings {
        let is_blocked = |&peer_index: &usize| {
            faults.partitions.values().any(|partition| partition.is_blocking(node_index, peer_index))
        };
        let blocked_indexes = (0..self.node_count()).filter(is_blocked);
        FaultSettings {
            blocked_nodes: blocked_indexes.filter_map(|peer_index| self.get_node_id(peer_index)).collect(),
            sync_delay: faults.sync_delays.get(&node_index).copied().unwrap_or_default(),
            clock_offset_us: self.options.clock_offset_us + faults.clock_skews_us.get(&node_index).unwrap_or(&0),
            disk_space: faults.disk_spaces.get(&node_index).copied(),
        }
    }

    fn publish_faults(&self, faults: &FaultState) -> Result<()> {
        for node_index in 0..self.node_count() {
            let fault_settings = self.compute_fault_settings(faults, node_index);
            if let Some(process) = &mut self.lock_node(node_index)?.process {
                process.send_faults(&fault_settings);
                process.wait_until_faults_applied()?;
            }
        }
        Ok(())
    }
}

fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_blocked_pairs(is_one_way: bool) -> Vec<(usize, usize)> {
        let partition = Partition { node_indexes: vec![0, 1], is_one_way };
        let pairs = (0..3).flat_map(|sender| (0..3).map(move |receiver| (sender, receiver)));
        pairs.filter(|&(sender, receiver)| partition.is_blocking(sender, receiver)).collect()
    }

    #[test]
    fn partition_blocks_only_traffic_between_its_sides() {
        assert_eq!(list_blocked_pairs(false), [(0, 2), (1, 2), (2, 0), (2, 1)]);
        assert_eq!(list_blocked_pairs(true), [(0, 2), (1, 2)]);
    }
}
