//! Replaces the code of a live vat.
//!
//! After its tasks have [drained](super::drain), the old code exports its state in chunks, and the new code imports each one into a heap in a new section. Nothing
//! that those turns do to the old heap, the c-list or the timers is written until the last chunk is imported. One
//! batch then switches the record. A failure or a dry run just unloads the vat, and a new leader starts again from chunk 0.

use bytes::Bytes;
use kenvat_protocol::message::{Message, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{AccountId, CodeHash, OverloadCause, Status, VatId, tables};
use kenvat_sandbox::{Heap, TurnFailure};
use kenvat_shard_state::batch_limits::MAX_TURN_EFFECT_BYTES;
use kenvat_shard_state::{Refusal, create_overload_refusal, is_system_contract};
use serde::{Deserialize, Serialize};

use super::drain::DrainPolicy;
use super::lifecycle::{check_is_started, create_deleted_refusal, create_suspended_refusal};
use crate::execution::exported_slots::ExportedSlots;
use crate::execution::trigger::{Trigger, Turn};
use crate::residency::eviction::ModuleCharge;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::keys::{decode_vat, encode_vat, get_vat_key};
use crate::state::timers::Timer;
use crate::state::vat::{Vat, VatState};
use crate::{VatContext, Vats};

/// Ends an upgrade whose old code never exports a last chunk.
const MAX_CHUNK_COUNT: u64 = 1 << 20;
const CBOR_NULL: &[u8] = &[0xf6];

/// An accepted request for an upgrade.
#[derive(Serialize, Deserialize)]
pub struct PendingUpgrade {
    code_hash: CodeHash,
    reply: Option<ReplyTarget>,
    /// Where the latest attempt writes the new heap.
    heap_section: Option<u64>,
    /// Whether the key of [`get_cancellation_key`] is stored.
    #[serde(skip)]
    pub is_cancelled: bool,
    /// It is stored with the [`DrainPolicy`].
    #[serde(skip)]
    is_dry_run: bool,
}

fn get_cancellation_key(vat: VatId) -> StateKey {
    StateKey::new(tables::DRAIN_POLICIES, [encode_vat(vat), 2, 0])
}

fn create_cancelled_refusal(vat: VatId) -> Refusal {
    Refusal::new(Status::Retired, format!("vat {vat} was not upgraded, because its account's token was rotated"))
}

/// This leader's attempt at an upgrade.
pub struct Transfer {
    pub heap: Heap,
    /// The answers for dropped rights to reply, which are sent at the switch.
    pub messages: Vec<Message>,
    /// What those answers, the dropped references and the cancelled timers add to the batch of the switch.
    pub effect_bytes: u64,
    pub exported_slots: ExportedSlots,
    chunk_count: u64,
    _module_charge: ModuleCharge,
}

impl Vats {
    /// Starts to upgrade vat `id` to a stored module. `reply` receives the outcome, and new calls wait until
    /// then. The caller must allow only the operator to upgrade a system contract.
    pub fn upgrade(
        &mut self,
        id: VatId,
        code_hash: CodeHash,
        policy: DrainPolicy,
        reply: Option<ReplyTarget>,
        context: &mut VatContext,
    ) -> Result<Result<(), Refusal>, StateError> {
        let found = self.find_vat(id, context)?;
        let (vat, shared) = match found.and_then(|found| check_is_upgradable(found.0).map(|()| found)) {
            Ok(found) => found,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if let Err(refusal) = shared.retain_module(code_hash, context)? {
            return Ok(Err(refusal));
        }
        let has_deferred_calls = vat.is_awaiting_module() && vat.is_drain_deferring();
        shared.end_module_wait(vat);
        let upgrade = vat.upgrade.insert(Box::new(PendingUpgrade {
            code_hash,
            reply,
            heap_section: None,
            is_cancelled: false,
            is_dry_run: policy.is_dry_run,
        }));
        shared.overlay.put_record(get_vat_key(tables::UPGRADES, id), upgrade);
        shared.overlay.put_record(get_vat_key(tables::DRAIN_POLICIES, id), &policy);
        if has_deferred_calls {
            shared.resume_drain(vat, policy, context)?;
        } else {
            shared.begin_drain(vat, policy, context.clock.now);
        }
        Ok(Ok(()))
    }

    /// Makes the unfinished upgrades of the contracts of `account` fail at their next step.
    pub fn cancel_upgrades(&mut self, account: AccountId, context: &mut VatContext) -> Result<(), StateError> {
        let range = StateKey::get_prefix_range(tables::UPGRADES, &[]);
        for (key, _) in self.shared.overlay.scan_bytes(context.state, range, usize::MAX)? {
            let (vat, shared) = self.load_vat(decode_vat(self.shared.shard, key.parts[0]), context)?;
            if let Some(upgrade) = &mut vat.upgrade
                && vat.record.account == account
                && !is_system_contract(vat.id)
            {
                upgrade.is_cancelled = true;
                shared.overlay.put_record(get_cancellation_key(vat.id), &());
            }
            shared.schedule_vat(vat);
        }
        Ok(())
    }

    /// Schedules the upgrades that an earlier leader did not finish.
    pub(crate) fn open_upgrades(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        let range = StateKey::get_prefix_range(tables::UPGRADES, &[]);
        for (key, upgrade) in self.shared.overlay.scan_records(context.state, range, usize::MAX)? {
            let (vat, shared) = self.load_vat(decode_vat(self.shared.shard, key.parts[0]), context)?;
            let is_cancelled = shared.overlay.read_bytes(context.state, get_cancellation_key(vat.id))?.is_some();
            let policy_key = get_vat_key(tables::DRAIN_POLICIES, vat.id);
            let policy: DrainPolicy = shared.overlay.read_record(context.state, policy_key)?.unwrap_or_default();
            vat.upgrade = Some(Box::new(PendingUpgrade { is_cancelled, is_dry_run: policy.is_dry_run, ..upgrade }));
            shared.resume_drain(vat, policy, context)?;
            shared.schedule_vat(vat);
        }
        self.open_module_waits(context)
    }
}

pub fn check_is_upgradable(vat: &Vat) -> Result<(), Refusal> {
    if !vat.record.is_upgradable && !is_system_contract(vat.id) {
        return Err(Refusal::new(Status::Forbidden, format!("vat {} was not created as upgradable", vat.id)));
    }
    if let Some(upgrade) = &vat.upgrade {
        let reason = format!(
            "{}: vat {} is already being upgraded to module {}",
            OverloadCause::VatBusy,
            vat.id,
            upgrade.code_hash
        );
        return Err(Refusal::new(Status::Overloaded, reason));
    }
    check_is_started(vat)
}

impl Dispatcher<'_, '_> {
    /// Checks for tasks, or transfers one chunk. Returns false if the upgrade must wait.
    pub fn run_upgrade_step(&mut self) -> Result<bool, StateError> {
        let result = if self.vat.record.state == VatState::Deleted {
            Err(create_deleted_refusal(self.vat.id))
        } else if self.vat.record.is_suspended {
            Err(create_suspended_refusal(self.vat.id))
        } else if self.get_upgrade().is_cancelled {
            Err(create_cancelled_refusal(self.vat.id))
        } else if self.shared.resident_set.is_exhausted_by(self.vat.get_memory_owner())
            && !is_system_contract(self.vat.id)
        {
            // A vat cannot be evicted during its upgrade, so many at once could exhaust the node.
            Err(create_overload_refusal(OverloadCause::MemoryBudget))
        } else if !self.ensure_resident()? {
            return Ok(false);
        } else if self.vat.drain.is_some() {
            self.run_drain_step()?
        } else if self.vat.get_instance().transfer.is_some() {
            self.transfer_chunk()?
        } else if self.shared.batches.is_committed(self.vat.get_instance().last_change) {
            return self.begin_transfer();
        } else {
            // After a failure the vat is loaded from the committed state, which must hold all of its earlier turns.
            self.shared.wait_for_commit(self.vat);
            return Ok(false);
        };
        if let Err(refusal) = result {
            self.abort_upgrade(refusal)?;
        }
        Ok(true)
    }

    fn get_upgrade(&mut self) -> &mut PendingUpgrade {
        self.vat.upgrade.as_mut().expect("the vat is being upgraded")
    }

    /// Returns false if the upgrade must wait for its module.
    fn begin_transfer(&mut self) -> Result<bool, StateError> {
        let code_hash = self.get_upgrade().code_hash;
        let Some(module) = self.load_module(code_hash)? else { return Ok(false) };
        let heap = Heap::new(&module);
        let charge = self.shared.resident_set.charge_module(self.vat.get_memory_owner(), &module);
        self.vat.get_instance().transfer = Some(Box::new(Transfer {
            heap,
            messages: Vec::new(),
            effect_bytes: 0,
            exported_slots: ExportedSlots::default(),
            chunk_count: 0,
            _module_charge: charge,
        }));
        let heap_section = self.vat.record.last_heap_section + 1;
        self.vat.record.last_heap_section = heap_section;
        self.shared.save_record(self.vat);
        let upgrade = self.vat.upgrade.as_mut().expect("the vat is being upgraded");
        let abandoned_section = upgrade.heap_section.replace(heap_section);
        self.shared.overlay.put_record(get_vat_key(tables::UPGRADES, self.vat.id), upgrade);
        self.reclaim_heap(abandoned_section);
        Ok(true)
    }

    fn transfer_chunk(&mut self) -> Result<Result<(), Refusal>, StateError> {
        let transfer = self.vat.get_instance().transfer.as_mut().expect("the transfer has begun");
        let chunk_index = transfer.chunk_count;
        transfer.chunk_count += 1;
        if chunk_index == MAX_CHUNK_COUNT {
            let reason = format!("the state has more than the limit of {MAX_CHUNK_COUNT} chunks");
            return Ok(Err(Refusal::new(Status::LimitExceeded, reason)));
        }
        self.run_turn(&Turn::new(Trigger::Export { chunk_index })).map(Ok)
    }

    pub fn finish_export(&mut self, chunk_index: u64, result: Result<(), String>) -> Result<(), StateError> {
        let chunk = self.context.runtime.effects.state_chunk.take();
        match result.and_then(|()| chunk.ok_or_else(|| "the old code did not call WriteState".to_owned())) {
            Ok((mut chunk, is_last)) => match self.update_exported_slots(&mut chunk) {
                Ok(()) => self.run_turn(&Turn::new(Trigger::Import { chunk_index, chunk: chunk.into(), is_last })),
                Err(cause) => self.abort_transfer("export", chunk_index, &cause),
            },
            Err(cause) => self.abort_transfer("export", chunk_index, &cause),
        }
    }

    pub fn finish_import(
        &mut self,
        chunk_index: u64,
        is_last: bool,
        result: Result<(), String>,
    ) -> Result<(), StateError> {
        let effect_bytes = self.vat.get_instance().transfer.as_ref().map_or(0, |transfer| transfer.effect_bytes);
        match result.and_then(|()| self.check_new_heap()) {
            Ok(()) if effect_bytes > MAX_TURN_EFFECT_BYTES => {
                let reason = format!(
                    "the calls, references and timers that the upgrade drops exceed the limit of {MAX_TURN_EFFECT_BYTES} bytes"
                );
                self.abort_upgrade(Refusal::new(Status::LimitExceeded, reason))
            }
            Ok(()) if self.get_upgrade().is_cancelled => self.abort_upgrade(create_cancelled_refusal(self.vat.id)),
            Ok(()) if is_last && self.get_upgrade().is_dry_run => {
                self.keep_old_code(Status::Ok, Bytes::from_static(CBOR_NULL))
            }
            Ok(()) if is_last => self.switch_code(),
            Ok(()) => Ok(()),
            Err(cause) => self.abort_transfer("import", chunk_index, &cause),
        }
    }

    /// The account's other vats may have used up its quota while a job ran the import.
    fn check_new_heap(&mut self) -> Result<(), String> {
        let limit_bytes = self.get_contract_limits().max_heap_bytes;
        let requested_bytes =
            self.vat.get_instance().transfer.as_ref().map_or(0, |transfer| transfer.heap.size_bytes());
        if requested_bytes > limit_bytes && !is_system_contract(self.vat.id) {
            return Err(TurnFailure::HeapLimitExceeded { requested_bytes, limit_bytes }.to_string());
        }
        Ok(())
    }

    pub fn abort_transfer(&mut self, step: &str, chunk_index: u64, cause: &str) -> Result<(), StateError> {
        self.abort_upgrade(Refusal::new(
            Status::TurnFailed,
            format!("{step} of state chunk {chunk_index} failed: {cause}"),
        ))
    }

    fn switch_code(&mut self) -> Result<(), StateError> {
        let instance = self.vat.get_instance();
        let transfer = instance.transfer.take().expect("the transfer has begun");
        let heap_bytes = transfer.heap.size_bytes();
        self.shared.open_batch.unwritten_bytes += transfer.effect_bytes;
        instance.heap = transfer.heap;
        // The new code may not know this kind of input.
        instance.timers.iter_mut().for_each(|timers| timers.update_timer(Timer::CONTINUATION, None));
        self.shared.charge_module_memory(self.vat.get_memory_owner(), self.vat.get_instance());
        transfer.messages.into_iter().for_each(|message| self.sink.send(message));

        let code_hash = self.get_upgrade().code_hash;
        let record = &mut self.vat.record;
        let old_code_hash = std::mem::replace(&mut record.code_hash, code_hash);
        let old_section = std::mem::replace(&mut record.heap_section, record.last_heap_section);
        self.shared.grant_whole_heap(self.vat);
        self.shared.update_heap_size(self.vat, heap_bytes);
        self.reclaim_heap(Some(old_section));

        self.finish_upgrade(old_code_hash, Status::Ok, Bytes::from_static(CBOR_NULL))
    }

    pub fn abort_upgrade(&mut self, refusal: Refusal) -> Result<(), StateError> {
        self.keep_old_code(refusal.status, refusal.reason.into())
    }

    /// Undoes all that the turns of a transfer have done, if there is one.
    pub fn discard_transfer(&mut self) {
        if self.vat.instance.as_ref().is_some_and(|instance| instance.transfer.is_some()) {
            self.shared.unload_instance(self.vat);
        }
    }

    fn keep_old_code(&mut self, status: Status, payload: Bytes) -> Result<(), StateError> {
        self.discard_transfer();
        let PendingUpgrade { code_hash, heap_section, .. } = *self.get_upgrade();
        self.reclaim_heap(heap_section);
        self.finish_upgrade(code_hash, status, payload)
    }

    fn reclaim_heap(&mut self, section: Option<u64>) {
        if let Some(section) = section {
            let shared = &mut *self.shared;
            shared.reclamation.add_range(tables::VAT_DATA, self.vat.id, section, &shared.batches, &mut shared.overlay);
        }
    }

    fn finish_upgrade(&mut self, unused_module: CodeHash, status: Status, payload: Bytes) -> Result<(), StateError> {
        if self.get_upgrade().is_cancelled {
            self.shared.overlay.delete(get_cancellation_key(self.vat.id));
        }
        if let Some(target) = self.vat.upgrade.take().and_then(|upgrade| upgrade.reply) {
            self.sink.send(Message::new_reply(self.vat.id, self.vat.record.account, target, status, payload));
        }
        self.shared.end_drain(self.vat);
        for table in [tables::UPGRADES, tables::DRAIN_POLICIES] {
            self.shared.overlay.delete(get_vat_key(table, self.vat.id));
        }
        self.shared.release_module(unused_module, self.context)
    }
}
