//! The first frame in each direction of a link between workers.

use kenvat_protocol::WorkerId;
use serde::{Deserialize, Serialize};

/// Orders the connection attempts of one worker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DialId {
    /// Random for each start of the worker.
    pub incarnation: u64,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PeerHello {
    /// Stays the first field in every version.
    pub wire_version: u16,
    pub from: WorkerId,
    pub to: WorkerId,
    pub dial: DialId,
    /// Whether the connection is between the monitors of the two nodes.
    pub is_monitor: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerReply {
    /// Stays the first variant in every version.
    Refused { reason: String },
    /// The acceptor has abandoned its own attempts through `last_dial`, whose hellos may still arrive.
    Accepted { last_dial: DialId },
    /// Both workers dialed at once, and the acceptor's connection is the one that stays.
    Superseded,
}
