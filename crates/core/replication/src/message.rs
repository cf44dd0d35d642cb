//! The messages between replicators: a `postcard` header that starts with a [`Stamp`], then entry or
//! snapshot data that is never copied.

use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::codec::{DecodeError, Reader, write_value, write_varint};
use kenvat_protocol::replica_storage::{DiskId, LogEntry, LogPosition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::fencing::{Claim, FencingMessage, Stamp};
use crate::lineage::{Comparison, Evidence, Lineage};
use crate::rejoin_rule::Report;

/// The bound on received terms and indexes, below which arithmetic on them cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;
/// The same for terms, whose high 32 bits version 0.3.0 has set to a Unix time in seconds.
const MAX_TERM: u64 = u64::MAX - (1 << 48);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Heartbeat(Heartbeat),
    Group(ShardId, GroupMessage),
    Fencing(FencingMessage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Whether the sender receives the recipient's messages. It is false in a one-way partition.
    pub is_receiving: bool,
    /// Whether the sender is in the middle of receiving a long message from the recipient.
    pub has_partial_message: bool,
    pub eligibility: LeaderEligibility,
    /// The highest [`Stamp::round`] that the sender has received from the recipient.
    pub peer_round: u64,
    pub disk: DiskId,
}

/// How suitable a worker is as a leader, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaderEligibility {
    Healthy,
    /// It keeps its leaderships, because two followers commit without it, but takes no new ones by choice.
    SlowDisk,
    /// Its node is short of CPU time or has bad links. It hands its leaderships over to replicas that are more eligible.
    Degraded,
    /// It hands over its leaderships, because it is shutting down or its disk or its kernels have stalled.
    Resigning,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupMessage {
    Raft(RaftEnvelope),
    /// A rejoining replica asks for a [`Report`].
    Query {
        nonce: u64,
        claim: Claim,
        disk: DiskId,
        evidence: Box<Evidence>,
    },
    Report {
        nonce: u64,
        report: Box<Report>,
        /// Of the sender's last entry with the term of the query's [`Evidence::last`] that is not after it.
        checksum: Option<EntryChecksum>,
    },
    /// Asks the sender of a Raft request of `term` to compare its log with `evidence`.
    Compare {
        nonce: u64,
        term: u64,
        evidence: Box<Evidence>,
    },
    Compared {
        nonce: u64,
        comparison: Comparison,
        last: LogPosition,
    },
    /// The sender's log, which ends at `last`, and the recipient's contradict each other.
    Fork {
        last: LogPosition,
        /// The sender's disk, if its evidence is the cluster map on that. It follows the header, where 0.4.0 ignores it.
        #[serde(skip)]
        map_disk: Option<DiskId>,
    },
    Fetch {
        request: Fetch,
        /// For the [`Report`] that answers the request if its target is gone.
        evidence: Box<Evidence>,
    },
    Fetched {
        request: Fetch,
        segment: LogSegment,
    },
    ChunkRequest(ChunkRequest),
    Chunk(Chunk),
    UploadStatus(UploadStatus),
}

/// Acknowledges the chunks before `id`, and asks for a window of further ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRequest {
    pub id: ChunkId,
    /// How often the receiver has found a chunk to be lost. An increase makes the sender repeat its window.
    pub loss_count: u64,
}

/// Answers a request that asks for nothing new. It follows the chunks on their link, so any that it overtakes is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadStatus {
    /// The first chunk that has not been sent since the last increase of `loss_count`.
    pub next: ChunkId,
    pub loss_count: u64,
    /// `None` if the sender has closed the snapshot.
    pub upload_nonce: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryChecksum {
    pub position: LogPosition,
    /// The CRC-32 of the entry's data.
    pub value: u32,
}

/// Part of the state at `position`. The last chunk has no data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub id: ChunkId,
    /// Chosen at random by the sender. A delayed first request opens a second snapshot for the same transfer.
    pub upload_nonce: u64,
    pub position: LogPosition,
    pub is_last: bool,
    /// About the size of this chunk and all later ones.
    pub remaining_bytes: u64,
    #[serde(skip)]
    pub data: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftEnvelope {
    /// A response repeats the token of its request. See [`crate::incarnation`].
    pub token: u64,
    pub term: u64,
    /// That of the sender's log, in a vote request or a probe. It saves the recipient a [`GroupMessage::Compare`].
    pub lineage: Option<Box<Lineage>>,
    pub message: RaftMessage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftMessage {
    Append(LogSegment),
    /// The log matches the leader's through `index`, and is durable.
    AppendAccepted {
        index: u64,
        commit_index: u64,
        placement_version: u64,
        /// Whether some voter is unreachable for the sender.
        misses_voter: bool,
    },
    /// The log does not match the leader's at `index`, and may match at `hint`.
    AppendRejected {
        index: u64,
        hint: LogPosition,
    },
    VoteRequest {
        is_pre_vote: bool,
        last: LogPosition,
    },
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
    },
    /// The leader asks its successor to campaign, provided that its log ends at `last`.
    TimeoutNow {
        last: LogPosition,
    },
}

