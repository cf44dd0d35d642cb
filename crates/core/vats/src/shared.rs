//! The parts of [`Vats`](super::Vats) other than its table, so that they can be borrowed beside one vat.
//!
//! Each part has one job, and is defined in the module that does that job.

use std::collections::BTreeSet;

use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Role, ShardId, VatId};
use kenvat_shard_state::work_meter::WorkMeter;
use kenvat_shard_state::{Accounts, ShardClock, ShardFormat, StateOverlay, UsageLog};

use super::VatContext;
use super::code::module_loading::ModuleLoads;
use super::delivery::Delivery;
use super::execution::crash_defense::CrashSuspensions;
use super::management::export::{ExportedChunk, has_wasm_escrow};
use super::management::reclamation::Reclamation;
use super::residency::eviction::ResidentSet;
use super::scheduling::Scheduling;
use super::scheduling::jobs::Jobs;
use super::state::batches::BatchTracker;
use super::state::open_batch::OpenBatch;
use super::state::vat::{Vat, Wait};
use super::state::vat_counter::VatCounter;
use super::status::Counters;
use super::wasm_ledger::conversion::Pause;
use super::wasm_ledger::orphaned_payouts::OrphanedPayouts;

pub struct Shared {
    pub shard: ShardId,
    pub format: ShardFormat,
    pub clock: ShardClock,
    pub batches: BatchTracker,
    /// The tables that ordinary turns do not change.
    pub overlay: StateOverlay,
    pub open_batch: OpenBatch,
    pub accounts: Accounts,
    /// The accounts that have been disabled, until the ledger service has heard of it.
    pub disabled_accounts: BTreeSet<AccountId>,
    pub usage_log: UsageLog,
    pub vat_counter: VatCounter,
    pub id_epoch: u32,
    pub delivery: Delivery,
    pub scheduling: Scheduling,
    pub work_meter: WorkMeter,
    pub jobs: Jobs,
    pub module_loads: ModuleLoads,
    pub resident_set: ResidentSet,
    pub reclamation: Reclamation,
    pub crash_suspensions: CrashSuspensions,
    /// Whether the shard still has the Wasm escrow of version 0.1.0.
    pub has_wasm_escrow: bool,
    /// The result of the turn that has just run, if that exported state to a native service.
    pub exported_chunk: Option<ExportedChunk>,
    pub orphaned_payouts: OrphanedPayouts,
    pub counters: Counters,
    /// `Some` while no `Start` turn may run, with the vats that wait for that.
    pub held_starts: Option<BTreeSet<VatId>>,
    /// `Some` during the conversion of Wasm ledgers.
    pub pause: Option<Box<Pause>>,
}

impl Shared {
    pub fn open(shard: ShardId, context: &mut VatContext) -> Result<Self, StateError> {
        let clock = ShardClock::open(shard, context.clock, &mut context.runtime.clock_continuity, context.state)?;
        let (state, options, overlay) = (&mut *context.state, &context.runtime.options, StateOverlay::default());
        Ok(Self {
            shard,
            format: ShardFormat::open(state)?,
            clock,
            batches: BatchTracker::default(),
            open_batch: OpenBatch::default(),
            accounts: Accounts::open(options.default_quotas, state)?,
            disabled_accounts: BTreeSet::new(),
            usage_log: UsageLog::open(state)?,
            vat_counter: VatCounter::open(&overlay, state)?,
            id_epoch: kenvat_shard_state::read_id_epoch(state)?,
            overlay,
            delivery: Delivery::open(options.inbox_memory_bytes, state)?,
            scheduling: Scheduling::open(shard, state)?,
            work_meter: WorkMeter::default(),
            jobs: Jobs::new(context.runtime.job_queues.clone()),
            module_loads: ModuleLoads::default(),
            resident_set: ResidentSet::new(context.runtime.memory_budget.clone()),
            reclamation: Reclamation::open(state)?,
            crash_suspensions: CrashSuspensions::open(shard, state)?,
            has_wasm_escrow: has_wasm_escrow(shard, state)?,
            exported_chunk: None,
            orphaned_payouts: OrphanedPayouts::open(state)?,
            counters: Counters::default(),
            held_starts: None,
            pause: None,
        })
    }

    pub fn is_local_vat(&self, vat: VatId) -> bool {
        vat.shard() == self.shard && matches!(vat.role(), Some(Role::Contract | Role::Ledger | Role::Escrow))
    }

    pub fn schedule_vat(&mut self, vat: &mut Vat) {
        if !std::mem::replace(&mut vat.is_scheduled, true) {
            self.scheduling.scheduler.push_vat(vat.record.account, vat.id);
        }
    }

    /// Stops `vat` until all of its changes so far can be read from the state.
    pub fn wait_for_commit(&mut self, vat: &mut Vat) {
        debug_assert!(vat.wait != Some(Wait::Job), "vat {} would run before its job has ended", vat.id);
        self.open_batch.mark_dirty(vat);
        vat.wait = Some(Wait::Commit(self.batches.add_waiter(vat.id)));
    }
}
