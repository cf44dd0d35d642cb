//! Cut numbers, and what a continuous archive needs from the shards' logs. `docs/internals/archive.md` has the design.
//!
//! Every batch belongs to a *cut*, whose number is at least that of every batch that it depends on. The batches of all shards
//! up to one number are therefore a consistent state of the cluster.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::backup::RESTORE_PROGRESS_KEY;
use crate::codec::{DecodeError, Reader, decode_value, encode_value};
use crate::replica_storage::SnapshotId;
use crate::state::{Operation, StateError, StateKey, read_operation, write_operation};

/// `[2]`: the shard's last [`CutStamp`]. It is not portable, so a restored cluster numbers its own cuts.
pub const CUT_STAMP_KEY: StateKey = StateKey::new(RESTORE_PROGRESS_KEY.table, [2, 0, 0]);

pub const MAX_INTERVAL_S: u32 = 60;
pub const MAX_LOCATION_BYTES: usize = 1024;

/// The cluster's archive, as the cluster map has it. It permits a restore to any recent time. A new cluster has none, because it
/// needs a location outside the cluster; start one wherever data matters. See `journal/continuous-archive.md`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveSettings {
    /// Random. The location has it too, so that no node writes to another archive or to an unmounted directory.
    pub id: u64,
    /// Increases by one with each change of the cluster's settings, so that a delayed duplicate cannot undo a later one.
    pub version: u64,
    /// An absolute path, or `s3://BUCKET/PREFIX`.
    pub location: String,
    /// The time between two cuts.
    pub interval_s: u32,
    pub retention_s: u64,
    /// A stopped archive stays in the map, so that it can continue at its location.
    pub is_running: bool,
}

impl ArchiveSettings {
    pub fn check_limits(&self) -> Result<(), String> {
        if !(1..=MAX_INTERVAL_S).contains(&self.interval_s) {
            return Err(format!("the interval is {} s, but must be from 1 to {MAX_INTERVAL_S} s", self.interval_s));
        } else if self.retention_s < self.interval_s.into() {
            return Err(format!("the retention of {} s is shorter than the interval", self.retention_s));
        } else if self.location.len() > MAX_LOCATION_BYTES {
            return Err(format!("the location has {} bytes; the limit is {MAX_LOCATION_BYTES}", self.location.len()));
        }
        Ok(())
    }

    /// Stores these settings in `current`, unless they are invalid or another change has come first.
    pub fn replace_settings(&self, current: &mut Option<Self>) -> Result<(), String> {
        self.check_limits()?;
        if current.as_ref() != Some(self) && self.version != current.as_ref().map_or(0, |current| current.version + 1) {
            return Err("another command has changed the archive meanwhile".to_owned());
        }
        *current = Some(self.clone());
        Ok(())
    }

    /// Returns the age of the newest restorable time from which the archive counts as behind.
    pub fn get_max_lag(&self) -> Duration {
        Duration::from_secs(2 * u64::from(self.interval_s) + 8)
    }
}

/// The first operation of a shard's first batch in a cut. The following batches belong to the same cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutStamp {
    pub cut: u64,
    /// The cluster's time. The earlier cuts have every turn that this shard saved before it.
    pub unix_time_us: u64,
    /// The shards that the earlier batches can refer to.
    pub shard_count: u32,
}

impl CutStamp {
    pub fn prepend_to_batch(self, batch: &[u8]) -> Bytes {
        let mut stamped = Vec::with_capacity(batch.len() + 32);
        write_operation(&mut stamped, CUT_STAMP_KEY, Operation::Put(&encode_value(&self)));
        stamped.extend_from_slice(batch);
        stamped.into()
    }

    pub fn find_in_batch(batch: &[u8]) -> Result<Option<Self>, DecodeError> {
        match (!batch.is_empty()).then(|| read_operation(&mut Reader::new(batch))).transpose()? {
            Some((CUT_STAMP_KEY, Operation::Put(value))) => decode_value(value).map(Some),
            _ => Ok(None),
        }
    }
}

/// What the owner of some logs has to archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveAssignment {
    pub settings: ArchiveSettings,
    pub led_shards: Vec<ShardId>,
    /// The followed shards whose leaders wait for the store, or that have no leader.
    pub copied_shards: Vec<ShardId>,
    pub admin_token_generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogRead {
    /// Consecutive committed write batches from `first_index`. `has_more` means that another read would soon return more.
    Batches { first_index: u64, batches: Vec<Bytes>, has_more: bool },
    /// The log no longer has the requested index.
    Truncated { oldest_index: u64 },
    /// The owner no longer has the reader's role.
    Unassigned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploaderRole {
    Leader,
    /// Keeps a copy of the segments that wait for the store, in case their leader crashes.
    Follower,
}

/// How far one shard is archived.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveProgress {
    /// The store has a base and the log for every turn before this time.
    pub restorable_time_us: Option<u64>,
    /// With that time: the store has the shard's state of the cuts `first_cut..end_cut`.
    pub first_cut: u64,
    pub end_cut: u64,
    pub is_writing_base: bool,
    /// Why the last attempt to continue has failed.
    pub error: Option<String>,
    /// Since the last report.
    pub uploaded_bytes: u64,
    /// Since the last report: how often the log was truncated before it was archived.
    pub gap_count: u64,
}

impl ArchiveProgress {
    pub fn set_restorable_cuts(&mut self, first_cut: u64, end: Option<CutStamp>) {
        self.restorable_time_us = end.map(|end| end.unix_time_us);
        (self.first_cut, self.end_cut) = (first_cut, end.map_or(0, |end| end.cut));
    }
}

/// All that an archive knows of a node. No method waits for a disk write, and none keeps a log from being truncated.
pub trait ShardLogs {
    /// Returns `None` unless an archive is running.
    fn get_archive_assignment(&self) -> Option<ArchiveAssignment>;

    /// Reads from `first_index`, or else from the next batch that commits.
    fn read_committed_batches(&mut self, shard: ShardId, role: UploaderRole, first_index: Option<u64>) -> LogRead;

    /// Adds `shard` to its other replicas' [`ArchiveAssignment::copied_shards`] for a few seconds.
    fn request_copies(&mut self, shard: ShardId);

    /// Ends the current cut within about a second, whatever the interval.
    fn end_cut(&mut self);

    /// Returns a snapshot of the committed state, and its last stamp. It expires a minute after its last use.
    fn open_base(&mut self, shard: ShardId) -> Result<(SnapshotId, CutStamp), StateError>;

    /// Returns the next operations of the state, or `None` after the last.
    fn read_base(&mut self, snapshot: SnapshotId) -> Result<Option<Bytes>, StateError>;

    fn close_base(&mut self, snapshot: SnapshotId);

    fn report_archive_progress(&mut self, shard: ShardId, progress: ArchiveProgress);
}
