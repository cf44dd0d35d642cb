//! The fencing token of a worker's process. The model checker runs this code too.

use kenvat_protocol::WorkerId;
use serde::{Deserialize, Serialize};

const NONCE_BITS: u32 = 36;
/// Leaves the replaced disk behind, even if a process starts from it this many times less one.
const REPLACEMENT_GENERATION_COUNT: u64 = 256;
const MAX_GENERATION: u64 = u64::MAX >> NONCE_BITS;

/// Orders the processes that have run as one worker: a generation, and below it a nonce that is random for each process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// The highest epochs that a worker knows of some others.
pub type EpochList = Vec<(WorkerId, Epoch)>;

impl Epoch {
    /// Returns the epoch of a process that knows no predecessor. It takes its nonce from `random_bits`.
    pub fn create_first(random_bits: u64) -> Self {
        Self(Self(random_bits).nonce())
    }

    /// Returns the epoch with the nonce of this one that follows the generation of `predecessor`.
    pub fn succeed(self, predecessor: Self) -> Self {
        self.with_generation(predecessor.generation() + 1)
    }

    /// Like [`Self::succeed`], for a `predecessor` that ran on another disk.
    pub fn replace(self, predecessor: Self) -> Self {
        self.with_generation(predecessor.generation() + REPLACEMENT_GENERATION_COUNT)
    }

    fn with_generation(self, generation: u64) -> Self {
        Self(generation.min(MAX_GENERATION) << NONCE_BITS | self.nonce())
    }

    pub fn generation(self) -> u64 {
        self.0 >> NONCE_BITS
    }

    /// Identifies the process, through all its generations.
    pub fn nonce(self) -> u64 {
        self.0 & ((1 << NONCE_BITS) - 1)
    }
}
