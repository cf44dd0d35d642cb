//! The Wasm vats of one shard: their heaps, references, inboxes, timers and turns.
//!
//! [`Vats`] runs ahead of the disk. Its owner delivers messages, calls [`Vats::run_turns`], and puts
//! [`Vats::write_changes`] into the same batch as the messages that the turns sent and the acknowledgments of the
//! messages that it delivered. It reveals none of them before that batch commits.

mod code;
mod delivery;
mod execution;
mod host;
mod management;
mod residency;
mod runtime;
mod scheduling;
mod shared;
mod state;
mod status;
mod wasm_ledger;

use std::collections::hash_map::Entry;

use bytes::Bytes;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};
use kenvat_protocol::versions::FormatVersion;
use kenvat_protocol::{BatchId, HashMap, ShardId, Status, Timestamp, VatId, tables};

pub use self::code::module_loading::Validation;
pub use self::execution::crash_defense::{Activity, ActivityRecorder, CrashSuspects};
pub use self::host::ShardHost;
pub use self::management::drain::DrainPolicy;
pub use self::management::export::StateImporter;
pub use self::management::lifecycle::{SpawnRequest, VatCode, VatDescription};
pub use self::management::lost_ids::{is_suspension_key, write_suspensions};
pub use self::residency::standby::Standby;
pub use self::residency::working_set::{StandbyRole, WorkingSet};
pub use self::runtime::{VatContext, VatOptions, VatRuntime};
pub use self::scheduling::job_queues::{Job, JobLane, JobQueues};
use self::shared::Shared;
use self::state::logs;
pub use self::state::logs::LogEntry;
use self::state::vat::{Vat, VatState, Wait};
pub use self::status::ThreadTimer;
pub use self::wasm_ledger::conversion::{LedgerChunk, LedgerSearch};
pub use self::wasm_ledger::orphaned_payouts::write_accepted_losses;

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
        if vats.shared.clock.time().origin.generation > 0 {
            vats.shared.accounts.start_size_rewind();
        }
        vats.open_inboxes(context)?;
        vats.open_upgrades(context)?;
        vats.resume_export(context)?;
        vats.read_validations(*StateKey::get_prefix_range(tables::VALIDATIONS, &[]).start(), context)?;
        Ok(vats)
    }

    /// Returns the format version that the open batch and its messages may use.
    #[inline]
    pub fn get_format_version(&self, runtime: &VatRuntime) -> FormatVersion {
        self.shared.format.get_version(runtime.format_version)
    }

    /// Encodes the shard's open `batch`, together with its format version.
    pub fn finish_batch(&mut self, batch: WriteBatch, runtime: &VatRuntime) -> Bytes {
        self.shared.format.finish_batch(batch, runtime.format_version)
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
    #[inline]
    pub fn deliver(&mut self, message: &mut Message, context: &mut VatContext) -> Result<(), StateError> {
        self.deliver_to_inbox(message.receiver(), message, context)
    }

    /// Like [`Self::deliver`], for the inbox of vat `id`. That of a ledger service holds calls to all ledgers.
    pub fn deliver_to_inbox(
        &mut self,
        id: VatId,
        message: &mut Message,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        let (vat, shared) = self.load_vat(id, context)?;
        shared.delivery.delivered_count += 1;
        if kenvat_shard_state::is_refusal_report(message) {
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
        let Shared { open_batch, overlay, .. } = &self.shared;
        open_batch.unwritten_bytes as usize + overlay.dirty_bytes()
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
        shared.clock.write_changes(batch);
        shared.accounts.write_changes(batch, context.clock.now, shared.clock.time_us());
        shared.usage_log.append_record(shared.clock.time_us(), &mut shared.overlay);
        shared.overlay.write_changes(batch, batch_id);
        shared.batches.handle_batch(batch_id);
    }

    /// Records that all batches through `batch_id` have committed and can be read from the state.
    pub fn handle_commit(&mut self, batch_id: BatchId) {
        let shared = &mut self.shared;
        shared.batches.handle_commit(batch_id);
        shared.overlay.handle_commit(batch_id);
        while let Some(id) = shared.batches.pop_waiter() {
            if let Some(vat) = self.table.get_mut(&id) {
                vat.inboxes.iter_mut().flatten().for_each(|inbox| inbox.handle_commit(&shared.batches));
                vat.wait.take_if(|wait| matches!(*wait, Wait::Commit(batch) if shared.batches.is_committed(batch)));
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
        let fold_deadline =
            if shared.usage_log.is_step_due() { shared.scheduling.fold_deadline } else { Timestamp::MAX };
        if shared.pause.is_some() {
            return shared
                .scheduling
                .next_paused_deadline()
                .min(shared.resident_set.next_deadline())
                .min(fold_deadline);
        }
        if shared.accounts.is_size_rewind_due() {
            return Timestamp::ZERO;
        }
        shared
            .scheduling
            .next_deadline(&shared.clock)
            .min(shared.reclamation.next_deadline(&shared.batches))
            .min(shared.resident_set.next_deadline())
            .min(shared.accounts.next_deadline())
            .min(fold_deadline)
    }
}
