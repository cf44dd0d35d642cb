//! The configuration of a harness.

use std::time::Duration;

use bytes::Bytes;
use kenvat_kernel::{KernelOptions, SystemModules};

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

#[derive(Clone, Debug)]
pub struct HarnessOptions {
    pub shard_count: u32,
    /// The same seed and the same calls give the same run.
    pub seed: u64,
    pub faults: Faults,
    pub kernel: KernelOptions,
    pub system_modules: SystemModules,
}

impl Default for HarnessOptions {
    fn default() -> Self {
        Self {
            shard_count: 3,
            seed: 0,
            faults: Faults::default(),
            kernel: KernelOptions::default(),
            system_modules: SystemModules { ledger: Bytes::from_static(kenvat_modules::LEDGER) },
        }
    }
}
