//! The encoding of frames between workers.
//!
//! A frame is a [`FrameHeader`] and a sequence of records. Each record is a kind byte, its addressing, and a
//! length-prefixed body, so a relay forwards a body without decoding it.

use std::time::Duration;

use kenvat_control::WorkerReport;
use kenvat_kernel::DiskUse;
use kenvat_kernel::vats::{StandbyRole, WorkingSet};
use kenvat_protocol::client::ClientResponse;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::codec::{DecodeError, Reader, encode_value, write_bytes, write_varint};
use kenvat_protocol::events::{Actor, AdministrativeEvent, EventKey};
use kenvat_protocol::map_lineage::MapPosition;
use kenvat_protocol::operator::{ControlRequest, OperatorRequest};
use kenvat_protocol::problem::Alarm;
use kenvat_protocol::{AccountId, ConnectionId, NodeId, ShardId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::cluster_clock::{ClockRequest, ClockResponse};
use crate::rounds::{RoundDelays, RoundStamp};

const REPLICATION: u8 = 0;
const LINK: u8 = 1;
const PACKET: u8 = 2;
const SESSION: u8 = 3;
const CONTROL: u8 = 4;
const WORKER: u8 = 5;

/// How a worker's disk limits the accounts of its shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskLimits {
    pub spare_bytes: u64,
    pub is_nearly_full: bool,
    /// How much of the reserve the node's own data has taken.
    pub used_reserve_percent: u8,
    /// Those that have taken more of the disk's pool than is left.
    pub exhausted_accounts: Vec<AccountId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FrameHeader {
    /// The sender's map version. A receiver with an older map asks for the new one.
    pub map_version: u64,
    /// Whether the sender takes silence as a failure of the link.
    pub expects_answer: bool,
    /// Whether the sender has received a frame that expected an answer. Only that proves both directions.
    pub is_answer: bool,
    pub round: RoundStamp,
    /// The sender's [`crate::cut_clock::CutClock`]. The receiver adopts it before it handles any record.
    pub cut: u64,
}

impl FrameHeader {
    pub const BYTES: usize = 40;

    /// Overwrites the start of `frame`.
    pub fn write(self, frame: &mut [u8]) {
        let word = self.map_version << 2 | u64::from(self.is_answer) << 1 | u64::from(self.expects_answer);
        postcard::to_slice(&(word.to_le_bytes(), self.cut.to_le_bytes(), self.round), &mut frame[..Self::BYTES])
            .expect("a header has a fixed size");
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (word, cut) = (u64::from_le_bytes(reader.read_value()?), u64::from_le_bytes(reader.read_value()?));
        let round = reader.read_value()?;
        Ok(Self { map_version: word >> 2, is_answer: word & 2 != 0, expects_answer: word & 1 != 0, round, cut })
    }
}

/// A claim that `leader` was elected for `shard` in `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaderHint {
    pub shard: ShardId,
    pub leader: WorkerId,
    pub term: u64,
}

/// A message for the other end of a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum LinkMessage {
    MapRequest,
    Map(Box<ClusterMap>),
    /// A new leader is serving. Its grid neighbors pass this on to theirs.
    LeaderAnnouncement(LeaderHint),
    /// From a shard's leader to another of its replicas.
    WorkingSet {
        shard: ShardId,
        role: StandbyRole,
        working_set: WorkingSet,
    },
    /// The sender has loaded the working set that it received as the successor.
    SuccessorPrepared {
        shard: ShardId,
    },
    /// To the workers with which the sender shares a shard.
    DiskLimits(DiskLimits),
    /// From a shard's leader to its replicas, and from those to the other workers of their nodes.
    DiskUse {
        shard: ShardId,
        disk_use: DiskUse,
    },
    /// From a shard's leader, whose archive waits for the store, to its other replicas.
    CopyArchiveQueue {
        shard: ShardId,
    },
    ClockRequest(ClockRequest),
    ClockResponse(ClockResponse),
    /// The receiver reports the sender's `alarm` for `duration`.
    ProcessAlarm {
        alarm: Alarm,
        duration: Duration,
    },
    /// `node` was declared lost on the sender, and the map does not show it as removed yet.
    LostNode(NodeId),
}

