//! The settlements of all shards as one feed, for the command line, the HTTP API and Rust programs.

mod cursor;
mod encoding;
mod fetcher;
mod page;
mod reader;
mod start;

use std::fmt;

use kenvat_interface::{SettlementEntry, SettlementId};
use serde::Serialize;

pub use self::cursor::SettlementCursor;
pub use self::fetcher::ShardMonitor;
pub use self::reader::SettlementReader;
use crate::ClientError;

#[derive(Clone, Debug, Default)]
pub struct SettlementOptions {
    pub start: SettlementStart,
    /// Whether the reader waits for new settlements, and for unavailable shards, without end.
    pub follow: bool,
    /// Whether a [`FeedGap`] is reported in a batch. Otherwise it is an error.
    pub accept_gaps: bool,
}

#[derive(Clone, Debug, Default)]
pub enum SettlementStart {
    /// The oldest retained settlements. Those that have expired before are reported as gaps, and are no error.
    #[default]
    Oldest,
    /// This many settlements before the end that each shard's feed has when the reader starts, also if it answers only later.
    Recent(u64),
    After(SettlementCursor),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settlement {
    pub shard: u32,
    pub entry: SettlementEntry,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SettlementBatch {
    /// Each precedes the batch's settlements of its shard.
    pub gaps: Vec<FeedGap>,
    /// By number within a shard. The backlogs of the available shards are merged by time.
    pub settlements: Vec<Settlement>,
    /// Continues after this batch. Save it in the same transaction as the batch's effects.
    pub cursor: SettlementCursor,
    /// Their settlements follow in later batches.
    pub unavailable_shards: Vec<u32>,
    /// Whether every shard's feed has been read to its end, as of that shard's last answer.
    pub is_caught_up: bool,
}

/// A break between a reader's position and the next settlement of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FeedGap {
    /// The shard deleted `count` settlements before the reader got them.
    Expired { shard: u32, count: u64 },
    /// The settlements that the reader has got from `first_number` on are not part of this cluster's history.
    Undone { shard: u32, first_number: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettlementError {
    #[error("{0}")]
    Gap(FeedGap),
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl fmt::Display for FeedGap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Expired { shard, count } => {
                write!(formatter, "{count} settlements of shard {shard} expired before they were read")
            }
            Self::Undone { shard, first_number } => write!(
                formatter,
                "the settlements that were read from shard {shard}, from number {first_number} on, are not in this cluster: \
                 a restore has undone them, or the cursor is that of another cluster"
            ),
        }
    }
}

impl Settlement {
    pub fn id(&self) -> SettlementId {
        SettlementId { shard: self.shard, number: self.entry.number }
    }
}
