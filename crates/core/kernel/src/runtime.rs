//! What the shards of one worker share, and the inputs of every kernel operation.

mod fork;

use std::time::Duration;

use kenvat_channels::CreditBudget;
use kenvat_flow_control::{FlowOptions, GrantBudget, LoadShedder};
use kenvat_ledger::store::{PageBudget, StoreOptions};
use kenvat_protocol::cluster::AdminToken;
use kenvat_protocol::message::ReplyTarget;
use kenvat_protocol::state::StateReader;
use kenvat_protocol::versions::FormatVersion;
use kenvat_protocol::{AccountId, Clock, HashMap, TokenHash};
use kenvat_sandbox::Engine;
use kenvat_shard_state::CostLimiter;
pub use kenvat_shard_state::work_meter::WorkClocks;
use kenvat_vats::{JobQueues, VatContext, VatOptions, VatRuntime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

/// The kernel's limits and budgets.
#[derive(Clone, Debug)]
pub struct KernelOptions {
    /// A shard queues its input once the open batch has this size.
    pub max_batch_bytes: usize,
    /// A shard queues its input and runs no turns while its uncommitted batches have this size.
    pub max_uncommitted_bytes: usize,
    /// Beyond this size, a shard drops the packets or the requests that it would queue. Their senders repeat them.
    pub max_queued_input_bytes: usize,
    /// The bytes in flight that one worker grants to all busy channels into its shards.
    pub receive_credit_bytes: u32,
    /// What a flow may have in flight without a grant, however many shards the cluster has.
    pub min_window_bytes: u32,
    /// The disk space for one account's messages that wait for one shard. Its new calls are refused at half of it.
    pub max_waiting_bytes: u64,
    /// Above this count, a shard evicts the sessions that were least recently used.
    pub max_resident_sessions: usize,
    /// The open offers that each shard's escrow keeps in memory. The others are on disk only.
    pub max_resident_offer_count: usize,
    /// The memory for the pages of purses that one worker's shards cache. Each shard also caches items in an eighth of that.
    pub purse_cache_bytes: usize,
    /// The holds that each shard keeps in memory. The others are on disk only.
    pub max_resident_hold_count: usize,
    /// With them, slices end by their measured time, and accounts pay for steps that take longer than their prices. They are unset
    /// by default to keep simulations reproducible, and a server sets them. See `journal/measured-slices.md`.
    pub work_clocks: Option<WorkClocks>,
    pub vats: VatOptions,
}

impl Default for KernelOptions {
    fn default() -> Self {
        let FlowOptions { receive_credit_bytes, min_window_bytes, max_waiting_bytes } = FlowOptions::default();
        Self {
            max_batch_bytes: 2 << 20,
            max_uncommitted_bytes: 16 << 20,
            max_queued_input_bytes: 32 << 20,
            receive_credit_bytes,
            min_window_bytes,
            max_waiting_bytes,
            max_resident_sessions: 100_000,
            max_resident_offer_count: kenvat_escrow::DEFAULT_RESIDENT_OFFER_COUNT,
            purse_cache_bytes: 256 << 20,
            max_resident_hold_count: StoreOptions::default().max_resident_hold_count,
            work_clocks: None,
            vats: VatOptions::default(),
        }
    }
}

impl KernelOptions {
    pub(crate) fn get_flow_options(&self) -> FlowOptions {
        let Self { receive_credit_bytes, min_window_bytes, max_waiting_bytes, .. } = *self;
        FlowOptions { receive_credit_bytes, min_window_bytes, max_waiting_bytes }
    }
}

const LOAD_SAMPLE_WEIGHT: f64 = 0.5;
/// A worker that is busy for less of its time has time to spare.
const MAX_SPARE_BUSY_FRACTION: f64 = 0.7;
/// Up to this, its idle time pays for the calls of clients.
const MAX_IDLE_BUSY_FRACTION: f64 = 0.9;
/// Replaces it on a grid. The budgets of a worker without time to spare fill none of a grid's long round trips, so they would hold
/// it at that fraction, and its backlog would not drain.
const MAX_GRID_SPARE_BUSY_FRACTION: f64 = 0.9;

/// For this long after a worker has shed calls for lack of CPU time, its spare time does not raise its credit while it still sheds.
const BURST_TIMEOUT: Duration = Duration::from_secs(10);
/// A wider window may be due to slow commits at the ordinary load, which need more credit.
const MAX_BURST_ADMITTED_FRACTION: f64 = 0.75;

/// The state that all shards of one worker share. None of it is durable.
pub struct Runtime {
    pub(crate) options: KernelOptions,
    pub(crate) admin_token: AdminToken,
    /// Whether messages between shards cross a grid.
    pub is_on_grid: bool,
    pub(crate) credit: CreditBudget,
    pub(crate) grants: GrantBudget,
    pub(crate) load_shedder: LoadShedder,
    /// The last query for each account's usage that has got its rates on this thread.
    pub(crate) usage_queries: HashMap<AccountId, ReplyTarget>,
    pub(crate) store_options: StoreOptions,
    pub(crate) rng: ChaCha12Rng,
    /// The recent part of its time in which the worker has not waited for events.
    busy_fraction: f64,
    /// What remains of [`BURST_TIMEOUT`].
    remaining_burst_time: Duration,
    pub(crate) vats: VatRuntime,
}

impl Runtime {
    /// `seed` must be secret and differ on every start, because contracts draw random bytes from it.
    pub fn new(engine: Engine, options: KernelOptions, admin_token_hash: TokenHash, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let vats = VatRuntime::new(engine, options.vats.clone(), rng.random());
        let (credit, load_shedder) = (CreditBudget::new(options.receive_credit_bytes), LoadShedder::default());
        let admin_token = AdminToken { generation: 0, hash: admin_token_hash };
        Self {
            credit,
            grants: GrantBudget::new(options.receive_credit_bytes.into()),
            load_shedder,
            usage_queries: HashMap::default(),
            store_options: StoreOptions {
                page_budget: PageBudget::new(options.purse_cache_bytes),
                max_resident_hold_count: options.max_resident_hold_count,
                max_chunk_cache_bytes: options.purse_cache_bytes / 8,
            },
            options,
            admin_token,
            is_on_grid: false,
            rng,
            remaining_burst_time: Duration::ZERO,
            busy_fraction: 1.0,
            vats,
        }
    }

    /// Sets the cluster's active format version. A new runtime has the newest one of this release.
    pub fn set_format_version(&mut self, version: FormatVersion) {
        self.vats.format_version = version;
    }

    /// See [`VatRuntime::remove_legacy_ledger_module`].
    pub fn remove_legacy_ledger_module(&mut self) {
        self.vats.remove_legacy_ledger_module();
    }

    /// The root shard adopts `token` before its next session request, unless it has adopted a later generation.
    pub fn set_admin_token(&mut self, token: AdminToken) {
        self.admin_token = token;
        self.vats.admin_token_generation = token.generation;
    }

    /// Must see the cluster's time regularly, also while the worker leads no shard. That time may be up to `max_lag_us`
    /// behind the true one.
    #[inline]
    pub fn observe_clock(&mut self, clock: Clock, max_lag_us: u64) {
        self.vats.max_clock_lag_us = max_lag_us;
        self.vats.clock_continuity.observe_clock(clock);
    }

    /// Records that the cluster's time of a peer is far behind this worker's.
    pub fn record_lagging_peer(&mut self) {
        self.vats.clock_continuity.end_period();
    }

    /// Records that the worker ran for `busy_time` of the last `period`. Without that, only short slices show spare time.
    pub fn record_load(&mut self, busy_time: Duration, period: Duration) {
        self.busy_fraction += LOAD_SAMPLE_WEIGHT * (busy_time.div_duration_f64(period).min(1.0) - self.busy_fraction);
        self.credit.has_spare_time = self.has_spare_time();
        if !self.credit.has_spare_time && self.load_shedder.get_admitted_fraction() < 1.0 {
            self.remaining_burst_time = BURST_TIMEOUT;
        }
        self.remaining_burst_time = self.remaining_burst_time.saturating_sub(period);
        self.credit.is_growth_paused = !self.remaining_burst_time.is_zero()
            && self.load_shedder.get_admitted_fraction() < MAX_BURST_ADMITTED_FRACTION;
        self.vats.cost_limiter.set_idle_time(self.busy_fraction < MAX_IDLE_BUSY_FRACTION);
    }

    /// Returns whether the worker often waits for events. Its slices can still be long, since slow commits release input in bursts.
    pub(crate) fn has_spare_time(&self) -> bool {
        self.busy_fraction < if self.is_on_grid { MAX_GRID_SPARE_BUSY_FRACTION } else { MAX_SPARE_BUSY_FRACTION }
    }

    #[inline]
    pub(crate) fn cost_limiter(&self) -> &CostLimiter {
        &self.vats.cost_limiter
    }

    pub fn vats(&self) -> &VatRuntime {
        &self.vats
    }

    /// The shards depend on these jobs. Run them on other threads, or with [`Self::run_next_job`].
    pub fn job_queues(&self) -> &JobQueues {
        &self.vats.job_queues
    }

    /// Runs one job on the calling thread. Returns false if there is none.
    pub fn run_next_job(&mut self) -> bool {
        self.vats.run_next_job()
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

impl Context<'_> {
    #[inline]
    pub fn as_vat_context(&mut self) -> VatContext<'_> {
        VatContext {
            clock: self.clock,
            state: self.state,
            runtime: &mut self.runtime.vats,
            shard_count: self.shard_count,
        }
    }
}