/// The body of [`Content::Worker`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum WorkerMessage {
    ClientResponse {
        connection: ConnectionId,
        response: ClientResponse,
    },
    OperatorRequest {
        connection: ConnectionId,
        request_id: u64,
        authority: Authority,
        request: OperatorRequest,
    },
    /// Asks a replica for a hint, if it knows a term after `known_term` or `has_leader` is false.
    LeaderQuery {
        shard: ShardId,
        known_term: u64,
        has_leader: bool,
    },
    LeaderHint(LeaderHint),
    /// The control group has committed a batch after it received this request, and had not replaced the token.
    TokenConfirmed(TokenConfirmation),
    /// The control group and most nodes have `map`, and the receiver's map at `replaced` is of another history.
    MapCorrection {
        replaced: MapPosition,
        map: Box<ClusterMap>,
    },
    /// A shard's full queue has dropped `count` requests of one of the receiver's connections.
    DroppedRequests {
        connection: ConnectionId,
        count: u32,
    },
}

/// What the worker to which the client is connected knows about the token of an operator request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Authority {
    JoinToken,
    AdminToken {
        /// A receiver that knows a later one drops the request.
        generation: u64,
        /// Whether the token's lease is valid.
        is_confirmed: bool,
    },
}

impl Authority {
    /// `map` has the administrator token that the request has presented.
    pub fn to_actor(self, map: &ClusterMap) -> Actor {
        match self {
            Self::JoinToken => Actor::from_join_token(),
            Self::AdminToken { .. } => Actor::from_admin_token(map.admin_token),
        }
    }

    pub fn is_replaced(self, current_generation: u64) -> bool {
        matches!(self, Self::AdminToken { generation, .. } if generation < current_generation)
    }
}

/// Asks whether the administrator token of `generation` is still the current one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TokenConfirmation {
    pub generation: u64,
    /// The process that asks, and its monotonic time.
    pub incarnation: u64,
    pub time_us: u64,
}

/// The body of [`Content::Control`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ControlMessage {
    Report(WorkerReport),
    /// The fields are those of [`WorkerMessage::OperatorRequest`].
    Request {
        connection: ConnectionId,
        request_id: u64,
        authority: Authority,
        request: ControlRequest,
    },
    /// Asks for the refusal of a token whose shard is not in the sender's map, which may be old.
    UnknownShard {
        connection: ConnectionId,
        request_id: u64,
        shard: ShardId,
    },
    Delays(RoundDelays),
    /// An action that the sender took without the control group. It follows each report, and its key makes a repeat harmless.
    Event(EventKey, AdministrativeEvent),
    ConfirmToken(TokenConfirmation),
}

/// What the body of a routed record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Content {
    /// A channel packet between two kernels.
    Packet {
        from: ShardId,
        to: ShardId,
    },
    /// A client's `SessionRequest`.
    Session {
        shard: ShardId,
        connection: ConnectionId,
    },
    Control,
    Worker,
}

impl Content {
    /// Returns the shard whose leader should receive the record.
    pub fn shard(self) -> Option<ShardId> {
        match self {
            Self::Packet { to: shard, .. } | Self::Session { shard, .. } => Some(shard),
            Self::Control => Some(ShardId::CONTROL),
            Self::Worker => None,
        }
    }
}

/// What a relay does with a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// It passes the record on by its own view of the grid.
    Grid,
    /// It sent the record to a relay whose link to the destination is down, and now bypasses the grid.
    Returned,
    /// It uses its direct link to the destination, because the grid would lead back to a link that is down.
    Detour,
    /// Like `Grid`, but it drops the record if its link to the destination is down.
    GridOnly,
}

/// A record that may pass through other workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RoutedRecord<'a> {
    pub content: Content,
    pub origin: WorkerId,
    /// The number of workers that have passed the record on. It ends loops between workers with different views.
    pub hop_count: u8,
    pub route: Route,
    pub body: &'a [u8],
}

