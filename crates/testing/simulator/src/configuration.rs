//! Draws a run's cluster size, limits and timing from its seed.

use std::ops::Range;
use std::time::Duration;

use kenvat_node::WorkerOptions;
use kenvat_protocol::cluster::ClusterSettings;
use kenvat_protocol::defect::Defect;
use kenvat_protocol::{ShardId, Token};
use kenvat_storage::StorageOptions;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::faults::Fault;

pub const ADMIN_TOKEN: Token = Token { shard: ShardId::ROOT, secret: [1; 32] };
pub const JOIN_SECRET: [u8; 32] = [2; 32];

/// What the seed does not decide.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// `None` draws 3 to 6 nodes with very small limits. A given count runs with the product's default timeouts.
    pub node_count: Option<usize>,
    /// Node `n` is in zone `n % zone_count`. It adds the faults of whole zones, and draws up to 9 nodes.
    pub zone_count: Option<usize>,
    pub defect: Option<Defect>,
    /// Is injected at the start of the load, besides the faults that the seed draws.
    pub forced_fault: Option<Fault>,
    /// `Simulator::run_seed` gives every fourth seed an archive anyway.
    pub has_archive: bool,
}

pub struct Configuration {
    pub settings: ClusterSettings,
    pub zone_count: Option<usize>,
    pub forced_fault: Option<Fault>,
    pub worker_options: WorkerOptions,
    pub max_worker_count: u8,
    /// Whether each process starts with an empty module cache, and so reads its contracts from disk.
    pub has_cold_engines: bool,
    /// Whether a node starts from its last map, as from an identity file, or as if every write of that file had failed.
    pub saves_maps: bool,
    pub max_network_delay_us: u64,
    pub max_disk_delay_us: u64,
    /// The number of independent sets of accounts, ledgers, traders and message streams.
    pub market_count: usize,
    /// The number of faults that can be active at once.
    pub concurrent_fault_count: usize,
    pub max_fault_interval_us: u64,
    pub max_fault_duration_us: u64,
    /// Whether faults start with the first node instead of after the workload's set-up.
    pub has_early_faults: bool,
    /// Whether the cluster archives itself from the end of the set-up.
    pub has_archive: bool,
    pub load_duration: Duration,
    pub monitor_interval: Duration,
}

pub trait RandomChoices: Rng {
    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values[self.random_range(0..values.len())].clone()
    }

    /// Draws from `range_us` so that each power of two is about equally likely.
    fn draw_duration(&mut self, range_us: Range<u64>) -> Duration {
        let exponent = self.random_range(range_us.start.ilog2()..=(range_us.end - 1).ilog2());
        Duration::from_micros(self.random_range(range_us.start.max(1 << exponent)..range_us.end.min(2 << exponent)))
    }
}

impl<T: Rng> RandomChoices for T {}

