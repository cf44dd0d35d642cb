//! The Wasm vats of one shard: their heaps, references, inboxes, timers and turns.
//!
//! [`Vats`] runs ahead of the disk. Its owner delivers messages, calls [`Vats::run_turns`], and puts
//! [`Vats::write_changes`] into the same batch as the messages that the turns sent and the acknowledgments of the
//! messages that it delivered. It reveals none of them before that batch commits.

mod code;
mod delivery;
mod execution;
mod management;
mod residency;
mod runtime;
mod scheduling;
mod settlement;
mod shared;
mod state;
mod status;

use std::collections::hash_map::Entry;

use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};
use kenvat_protocol::{
    AccountId, BatchId, Clock, HashMap, OverloadCause, Role, ShardId, Status, Timestamp, VatId, tables,
};

pub use self::code::module_loading::Validation;
use self::delivery::refusal;
pub use self::delivery::refusal::{Refusal, refuse_message};
pub use self::execution::crash_defense::{Activity, ActivityRecorder, CrashSuspects};
pub use self::management::drain::DrainPolicy;
pub use self::management::lifecycle::{SpawnRequest, VatCode, VatDescription};
pub use self::residency::standby::Standby;
pub use self::residency::working_set::{StandbyRole, WorkingSet};
pub use self::runtime::{SystemModules, VatContext, VatOptions, VatRuntime};
pub use self::scheduling::job_queues::{Job, JobLane, JobQueues};
use self::shared::Shared;
pub(crate) use self::state::accounts::SYSTEM_ACCOUNT;
pub use self::state::accounts::Usage;
pub(crate) use self::state::clist::{BYTES_PER_WEIGHT, get_content_bytes, get_weight};
pub(crate) use self::state::keys::LAST_VAT_INDEX_KEY;
use self::state::logs;
pub use self::state::logs::LogEntry;
use self::state::vat::{Vat, VatState, Wait};
pub use self::status::ThreadTimer;
use crate::flow_control::Flow;
pub use crate::quotas::{QuotaOverrides, Quotas};
use crate::storage_allowance::StorageAllowance;

/// Takes the output of turns, including messages to vats of the same shard.
pub trait MessageSink {
    /// Decides whether a new call may be sent. The turn that asks can still fail, and then sends nothing.
    fn admit_call(&mut self, sender: VatId, flow: Flow, is_urgent: bool) -> Result<(), OverloadCause>;

    /// Decides whether a delivered `call`, whose reply would go to `target`, may run at the expense of `account`.
    fn admit_turn(&mut self, _call: &Message, _account: AccountId, _target: ReplyTarget) -> Result<(), OverloadCause> {
        Ok(())
    }

    /// Returns whether a forwarded one-way call, which overload does not refuse, can be saved.
    fn has_call_space(&mut self, _sender: VatId, _flow: Flow) -> bool {
        true
    }

    /// Returns whether a large reply of the contract `vat`, which `account` owns, can be saved.
    fn has_reply_space(&self, _vat: VatId, _account: AccountId, _target: ReplyTarget) -> bool {
        true
    }

    /// Returns whether the inputs that make system contracts add to `flow` should wait.
    fn is_overdrawn(&self, _flow: Flow) -> bool {
        false
    }

    /// Returns a flow of `account` to vats with `role` that [is overdrawn](Self::is_overdrawn).
    fn find_overdrawn_flow(&self, _account: AccountId, _role: Role) -> Option<Flow> {
        None
    }

    /// Returns whether saved large replies have been sent since the previous call.
    fn take_freed_reply_space(&mut self) -> bool {
        false
    }

    /// Sends an escrow's refund of an expired offer to its ledger.
    fn send_expiry_refund(&mut self, message: Message) {
        self.send(message);
    }

    /// Counts a refusal that the vats have decided by a quota.
    fn count_refusal(&mut self, _cause: OverloadCause) {}

    fn send(&mut self, message: Message);
}

/// The vats of one shard, on its leader.
pub struct Vats {
    /// The vats that are resident or have pending work.
    table: HashMap<VatId, Box<Vat>>,
    shared: Shared,
}

impl Vats {
    /// Opens the committed state. It reads one record per vat with pending work, and no heap, timer or message.
    /// `standby` must have followed every batch of that state.
    pub fn open(shard: ShardId, standby: Option<Standby>, context: &mut VatContext) -> Result<Self, StateError> {
        let mut vats = Self { table: HashMap::default(), shared: Shared::open(shard, context)? };
        standby.map_or(Ok(()), |standby| vats.adopt_standby(standby, context.clock.now))?;
        vats.open_inboxes(context)?;
        vats.open_upgrades(context)?;
        vats.resume_escrow(context)?;
        vats.read_validations(*StateKey::get_prefix_range(tables::VALIDATIONS, &[]).start(), context)?;
        Ok(vats)
    }

