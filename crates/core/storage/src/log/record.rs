//! The records in a frame's payload. Each is a `postcard` [`Record`] followed by length-prefixed data.

use kenvat_protocol::ShardId;
use kenvat_protocol::replica_storage::LogPosition;
use serde::{Deserialize, Serialize};

/// Where a record's data starts. `offset` counts the payload bytes of the segment's blocks, without their headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogAddress {
    pub segment: u64,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The first record of every segment.
    SegmentStart {
        first_segment: u64,
        previous_block_count: u32,
    },
    /// Recovery no longer needs the segments before `first_segment`.
    Truncation {
        first_segment: u64,
    },
    Worker,
    Replica(ShardId, ReplicaRecord),
    /// The data says where scrubbing continues after a restart.
    ScrubProgress,
    /// The data lists the discarded replicas and logs whose files are kept.
    KeptFiles,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRecord {
    /// Replaces the entries at and after `position.index`.
    Entry {
        position: LogPosition,
        kind: u8,
    },
    Metadata,
    /// The data lists the tables that hold the state as of `flushed`.
    Manifest {
        flushed: LogPosition,
    },
    /// Discards all entries. The manifest of a snapshot follows in the same frame.
    LogReset,
    Removal,
}
