//! The Raft groups of one worker: commit, failover, rejoin and membership.
#![allow(unused_variables, clippy::todo)]

use bytes::Bytes;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::status::{Metrics, ReplicaStatus};
use kenvat_protocol::{BatchId, NodeId, ShardId, Timestamp, WorkerId};

/// Carries messages to other workers. A message may be lost, duplicated or reordered.
pub trait Transport {
    /// Sends the concatenation of `parts` as one message.
    fn send_message(&mut self, to: WorkerId, parts: &[&[u8]]);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// This worker leads `shard`, and the stored state includes every committed entry.
    BecameLeader { shard: ShardId, term: u64 },
    /// The outcome of every batch that is not yet reported as committed is unknown.
    LostLeadership { shard: ShardId },
    /// All batches through `batch` are committed and applied.
    Committed { shard: ShardId, batch: BatchId },
    /// The local replica has learned that `leader`, which may be this worker, leads `shard` in `term`.
    LeaderChanged { shard: ShardId, leader: WorkerId, term: u64 },
}

#[derive(Clone, Debug, Default)]
pub struct ReplicationOptions {}

pub struct Replicator {}

impl Replicator {
    pub fn new(id: WorkerId, incarnation: u64, options: ReplicationOptions, now: Timestamp) -> Self {
        todo!()
    }
    pub fn set_placement(
        &mut self,
        shard: ShardId,
        placement: &Placement,
        now: Timestamp,
        storage: &mut dyn ReplicaStorage,
    ) {
        todo!()
    }
    pub fn remove_replica(&mut self, shard: ShardId, storage: &mut dyn ReplicaStorage) {
        todo!()
    }
    pub fn repair_replica(&mut self, shard: ShardId, now: Timestamp, storage: &mut dyn ReplicaStorage) {
        todo!()
    }
    pub fn declare_lost(&mut self, node: NodeId, now: Timestamp) {
        todo!()
    }
    pub fn handle_message(&mut self, from: WorkerId, message: Bytes, now: Timestamp, storage: &mut dyn ReplicaStorage) {
        todo!()
    }
    pub fn handle_link_opened(&mut self, peer: WorkerId, now: Timestamp) {
        todo!()
    }
    pub fn handle_link_closed(&mut self, peer: WorkerId, now: Timestamp) {
        todo!()
    }
    pub fn next_deadline(&self) -> Timestamp {
        todo!()
    }
    pub fn propose(&mut self, shard: ShardId, batch: BatchId, data: Bytes) {
        todo!()
    }
    pub fn get_uncommitted(&self, shard: ShardId) -> (usize, usize) {
        todo!()
    }
    pub fn advance(&mut self, now: Timestamp, storage: &mut dyn ReplicaStorage, transport: &mut dyn Transport) {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    pub fn is_placement_reached(&self, shard: ShardId) -> bool {
        todo!()
    }
    pub fn begin_shutdown(&mut self) {
        todo!()
    }
    pub fn is_shutdown_complete(&self) -> bool {
        todo!()
    }
    pub fn get_status(&self) -> Vec<ReplicaStatus> {
        todo!()
    }
    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        todo!()
    }
}
