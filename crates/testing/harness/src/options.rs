//! The configuration of a harness.

use std::time::Duration;

use kenvat_kernel::KernelOptions;
use kenvat_protocol::versions::{FormatVersion, RELEASE_VERSIONS};

/// Random faults. The default injects none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// The probability that a shard crashes instead of learning that a batch has committed.
    pub crash_probability: f64,
    /// The probability that a packet, request or response is lost.
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// Each packet, request and response is delayed by up to this time, which reorders them.
    pub max_extra_delay: Duration,
}

impl Faults {
    /// Enough faults that a test of a few dozen calls meets every kind.
    pub const FREQUENT: Self = Self {
        crash_probability: 0.05,
        loss_probability: 0.05,
        duplication_probability: 0.05,
        max_extra_delay: Duration::from_millis(3),
    };
}

/// What the network, the disks and the shards' work take of virtual time.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// From one shard to another.
    pub hop_latency: Duration,
    /// Between a client and a shard.
    pub client_latency: Duration,
    pub commit_latency: Duration,
    /// The least time between two iterations of a shard.
    pub iteration_time: Duration,
    /// A shard takes no input while it works.
    pub message_time: Duration,
    pub time_per_million_fuel: Duration,
    /// Whether a shard runs as on a loaded grid: only a full batch joins one in flight, and its worker measures how busy it is.
    pub is_grid: bool,
}

impl Timing {
    /// The default, in which work takes no time.
    pub const LOCAL: Self = Self {
        hop_latency: Duration::from_micros(200),
        client_latency: Duration::from_micros(200),
        commit_latency: Duration::from_millis(1),
        iteration_time: Duration::from_micros(500),
        message_time: Duration::ZERO,
        time_per_million_fuel: Duration::ZERO,
        is_grid: false,
    };
    /// Hundreds of small machines, on which one ledger runs about 110,000 transfers per second.
    pub const FLEET: Self = Self {
        hop_latency: Duration::from_millis(7),
        client_latency: Duration::from_millis(3),
        commit_latency: Duration::from_millis(10),
        iteration_time: Duration::from_millis(1),
        message_time: Duration::from_micros(6),
        time_per_million_fuel: Duration::from_micros(200),
        is_grid: false,
    };
}

#[derive(Clone, Debug)]
pub struct HarnessOptions {
    pub shard_count: u32,
    /// The same seed and the same calls give the same run.
    pub seed: u64,
    pub faults: Faults,
    /// Compiles each module instead of interpreting it, which pays off in runs of millions of turns. It is off because it
    /// adds about a second per module, and needs the feature `compiler`. See `journal/engine-tiers.md`.
    pub is_compiled: bool,
    pub kernel: KernelOptions,
    /// An earlier one than the default stands for a cluster whose update is not finalized.
    pub format_version: FormatVersion,
}

impl Default for HarnessOptions {
    fn default() -> Self {
        Self {
            shard_count: 3,
            seed: 0,
            faults: Faults::default(),
            is_compiled: false,
            kernel: KernelOptions::default(),
            format_version: RELEASE_VERSIONS.newest,
        }
    }
}