impl<'a> RoutedRecord<'a> {
    pub fn new(content: Content, origin: WorkerId, body: &'a [u8]) -> Self {
        Self { content, origin, hop_count: 0, route: Route::Grid, body }
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Record<'a> {
    Replication(&'a [u8]),
    Link(LinkMessage),
    Routed { destination: WorkerId, record: RoutedRecord<'a> },
}

pub(crate) fn write_replication_record(frame: &mut Vec<u8>, parts: &[&[u8]]) {
    frame.push(REPLICATION);
    write_varint(frame, parts.iter().map(|part| part.len() as u64).sum());
    for part in parts {
        frame.extend_from_slice(part);
    }
}

pub(crate) fn write_link_record(frame: &mut Vec<u8>, message: &LinkMessage) {
    frame.push(LINK);
    write_bytes(frame, &encode_value(message));
}

pub(crate) fn write_routed_record(frame: &mut Vec<u8>, destination: WorkerId, record: RoutedRecord<'_>) {
    let (kind, fields): (u8, &[u64]) = match record.content {
        Content::Packet { from, to } => (PACKET, &[from.0.into(), to.0.into()]),
        Content::Session { shard, connection } => (SESSION, &[shard.0.into(), connection.0]),
        Content::Control => (CONTROL, &[]),
        Content::Worker => (WORKER, &[]),
    };
    frame.push(kind);
    for &field in fields {
        write_varint(frame, field);
    }
    write_varint(frame, destination.0.into());
    write_varint(frame, record.origin.0.into());
    frame.push(record.hop_count << 2 | record.route as u8);
    write_bytes(frame, record.body);
}

pub(crate) fn read_record<'a>(reader: &mut Reader<'a>) -> Result<Record<'a>, DecodeError> {
    let read_shard = |reader: &mut Reader<'_>| reader.read_varint_u32().map(ShardId);
    let content = match reader.read_u8()? {
        REPLICATION => return Ok(Record::Replication(reader.read_bytes()?)),
        LINK => return Ok(Record::Link(Reader::new(reader.read_bytes()?).read_value()?)),
        PACKET => Content::Packet { from: read_shard(reader)?, to: read_shard(reader)? },
        SESSION => Content::Session { shard: read_shard(reader)?, connection: ConnectionId(reader.read_varint()?) },
        CONTROL => Content::Control,
        WORKER => Content::Worker,
        kind => return Err(DecodeError::InvalidValue { field: "record kind", value: kind.into() }),
    };
    let destination = WorkerId(reader.read_varint_u32()?);
    let origin = WorkerId(reader.read_varint_u32()?);
    let hop_byte = reader.read_u8()?;
    let route = match hop_byte & 3 {
        0 => Route::Grid,
        1 => Route::Returned,
        2 => Route::Detour,
        _ => Route::GridOnly,
    };
    let record = RoutedRecord { content, origin, hop_count: hop_byte >> 2, route, body: reader.read_bytes()? };
    Ok(Record::Routed { destination, record })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn reads_written_record_and_rejects_every_truncation(ids: [u32; 4], connection: u64, body: Vec<u8>) {
            let contents = [
                Content::Packet { from: ShardId(ids[0]), to: ShardId(ids[1]) },
                Content::Session { shard: ShardId(ids[0]), connection: ConnectionId(connection) },
                Content::Control,
                Content::Worker,
            ];
            for content in contents {
                let destination = WorkerId(ids[2]);
                let record = RoutedRecord { content, origin: WorkerId(ids[3]), hop_count: 2, route: Route::Returned, body: &body };
                let mut frame = Vec::new();
                write_routed_record(&mut frame, destination, record);
                assert_eq!(read_record(&mut Reader::new(&frame)), Ok(Record::Routed { destination, record }));
                for length in 0..frame.len() {
                    assert_eq!(read_record(&mut Reader::new(&frame[..length])), Err(DecodeError::Truncated));
                }
            }
        }
    }
}
