//! What a control leader passes on to the next besides the map, so that a change of leader postpones no rebuild.

use std::collections::BTreeMap;

use kenvat_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// The control group stores it. It stays unchanged in a healthy cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// For how many seconds the leaders have missed each node, at least.
    pub(crate) silences_s: BTreeMap<NodeId, u64>,
    /// The cluster time at which the ends of the maintenances were last computed.
    pub(crate) maintenance_time_us: u64,
}