/// Asks for the entries from `next_index` of the log that contains `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    pub nonce: u64,
    pub target: LogPosition,
    pub next_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkId {
    /// Chosen at random by the receiver of the snapshot.
    pub transfer: u64,
    pub index: u64,
}

/// Consecutive entries of the sender's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSegment {
    pub previous: LogPosition,
    pub commit_index: u64,
    /// The sender has compacted its log through `previous`, so a receiver without that position needs a snapshot.
    pub is_compacted: bool,
    #[serde(skip)]
    pub entries: Vec<LogEntry>,
}

impl LogSegment {
    pub fn last_index(&self) -> u64 {
        self.previous.index + self.entries.len() as u64
    }

    pub fn size_bytes(&self) -> usize {
        self.entries.iter().map(|entry| size_of::<LogEntry>() + entry.data.len()).sum()
    }

    fn decode_entries(&mut self, input: &Bytes, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        check_position(self.previous)?;
        let mut headers = SmallVec::<[_; 8]>::new();
        for _ in 0..reader.read_varint()? {
            headers.push((reader.read_varint()?, reader.read_u8()?, reader.read_varint_u32()?));
        }
        let mut position = self.previous;
        self.entries.reserve_exact(headers.len());
        for (term_increase, kind, length) in headers {
            position = LogPosition { term: position.term.saturating_add(term_increase), index: position.index + 1 };
            check_position(position)?;
            self.entries.push(LogEntry { position, kind, data: input.slice_ref(reader.read_exact(length as usize)?) });
        }
        Ok(())
    }
}

impl RaftEnvelope {
    /// Returns whether this acknowledgment makes `earlier`, which has the same recipient, redundant.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        use RaftMessage::AppendAccepted;
        let (AppendAccepted { index, .. }, AppendAccepted { index: earlier_index, .. }) =
            (&self.message, &earlier.message)
        else {
            return false;
        };
        (self.token, self.term) == (earlier.token, earlier.term) && index >= earlier_index
    }
}

impl RaftMessage {
    pub fn is_response(&self) -> bool {
        matches!(self, Self::AppendAccepted { .. } | Self::AppendRejected { .. } | Self::VoteResponse { .. })
    }
}

impl Message {
    /// Returns the parts of the encoding. The first is `header`, which is overwritten.
    pub fn encode<'a>(&'a self, stamp: Stamp, header: &'a mut Vec<u8>) -> SmallVec<[&'a [u8]; 8]> {
        header.clear();
        write_value(header, &(stamp, self));
        let mut parts = SmallVec::<[&[u8]; 8]>::from_slice(&[&[]]);
        match self {
            Self::Group(
                _,
                GroupMessage::Raft(RaftEnvelope { message: RaftMessage::Append(segment), .. })
                | GroupMessage::Fetched { segment, .. },
            ) => {
                write_varint(header, segment.entries.len() as u64);
                let mut term = segment.previous.term;
                for entry in &segment.entries {
                    write_varint(header, entry.position.term - term);
                    header.push(entry.kind);
                    write_varint(header, entry.data.len() as u64);
                    parts.push(&entry.data);
                    term = entry.position.term;
                }
            }
            Self::Group(_, GroupMessage::Chunk(chunk)) => parts.push(&chunk.data),
            Self::Group(_, GroupMessage::Fork { map_disk: Some(disk), .. }) => write_value(header, disk),
            _ => {}
        }
        parts[0] = header;
        parts
    }

    pub fn decode(input: &Bytes) -> Result<(Stamp, Self), DecodeError> {
        let mut reader = Reader::new(input);
        let (stamp, mut message): (Stamp, Self) = reader.read_value()?;
        if stamp.time_ms.unsigned_abs() >= MAX_COUNTER / 2 {
            return Err(DecodeError::InvalidValue { field: "time_ms", value: stamp.time_ms.unsigned_abs() });
        }
        let Self::Group(_, group_message) = &mut message else { return Ok((stamp, message)) };
        match group_message {
            // The raft crate takes a message of term 0 for a local one.
            GroupMessage::Raft(RaftEnvelope { term, .. }) if !(1..MAX_TERM).contains(term) => {
                return Err(DecodeError::InvalidValue { field: "term", value: *term });
            }
            GroupMessage::Raft(RaftEnvelope { message: RaftMessage::Append(segment), .. })
            | GroupMessage::Fetched { segment, .. } => {
                segment.decode_entries(input, &mut reader)?;
            }
            GroupMessage::Chunk(chunk) => chunk.data = input.slice_ref(reader.remaining()),
            GroupMessage::Fork { map_disk, .. } if !reader.is_empty() => *map_disk = Some(reader.read_value()?),
            _ => {}
        }
        Ok((stamp, message))
    }
}

/// Rejects term 0 at a real index, which the raft crate would match against any index that it lacks.
fn check_position(position: LogPosition) -> Result<(), DecodeError> {
    if position.index >= MAX_COUNTER {
        return Err(DecodeError::InvalidValue { field: "log index", value: position.index });
    }
    if position.term >= MAX_TERM || (position.term == 0) != (position.index == 0) {
        return Err(DecodeError::InvalidValue { field: "log term", value: position.term });
    }
    Ok(())
}