    /// Returns the entry of `id`, which is created if necessary. The caller must schedule the vat.
    #[inline]
    fn load_vat(&mut self, id: VatId, context: &mut VatContext) -> Result<(&mut Vat, &mut Shared), StateError> {
        let vat = match self.table.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                assert!(self.shared.is_local_vat(id), "vat {id} is not a Wasm vat of shard {}", self.shared.shard);
                let record = self.shared.read_record(id, context)?;
                self.shared.accounts.load_account(record.account, context.state)?;
                entry.insert(Box::new(Vat { id, record, ..Vat::default() }))
            }
        };
        Ok((vat, &mut self.shared))
    }

    /// Queues a message for a contract, ledger or escrow of this shard. The next batch holds either its turn or the
    /// message itself.
    pub fn deliver(&mut self, message: Message, context: &mut VatContext) -> Result<(), StateError> {
        let (vat, shared) = self.load_vat(message.receiver(), context)?;
        shared.delivery.delivered_count += 1;
        if refusal::is_refusal_report(&message) {
            // An escrow answers the one-way calls that a ledger has passed on to it, also if they succeed.
            let is_success = matches!(message.kind, MessageKind::Reply { status: Status::Ok, .. });
            if vat.record.state != VatState::Deleted && !is_success {
                shared.append_log(vat, logs::LEVEL_ERROR, String::from_utf8_lossy(&message.payload).into_owned());
            }
            shared.schedule_vat(vat);
            return Ok(());
        }
        if vat.get_pending_call_count() > 0 && matches!(message.kind, MessageKind::Reply { .. }) {
            shared.update_pending_call_count(vat, vat.get_pending_call_count() - 1);
        }
        shared.delivery.arrivals.push_message(&mut vat.arrivals, message);
        shared.open_batch.mark_dirty(vat);
        shared.schedule_vat(vat);
        Ok(())
    }

    /// Returns whether the shard has no vat.
    pub fn is_empty(&self) -> bool {
        self.shared.vat_counter.vat_count() == 0
    }

    /// Estimates what [`Self::write_changes`] would add. The owner bounds it, because a batch must fit into one frame.
    pub fn estimate_unwritten_bytes(&self) -> usize {
        let Shared { open_batch, overlay, escrow, .. } = &self.shared;
        open_batch.unwritten_bytes as usize + overlay.dirty_bytes() + escrow.escrow.estimate_unwritten_bytes()
    }

    /// Returns whether a batch is needed.
    pub fn has_changes(&self) -> bool {
        let shared = &self.shared;
        shared.open_batch.has_marked_vats() || self.estimate_unwritten_bytes() > 0 || shared.accounts.has_changes()
    }

    /// Adds everything that changed since the last call to `batch`.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId, context: &mut VatContext) {
        let shared = &mut self.shared;
        batch.append(&mut shared.open_batch.detached_changes);
        while let Some(id) = shared.open_batch.pop_dirty_vat() {
            let vat = self.table.get_mut(&id).expect("a dirty vat is in the table");
            shared.write_inboxes(vat, batch);
            shared.write_instance(vat, batch, &mut context.runtime.executor);
            vat.is_dirty = false;
            if vat.is_removable() {
                self.table.remove(&id);
            }
        }
        shared.open_batch.unwritten_bytes = 0;
        shared.delivery.arrivals.reset_entries();
        shared.delivery.waiting_calls.write_changes(batch);
        shared.escrow.escrow.write_changes(batch, batch_id);
        shared.clock.write_changes(batch);
        shared.accounts.write_changes(batch, context.clock.now);
        shared.overlay.write_changes(batch, batch_id);
        shared.epochs.handle_batch(batch_id);
    }

    /// Records that all batches through `batch_id` have committed and can be read from the state.
    pub fn handle_commit(&mut self, batch_id: BatchId) {
        let shared = &mut self.shared;
        shared.epochs.handle_commit(batch_id);
        shared.overlay.handle_commit(batch_id);
        shared.escrow.escrow.handle_commit(batch_id);
        while let Some(id) = shared.epochs.pop_waiter() {
            if let Some(vat) = self.table.get_mut(&id) {
                vat.inboxes.iter_mut().flatten().for_each(|inbox| inbox.handle_commit(&shared.epochs));
                vat.wait.take_if(|wait| matches!(*wait, Wait::Commit(epoch) if shared.epochs.is_committed(epoch)));
                shared.schedule_vat(vat);
            }
        }
    }

    /// Returns when [`Self::run_turns`] next has work: [`Timestamp::ZERO`] if it has some now.
    pub fn next_deadline(&self) -> Timestamp {
        let shared = &self.shared;
        if shared.jobs.has_outcome() || shared.module_loads.has_validations() {
            return Timestamp::ZERO;
        }
        shared
            .scheduling
            .next_deadline(&shared.clock)
            .min(shared.get_escrow_deadline())
            .min(shared.reclamation.next_deadline(&shared.epochs))
            .min(shared.resident_set.next_deadline())
    }

    /// Returns the shard's time in microseconds since the Unix epoch. It never decreases, across leaders too.
    pub fn get_time_us(&mut self, clock: Clock) -> u64 {
        self.shared.clock.update_time(clock)
    }

    /// Returns the quotas of `account`, as lowered by the storage allowance.
    pub fn get_quotas(&mut self, account: AccountId, context: &mut VatContext) -> Result<Quotas, StateError> {
        self.shared.accounts.load_account(account, context.state)?;
        Ok(self.shared.accounts.get_quotas(account))
    }

    pub(crate) fn storage_allowance(&self) -> StorageAllowance {
        self.shared.accounts.allowance
    }

    pub fn set_storage_allowance(&mut self, allowance: StorageAllowance) {
        self.shared.accounts.allowance = allowance;
    }

    pub(crate) fn granted_bytes(&self) -> u64 {
        self.shared.accounts.granted_bytes()
    }

    /// Returns the usage of `account` for a change that goes into the next batch.
    pub fn modify_usage(&mut self, account: AccountId, context: &mut VatContext) -> Result<&mut Usage, StateError> {
        self.shared.accounts.load_account(account, context.state)?;
        Ok(self.shared.accounts.modify_allocation(account))
    }

    /// Returns what `account` uses on this shard.
    pub fn get_usage(&mut self, account: AccountId, context: &mut VatContext) -> Result<Usage, StateError> {
        self.shared.accounts.load_account(account, context.state)?;
        Ok(*self.shared.accounts.get_usage(account))
    }
}
