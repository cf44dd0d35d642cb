//! A worker's tunable limits.

use kenvat_control::ControlOptions;
use kenvat_kernel::KernelOptions;
use kenvat_protocol::Timestamp;
use kenvat_replication::ReplicationOptions;
use kenvat_storage::StorageOptions;
use serde::Deserialize;

/// The fields that are not skipped form the `[worker]` table of a node's configuration file.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerOptions {
    /// The number of batches that a shard may have in flight. Further turns join the next batch.
    pub max_uncommitted_batches: std::num::NonZeroUsize,
    pub routing: RoutingOptions,
    /// The number of kernel jobs that may be in progress at once, from 1 to [`crate::MAX_KERNEL_THREAD_COUNT`].
    #[serde(skip)]
    pub kernel_thread_count: usize,
    /// Reads the monotonic clock, to time each shard's turns. Without it, all turns count as equally long.
    #[serde(skip)]
    pub read_time: Option<fn() -> Timestamp>,
    #[serde(skip)]
    pub control: ControlOptions,
    #[serde(skip)]
    pub kernel: KernelOptions,
    #[serde(skip)]
    pub replication: ReplicationOptions,
    #[serde(skip)]
    pub storage: StorageOptions,
}

impl Default for WorkerOptions {
    fn default() -> Self {
        Self {
            max_uncommitted_batches: const { std::num::NonZeroUsize::new(2).unwrap() },
            routing: RoutingOptions::default(),
            kernel_thread_count: 1,
            read_time: None,
            control: ControlOptions::default(),
            kernel: KernelOptions::default(),
            replication: ReplicationOptions::default(),
            storage: StorageOptions::default(),
        }
    }
}

impl WorkerOptions {
    /// Multiplies the limits that must grow with a worker's throughput by `kernel_thread_count`.
    pub fn scale_limits_to_threads(&mut self) {
        let Self { kernel_thread_count: factor, replication, storage, .. } = self;
        storage.total_memtable_bytes *= *factor;
        storage.entry_cache_bytes *= *factor;
        storage.max_open_files *= *factor;
        storage.max_log_bytes *= *factor as u64;
        // A link drops frames at four times the unscaled limit.
        replication.max_peer_inflight_bytes *= (*factor).min(2);
        replication.catch_up_bytes_per_s *= *factor as u64;
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RoutingOptions {
    /// A cluster with more workers than this routes over a grid with one relay hop.
    pub max_direct_workers: usize,
    /// The rate at which a worker sends frames for routed traffic alone. Above it, records wait and frames grow.
    pub max_frames_per_s: std::num::NonZeroU32,
    /// Replaces `max_frames_per_s` on a grid. The rate falls to a quarter of this as delays grow. See `journal/grid-rounds.md`.
    pub max_grid_frames_per_s: std::num::NonZeroU32,
}

impl Default for RoutingOptions {
    fn default() -> Self {
        Self {
            max_direct_workers: 40,
            max_frames_per_s: const { std::num::NonZeroU32::new(6_000).unwrap() },
            max_grid_frames_per_s: const { std::num::NonZeroU32::new(4_400).unwrap() },
        }
    }
}
