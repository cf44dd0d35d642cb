//! Copies the replicas of one stopped node into a collection.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use kenvat_protocol::backup::{MAX_FRAGMENT_BYTES, RESTORE_PROGRESS_KEY, RestoreProgress};
use kenvat_protocol::cluster::{ClusterMap, NodeState};
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::state::{MemoryState, StateError};
use kenvat_protocol::versions::get_supported_versions;
use kenvat_protocol::{NodeId, ShardId, WorkerId};
use kenvat_replication::{LogSummary, read_log_summary};
use kenvat_storage::{FileSystem, OverlayFileSystem, Storage, StorageOptions};
use serde::{Deserialize, Serialize};

use crate::counters::apply_operations;
use crate::manifest::{Part, PartList, convert_to_unix_time_s};
use crate::parts::PartWriter;
use crate::{BackupStore, Progress};

/// The data directory of one stopped node.
pub struct NodeDirectory {
    pub cluster_id: String,
    /// At least one. Their directories are only read.
    pub workers: Vec<(WorkerId, Arc<dyn FileSystem>)>,
    /// Random. It tells this copy from others of the node, and the ids of its replicas follow it.
    pub copy_id: u64,
    pub time: SystemTime,
}

/// Describes the copy of one data directory. It is written after the parts, so an interrupted copy counts as none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeCopy {
    /// The node's id, a hyphen, and eight hexadecimal digits.
    pub name: String,
    pub node: NodeId,
    pub(super) cluster_id: String,
    pub(super) unix_time_s: u64,
    pub(super) knowledge: MapKnowledge,
    pub(super) replicas: Vec<ReplicaCopy>,
    /// What could not be read.
    pub faults: Vec<String>,
}

/// The union of several cluster maps, none of which need be the newest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MapKnowledge {
    pub nodes: BTreeSet<NodeId>,
    pub removed_nodes: BTreeSet<NodeId>,
    pub shard_count: u32,
    /// The shards that may have run turns.
    pub initialized_shards: BTreeSet<ShardId>,
    pub admin_token_generation: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReplicaCopy {
    #[serde(with = "hex")]
    pub id: [u8; 8],
    pub worker: WorkerId,
    pub shard: ShardId,
    pub log: LogSummary,
    /// The stored state, and then every later entry of the log.
    pub parts: Vec<Part>,
}

impl NodeCopy {
    pub fn replica_count(&self) -> usize {
        self.replicas.len()
    }

    pub(crate) fn list_parts(&self) -> Vec<PartList<'_>> {
        self.replicas.iter().map(|replica| (replica.id, replica.shard, &replica.parts[..])).collect()
    }
}

impl MapKnowledge {
    fn from_map(map: &ClusterMap) -> Self {
        let removed_nodes = map.nodes.iter().filter(|node| node.state == NodeState::Removed);
        let initialized_shards = map.shards().filter(|(_, placement)| placement.is_initialized);
        Self {
            nodes: map.nodes.iter().map(|node| node.id).collect(),
            removed_nodes: removed_nodes.map(|node| node.id).collect(),
            shard_count: map.shard_count(),
            initialized_shards: initialized_shards.map(|(shard, _)| shard).collect(),
            admin_token_generation: map.get_next_token_generation() - 1,
        }
    }

    pub fn merge_knowledge(&mut self, other: &Self) {
        self.nodes.extend(&other.nodes);
        self.removed_nodes.extend(&other.removed_nodes);
        self.shard_count = self.shard_count.max(other.shard_count);
        self.initialized_shards.extend(&other.initialized_shards);
        self.admin_token_generation = self.admin_token_generation.max(other.admin_token_generation);
    }
}

/// Copies every readable replica of `directory` into `collection`. It blocks on the directory's disk.
pub async fn collect_node(directory: NodeDirectory, collection: &BackupStore, progress: &Progress) -> Result<NodeCopy> {
    let NodeDirectory { cluster_id, workers, copy_id, time } = directory;
    let node = workers.first().context("the directory has no worker")?.0.node();
    let (name, unix_time_s) = (format!("{node}-{:08x}", copy_id >> 32), convert_to_unix_time_s(time));
    let (knowledge, replicas, faults) = Default::default();
    let (mut copy, mut id) = (NodeCopy { name, node, cluster_id, unix_time_s, knowledge, replicas, faults }, copy_id);
    for (worker, file_system) in workers {
        let open_storage = || -> Result<_> {
            let mut storage = Storage::open(Arc::new(OverlayFileSystem::new(file_system)?), StorageOptions::default())?;
            storage.salvage_unreadable_log()?;
            Ok((kenvat_node::read_stored_map(&storage)?, storage))
        };
        let (map, mut storage) = open_storage().with_context(|| format!("cannot read worker {worker}"))?;
        get_supported_versions().check_cluster_version(map.formats.required).map_err(anyhow::Error::msg)?;
        copy.knowledge.merge_knowledge(&MapKnowledge::from_map(&map));
        copy.faults.extend(storage.list_damage().into_iter().map(|damage| format!("worker {worker}: {damage}")));
        for shard in storage.list_replicas().into_iter().filter(|&shard| shard != ShardId::CONTROL) {
            id = id.wrapping_add(1);
            match copy_replica(&mut storage, (id.to_be_bytes(), worker, shard), collection, progress).await {
                Ok(replica) => copy.replicas.extend(replica),
                Err(error) if error.is::<StateError>() => {
                    copy.faults.push(format!("worker {worker}, shard {shard}: {error}"));
                    collection.discard_parts(id.to_be_bytes()).await;
                }
                Err(error) => return Err(error),
            }
        }
    }
    collection.write_node_copy(&copy).await.map(|()| copy)
}

/// Returns `None` for an empty replica. The entries after the stored state may be uncommitted, but they consumed only committed
/// messages and revealed nothing, so a state with them is as valid as one without.
async fn copy_replica(
    storage: &mut Storage,
    (id, worker, shard): ([u8; 8], WorkerId, ShardId),
    collection: &BackupStore,
    progress: &Progress,
) -> Result<Option<ReplicaCopy>> {
    let mut log = read_log_summary(storage, shard)?;
    log.is_complete &= !storage.has_unreadable_log();
    if log.last.index == 0 {
        return Ok(None);
    }
    let (mut writer, mut restore_state) = (PartWriter::new(collection, id, shard), MemoryState::default());
    let mut write_operations = async |operations: &[u8]| {
        apply_operations(&mut restore_state, operations, |key| key == RESTORE_PROGRESS_KEY)?;
        progress.add_bytes(operations.len());
        writer.write_fragment(operations).await
    };
    let (snapshot, mut position) = storage.open_snapshot(shard)?;
    while let Some(operations) = storage.read_snapshot_operations(snapshot, MAX_FRAGMENT_BYTES)? {
        write_operations(&operations).await?;
    }
    storage.close_snapshot(snapshot);
    while position.index < log.last.index {
        for entry in storage.read_entries(shard, position.index + 1..log.last.index + 1, MAX_FRAGMENT_BYTES)? {
            write_operations(&entry.data).await?;
            position = entry.position;
        }
    }
    if let Some(encoded) = restore_state.values.get(&RESTORE_PROGRESS_KEY)
        && !decode_value::<RestoreProgress>(encoded)?.is_finished
    {
        return Err(StateError("it has only a part of the backup that was being restored".to_owned()).into());
    }
    Ok(Some(ReplicaCopy { id, worker, shard, log, parts: writer.finish_parts().await?.0 }))
}
