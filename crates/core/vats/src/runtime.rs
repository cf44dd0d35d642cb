//! What the vats of all shards of one worker share.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::state::StateReader;
use kenvat_protocol::versions::{FormatVersion, RELEASE_VERSIONS};
use kenvat_protocol::{Clock, CodeHash};
use kenvat_sandbox::{Engine, Executor};
use kenvat_shard_state::{ClockContinuity, CostLimiter, Quotas, SYSTEM_ACCOUNT};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use super::execution::crash_defense::{Activity, ActivityRecorder, CrashSuspects};
use super::execution::syscalls::TurnEffects;
use super::residency::eviction::MemoryBudget;
use super::scheduling::job_queues::{JobLane, JobQueues};
use super::scheduling::thread_shares::ThreadShares;
use super::status::ThreadTimer;

/// The budgets of one worker's vats.
#[derive(Clone, Debug)]
pub struct VatOptions {
    /// Above this much resident memory per worker, the least recently used vats are evicted.
    pub memory_budget_bytes: usize,
    /// What the worker's standbys hold at most, beside `memory_budget_bytes`.
    pub standby_budget_bytes: usize,
    /// Followers keep a copy of each resident vat of at least this size.
    pub min_standby_vat_bytes: usize,
    /// Above this much queued data per shard, new messages stay only on disk.
    pub inbox_memory_bytes: u64,
    /// [`Vats::run_turns`](super::Vats::run_turns) starts no further turn after this much fuel, unless many messages
    /// have just been delivered.
    pub slice_fuel: u64,
    /// A contract's turn that needs more fuel than this is undone, and runs again as a job.
    pub max_inline_fuel: u64,
    /// A larger module is loaded by a job.
    pub max_inline_module_bytes: usize,
    /// The quotas of an account for which the operator has set none.
    pub default_quotas: Quotas,
    /// Returns the CPU time of the calling thread. With it, a contract whose instructions are slow, such as one that
    /// always misses the cache, is scheduled by the time that it takes. It never changes the result of a turn. It is
    /// unset by default to keep simulations reproducible, and a server sets it. See `journal/vat-scheduling.md`.
    pub read_cpu_time: Option<fn() -> Duration>,
    /// Starts a timer for the calling thread. With it, the recent load includes an extended turn while it runs. It affects
    /// only that report, and a server sets it.
    pub start_thread_timer: Option<fn() -> ThreadTimer>,
    /// Is told what each thread runs for a third party. A server sets it, to find `crash_suspects` for its next start.
    pub record_activity: Option<ActivityRecorder>,
    pub crash_suspects: CrashSuspects,
    /// What was in progress at any of the node's recent deaths.
    pub interrupted_activities: Vec<Activity>,
    /// Is told of each failed turn, such as a contract's panic. The test harness sets it.
    pub report_failure: Option<fn(kenvat_protocol::VatId, &str)>,
    /// The `ledger.wasm` of a release up to 0.3.0, for tests of the conversion. With it, shards keep their Wasm ledgers and
    /// create new ones from it. A node never sets it. See `journal/ledger-conversion.md`.
    pub legacy_ledger_module: Option<Bytes>,
}

impl Default for VatOptions {
    fn default() -> Self {
        Self {
            memory_budget_bytes: 2 << 30,
            standby_budget_bytes: 1 << 30,
            min_standby_vat_bytes: 8 << 20,
            inbox_memory_bytes: 8 << 20,
            slice_fuel: 10_000_000,
            max_inline_fuel: 500_000,
            max_inline_module_bytes: 8 << 10,
            default_quotas: Quotas::default(),
            read_cpu_time: None,
            start_thread_timer: None,
            record_activity: None,
            crash_suspects: CrashSuspects::default(),
            interrupted_activities: Vec::new(),
            report_failure: None,
            legacy_ledger_module: None,
        }
    }
}

/// A module with its hash.
#[derive(Clone)]
pub(super) struct HashedCode {
    pub hash: CodeHash,
    pub code: Bytes,
}

impl HashedCode {
    pub fn new(code: Bytes) -> Self {
        Self { hash: CodeHash::from_code(&code), code }
    }
}