impl Configuration {
    pub fn draw(random: &mut ChaCha8Rng, options: &RunOptions) -> Self {
        let is_small = options.node_count.is_none();
        let node_counts = if options.zone_count.is_some() { &[3, 4, 5, 6, 6, 7, 9] } else { &[3, 3, 3, 4, 4, 5, 6] };
        let node_count = options.node_count.unwrap_or_else(|| random.choose_value(node_counts));
        let mut worker_options = WorkerOptions { storage: StorageOptions::for_simulation(), ..Default::default() };
        if is_small {
            reduce_limits(&mut worker_options, random);
        }
        // The smallest logs are truncated between two reads of an idle cluster, so that no archive could keep up. The
        // first choice here has gaps only under load.
        if options.has_archive {
            let (max_log_bytes, retention_s) = random.choose_value(&[(1 << 20, 2), (16 << 20, 3), (16 << 20, 10)]);
            let storage = &mut worker_options.storage;
            (storage.max_log_bytes, storage.log_retention) = (max_log_bytes, Duration::from_secs(retention_s));
        }
        Self {
            settings: ClusterSettings {
                initial_node_count: node_count as u32,
                shards_per_worker: if is_small { random.choose_value(&[1, 1, 2]) } else { 2 },
                restore: None,
            },
            zone_count: options.zone_count,
            forced_fault: options.forced_fault,
            worker_options,
            max_worker_count: if is_small && random.random_ratio(1, 5) { 2 } else { 1 },
            has_cold_engines: is_small && random.random_ratio(1, 20),
            saves_maps: is_small && random.random(),
            max_network_delay_us: random.choose_value(&[300, 2000, 10_000]),
            max_disk_delay_us: random.choose_value(&[300, 2000, 10_000]),
            market_count: node_count.div_ceil(8),
            concurrent_fault_count: random.random_range(1..=3) + node_count / 100,
            max_fault_interval_us: random.choose_value(&[200_000, 2_000_000]),
            max_fault_duration_us: random.choose_value(&[1_500_000, 8_000_000]),
            has_early_faults: is_small && random.random_ratio(1, 8),
            has_archive: options.has_archive,
            load_duration: Duration::from_secs(if is_small { random.choose_value(&[3, 6, 12]) } else { 10 }),
            monitor_interval: Duration::from_millis(node_count.max(100) as u64),
        }
    }
}

/// Lowers a random subset of the limits, so that a short run reaches eviction, spilling, relays and replacement.
fn reduce_limits(options: &mut WorkerOptions, random: &mut ChaCha8Rng) {
    macro_rules! reduce {
        ($($field:expr => $value:expr,)*) => {$(
            if random.random() {
                $field = $value;
            }
        )*};
    }
    let WorkerOptions {
        max_uncommitted_batches,
        kernel_thread_count,
        routing,
        control,
        kernel,
        replication,
        storage,
        ..
    } = options;
    reduce! {
        *max_uncommitted_batches => std::num::NonZeroUsize::MIN,
        *kernel_thread_count => 3,
        routing.max_direct_workers => 2,
        control.report_interval => Duration::from_millis(200),
        control.replacement_timeout => control.report_interval * 8,
        control.busy_turns_per_s => 20,
        kernel.max_batch_bytes => 2 << 10,
        kernel.max_uncommitted_bytes => 8 << 10,
        kernel.max_queued_input_bytes => 16 << 10,
        kernel.receive_credit_bytes => 8 << 10,
        kernel.min_window_bytes => 1,
        kernel.max_resident_sessions => 1,
        kernel.purse_cache_bytes => 1,
        kernel.max_resident_hold_count => 4,
        kernel.vats.memory_budget_bytes => random.choose_value(&[1, 256 << 10]),
        kernel.vats.min_standby_vat_bytes => 0,
        kernel.vats.standby_budget_bytes => 4 << 20,
        kernel.vats.inbox_memory_bytes => 256,
        kernel.vats.slice_fuel => 1,
        kernel.vats.max_inline_fuel => random.choose_value(&[1, 12_000]),
        replication.tick_interval => Duration::from_millis(40),
        replication.demotion_timeout => Duration::from_secs(1),
        replication.handover_delay => Duration::from_millis(300),
        replication.catch_up_bytes_per_s => 1 << 20,
        replication.max_message_bytes => 8 << 10,
        replication.max_group_inflight_bytes => 16 << 10,
        replication.max_peer_inflight_bytes => 32 << 10,
        replication.max_download_count => 1,
        storage.max_log_bytes => storage.min_log_bytes,
    }
    let tick_ratio = replication.tick_interval.div_duration_f64(WorkerOptions::default().replication.tick_interval);
    for timeout in [
        &mut replication.election_timeout,
        &mut replication.demotion_timeout,
        &mut replication.handover_delay,
        &mut replication.preparation_timeout,
    ] {
        *timeout = timeout.mul_f64(tick_ratio);
    }
}
