//! The cluster map on a disk: in the identity file, in each worker's record, and in the control group's state.

use serde::Deserialize;

use crate::NodeId;
use crate::cluster::{AdminToken, ClusterMap, NodeDescriptor, NodeRecord, NodeState, Placement};
use crate::codec::{DecodeError, Reader};

/// Precedes the map. Releases before 0.4.0 began with the map's version, which is never this high.
const FORMAT_MARKER: u64 = u64::MAX;

/// Serializes as what [`read_map`] reads.
#[derive(serde::Serialize)]
pub struct StoredMap<'a>(u64, &'a ClusterMap);

impl<'a> StoredMap<'a> {
    pub fn new(map: &'a ClusterMap) -> Self {
        Self(FORMAT_MARKER, map)
    }
}

/// A [`NodeDescriptor`] of the releases before 0.4.0.
#[derive(Deserialize)]
pub struct DescriptorWithoutZone {
    address: String,
    machine: String,
    worker_count: u8,
}

impl From<DescriptorWithoutZone> for NodeDescriptor {
    fn from(DescriptorWithoutZone { address, machine, worker_count }: DescriptorWithoutZone) -> Self {
        Self { address, machine, zone: String::new(), worker_count }
    }
}

/// Reads the map that any release has stored.
pub fn read_map(reader: &mut Reader<'_>) -> Result<ClusterMap, DecodeError> {
    let version = reader.read_varint()?;
    if version == FORMAT_MARKER {
        return reader.read_value();
    }
    type Nodes = Vec<(NodeId, DescriptorWithoutZone, NodeState)>;
    let (nodes, placements, admin_token): (Nodes, Vec<Placement>, AdminToken) = reader.read_value()?;
    let nodes =
        nodes.into_iter().map(|(id, descriptor, state)| NodeRecord { state, ..NodeRecord::new(id, descriptor.into()) });
    Ok(ClusterMap { version, nodes: nodes.collect(), placements, admin_token, ..ClusterMap::default() })
}
