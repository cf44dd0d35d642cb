//! The first frame in each direction of a link between workers.

use kenvat_protocol::WorkerId;
use kenvat_protocol::versions::{FormatVersion, VersionRange};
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
    /// Stays the first field in every version. It begins with the version of the dialer's data directory.
    pub versions: VersionRange,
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
    /// Stays the second variant. The dialer must raise its data directory to `version`, and dial again.
    VersionRequired { version: FormatVersion },
    /// The acceptor has abandoned its own attempts through `last_dial`, whose hellos may still arrive.
    Accepted { last_dial: DialId },
    /// Both workers dialed at once, and the acceptor's connection is the one that stays.
    Superseded,
}
