//! Tells a replica that has lost its data from one that never had any, such as a first voter that missed its group's start.

use std::collections::BTreeMap;

use kenvat_protocol::WorkerId;
use serde::{Deserialize, Serialize};

/// Drawn at random when a worker starts without a stored one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u32);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskHistory {
    own_id: DiskId,
    /// The disk with which each peer was first seen. It is `None` if the replicas are older than this record.
    first_ids: Option<BTreeMap<WorkerId, DiskId>>,
}

impl DiskHistory {
    pub fn new(own_id: DiskId, has_replicas: bool) -> Self {
        Self { own_id, first_ids: (!has_replicas).then(BTreeMap::new) }
    }

    pub fn own_id(&self) -> DiskId {
        self.own_id
    }

    /// Returns whether `peer` was not seen before.
    pub fn record_disk(&mut self, peer: WorkerId, disk: DiskId) -> bool {
        let first_ids = self.first_ids.as_mut().filter(|first_ids| !first_ids.contains_key(&peer));
        first_ids.map(|first_ids| first_ids.insert(peer, disk)).is_some()
    }

    pub fn list_first_ids(&self, peers: impl Iterator<Item = WorkerId>) -> Vec<(WorkerId, DiskId)> {
        peers.filter_map(|peer| Some((peer, *self.first_ids.as_ref()?.get(&peer)?))).collect()
    }
}
