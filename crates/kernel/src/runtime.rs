//! What the shards of one worker share, and the inputs of every kernel operation.

use bytes::Bytes;
use kenvat_protocol::state::StateReader;
use kenvat_protocol::{Clock, TokenHash};
use kenvat_sandbox::Engine;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

/// The kernel's limits and budgets.
#[derive(Clone, Debug, Default)]
pub struct KernelOptions {}

/// The code with which new ledgers and escrows start.
#[derive(Clone, Debug)]
pub struct SystemModules {
    pub ledger: Bytes,
    pub escrow: Bytes,
}

/// The state that all shards of one worker share. None of it is durable.
pub struct Runtime {
    pub(crate) options: KernelOptions,
    pub(crate) admin_token_hash: TokenHash,
    pub(crate) rng: ChaCha12Rng,
}

impl Runtime {
    /// `seed` must be secret and differ on every start, because contracts draw random bytes from it.
    pub fn new(
        engine: Engine,
        options: KernelOptions,
        system_modules: SystemModules,
        admin_token_hash: TokenHash,
        seed: [u8; 32],
    ) -> Self {
        Self { options, admin_token_hash, rng: ChaCha12Rng::from_seed(seed) }
    }
}

/// The environment of one operation on a shard.
pub struct Context<'a> {
    pub clock: Clock,
    /// The committed state of that shard.
    pub state: &'a mut dyn StateReader,
    pub runtime: &'a mut Runtime,
    /// The shards that hold vats are `1..=shard_count`.
    pub shard_count: u32,
}
