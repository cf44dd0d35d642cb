//! The limits of one worker's storage.

use std::time::Duration;

/// Any of these may change between two starts on the same directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageOptions {
    /// The size of the first log segment. Later ones grow with the log.
    pub min_segment_bytes: u64,
    pub max_segment_bytes: u64,
    /// A log below this size is never truncated.
    pub min_log_bytes: u64,
    /// A log above this size is truncated regardless of `log_retention`. An open snapshot doubles it, and raises it
    /// further as it is read.
    pub max_log_bytes: u64,
    /// How long entries stay readable, so that a restarted peer needs no snapshot.
    pub log_retention: Duration,
    /// How much of the newest entries stays in memory.
    pub entry_cache_bytes: usize,
    /// A replica is flushed once its applied batches reach this size. It bounds the time of the first read.
    pub replica_memtable_bytes: usize,
    /// Above this total the largest memtable is flushed. At twice this total, log writes wait for flushes.
    pub total_memtable_bytes: usize,
    /// The memory for the indexes of all tables. From half of it, the disk counts as nearly full.
    pub max_index_bytes: u64,
    /// How many tables of similar size are merged into one.
    pub merge_fan_in: usize,
    /// How much one background job merges before other jobs get their turn.
    pub job_step_bytes: usize,
    /// How long the file of an obsolete table is kept for a new one to overwrite.
    pub spare_file_retention: Duration,
    /// How many files stay open for reads.
    pub max_open_files: usize,
    /// The delay between two verifications of all stored data.
    pub scrub_interval: Duration,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            min_segment_bytes: 512 << 10,
            max_segment_bytes: 16 << 20,
            min_log_bytes: 64 << 20,
            max_log_bytes: 384 << 20,
            log_retention: Duration::from_secs(10),
            entry_cache_bytes: 32 << 20,
            replica_memtable_bytes: 16 << 20,
            total_memtable_bytes: 64 << 20,
            max_index_bytes: 256 << 20,
            merge_fan_in: 8,
            job_step_bytes: 4 << 20,
            spare_file_retention: Duration::from_secs(60),
            max_open_files: 128,
            scrub_interval: Duration::from_secs(600),
        }
    }
}

impl StorageOptions {
    /// Returns limits so low that a few hundred writes cause flushes, merges, truncation and scrubbing.
    pub fn for_simulation() -> Self {
        Self {
            min_segment_bytes: 32 << 10,
            max_segment_bytes: 128 << 10,
            min_log_bytes: 128 << 10,
            max_log_bytes: 512 << 10,
            log_retention: Duration::from_secs(1),
            entry_cache_bytes: 16 << 10,
            replica_memtable_bytes: 16 << 10,
            total_memtable_bytes: 64 << 10,
            max_index_bytes: 256 << 20,
            merge_fan_in: 3,
            job_step_bytes: 64 << 10,
            spare_file_retention: Duration::from_secs(1),
            max_open_files: 4,
            scrub_interval: Duration::from_secs(3),
        }
    }
}