/// The ledger of 0.3.0. It starts the ledgers whose creation is in flight at the conversion, so that they convert like all others.
static LAST_WASM_LEDGER: LazyLock<HashedCode> =
    LazyLock::new(|| HashedCode::new(Bytes::from_static(include_bytes!("../wasm/ledger-0.3.0.wasm"))));

/// One worker's executor and budgets. None of it is durable.
pub struct VatRuntime {
    pub(super) executor: Executor,
    pub(super) options: VatOptions,
    legacy_ledger_code: Option<HashedCode>,
    pub(super) rng: ChaCha12Rng,
    pub(super) memory_budget: Arc<MemoryBudget>,
    pub(super) standby_budget: Arc<MemoryBudget>,
    pub cost_limiter: CostLimiter,
    pub(super) thread_shares: ThreadShares,
    pub job_queues: JobQueues,
    pub clock_continuity: ClockContinuity,
    pub max_clock_lag_us: u64,
    /// The active one of the cluster. A shard may have stored a newer one.
    pub format_version: FormatVersion,
    pub admin_token_generation: u64,
    /// Empty between turns, and kept for its capacity.
    pub(super) effects: TurnEffects,
}

impl VatRuntime {
    /// `seed` must be secret and used for nothing else, because contracts draw random bytes from it.
    pub fn new(engine: Engine, options: VatOptions, seed: [u8; 32]) -> Self {
        Self {
            executor: Executor::new(engine),
            legacy_ledger_code: options.legacy_ledger_module.clone().map(HashedCode::new),
            rng: ChaCha12Rng::from_seed(seed),
            memory_budget: Arc::new(MemoryBudget::new(options.memory_budget_bytes)),
            standby_budget: Arc::new(MemoryBudget::new(options.standby_budget_bytes)),
            cost_limiter: CostLimiter::default(),
            thread_shares: ThreadShares::default(),
            job_queues: JobQueues::new(options.memory_budget_bytes),
            clock_continuity: ClockContinuity::default(),
            max_clock_lag_us: 0,
            format_version: RELEASE_VERSIONS.newest,
            admin_token_generation: 0,
            effects: TurnEffects::default(),
            options,
        }
    }

    /// Returns whether [`VatOptions::legacy_ledger_module`] is set.
    pub fn has_legacy_ledger_module(&self) -> bool {
        self.legacy_ledger_code.is_some()
    }

    /// Returns the module of a new Wasm ledger.
    pub(super) fn get_wasm_ledger_code(&self) -> &HashedCode {
        self.legacy_ledger_code.as_ref().unwrap_or_else(|| &LAST_WASM_LEDGER)
    }

    /// Makes the shards that open from now on convert their Wasm ledgers.
    pub fn remove_legacy_ledger_module(&mut self) {
        self.legacy_ledger_code = None;
    }

    /// Frees `value` on another thread, because freeing thousands of vats takes tens of milliseconds.
    pub fn drop_in_job(&self, value: impl Send + 'static) {
        self.job_queues.push_job(JobLane::Long, SYSTEM_ACCOUNT, 0, move |_| drop(value));
    }

    /// Runs one job on the calling thread, for a driver without other threads. Returns false if there is none.
    pub fn run_next_job(&mut self) -> bool {
        self.job_queues.poll_job().map(|job| job(&mut self.executor)).is_some()
    }
}

/// The environment of one operation on a shard's vats.
pub struct VatContext<'a> {
    pub clock: Clock,
    /// The committed state of that shard.
    pub state: &'a mut dyn StateReader,
    pub runtime: &'a mut VatRuntime,
    /// The shards that hold vats are `1..=shard_count`.
    pub shard_count: u32,
}

impl VatRuntime {
    pub fn engine(&self) -> &Engine {
        self.executor.engine()
    }

    /// Returns a runtime for another thread, which shares the memory budgets and the jobs of this one.
    pub fn fork_runtime(&self, seed: [u8; 32]) -> Self {
        Self {
            memory_budget: self.memory_budget.clone(),
            standby_budget: self.standby_budget.clone(),
            job_queues: self.job_queues.clone(),
            format_version: self.format_version,
            ..Self::new(self.executor.engine().clone(), self.options.clone(), seed)
        }
    }
}
