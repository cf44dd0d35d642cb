//! The records on a client connection.
//!
//! After the TLS handshake (ALPN [`CLIENT_ALPN`], server name [`SERVER_NAME`]) both sides send frames: a little-endian
//! `u32` length, then a concatenation of `postcard` records. The client's first frame holds one [`ClientHello`], and the
//! node's first frame one [`ServerHello`]. Any worker forwards a request to the shard's leader.

mod party;

use serde::{Deserialize, Serialize};

pub use self::party::{Holding, Party, select_evictions};
use crate::cluster::{ClusterMap, NodeRecord};
use crate::operator::{OperatorRequest, OperatorResult};
use crate::session::{SessionRequest, SessionResponse};
use crate::versions::{FormatVersion, VersionRange};
use crate::{ConnectionId, NodeId, ShardId, WorkerId};

pub const CLIENT_ALPN: &[u8] = b"kenvat-client";
/// The least time between two frames of a client connection to a large cluster, in each direction. Calls spread over
/// many connections there, so each call would otherwise have a packet of its own.
pub const GRID_CLIENT_FRAME_INTERVAL: std::time::Duration = std::time::Duration::from_millis(5);
/// While a client's frame arrives slowly, the node sends an empty frame at this interval, since no ping can overtake it.
pub const PROGRESS_REPORT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
/// A name in every node's certificate. The cluster's own certificate authority is what identifies the cluster.
pub const SERVER_NAME: &str = "node.kenvat.internal";
/// A node's HTTP port is this far above its own port by default, so that nodes on one machine get different ones.
pub const HTTP_PORT_OFFSET: u16 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientHello {
    pub versions: VersionRange,
    /// The worker that should serve the connection. `None` lets the node choose.
    pub worker_index: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerHello {
    Refused {
        reason: String,
    },
    /// All further frames of the connection have the format of `version`.
    Accepted {
        version: FormatVersion,
        worker: WorkerId,
    },
}

/// Where a session's responses go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientAddress {
    pub worker: WorkerId,
    pub connection: ConnectionId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientRequest {
    Session {
        shard: ShardId,
        request: SessionRequest,
    },
    /// `secret` is that of the administrator token, or of the join token for a join. Requests are idempotent, and the
    /// client repeats one that is not answered.
    Operator {
        request_id: u64,
        secret: [u8; 32],
        request: OperatorRequest,
    },
    /// Is answered only after a session on this connection has been authenticated.
    ListNodes,
    Ping,
    /// Asks for the cluster's time, with a value for the answer to repeat. From format version 5 on.
    GetTime(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEndpoint {
    pub node: NodeId,
    pub address: String,
    pub worker_count: u8,
    pub zone: String,
    pub is_in_leader_zone: bool,
    /// See [`NodeRecord::is_slow`].
    pub is_slow: bool,
}

impl NodeEndpoint {
    pub fn list_members(map: &ClusterMap) -> Vec<Self> {
        let describe_node = |record: &NodeRecord| Self {
            node: record.id,
            address: record.descriptor.address.clone(),
            worker_count: record.descriptor.worker_count,
            zone: record.descriptor.zone.clone(),
            is_in_leader_zone: map.is_leader_zone(&record.descriptor.zone),
            is_slow: record.is_slow,
        };
        map.members().map(describe_node).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientResponse {
    /// `leader` produced the response. A connection to it saves the forwarding hop.
    Session {
        leader: WorkerId,
        response: SessionResponse,
    },
    Operator {
        request_id: u64,
        result: OperatorResult,
    },
    Nodes(Vec<NodeEndpoint>),
    /// Sessions that wait for `shard` should resume now.
    LeaderChanged {
        shard: ShardId,
        leader: WorkerId,
        term: u64,
    },
    Pong,
    /// The client sent a malformed frame, and the node closes the connection.
    ProtocolError {
        reason: String,
    },
    /// A worker that does not know the cluster's time sends none.
    Time {
        request_value: u64,
        time_us: u64,
    },
}
