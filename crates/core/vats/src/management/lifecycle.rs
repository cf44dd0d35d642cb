//! Creates, describes, suspends and deletes vats.

use bytes::Bytes;
use kenvat_protocol::abi::{NO_UPGRADE_SECTION, ROOT_OBJECT};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{AccountId, CodeHash, OverloadCause, Role, ShardId, Status, VatId, tables};
use kenvat_shard_state::{Flow, Refusal, create_overload_refusal, is_system_contract};
use serde::Serialize;
use smallvec::SmallVec;

use super::reclamation::ALL_SECTIONS;
use crate::execution::input::Input;
use crate::execution::trigger::{Trigger, Turn};
use crate::execution::turn::TURN_OVERHEAD_FUEL;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::disk_charge::DiskCharge;
use crate::state::keys::{SECTION_FIRST_HEAP, decode_vat, get_vat_key};
use crate::state::vat::{InboxKind, Vat, VatRecord, VatState};
use crate::{Shared, VatContext, Vats};

/// A failover can lower a vat's count of unanswered calls by less than this. It never raises it, because no reply would
/// release the excess.
const MAX_UNSAVED_CALL_COUNT: i64 = 64;
/// Tag 39 around index 0.
const CBOR_FIRST_REFERENCE: &[u8] = &[0xd8, 39, 0];
/// What a partition that has not started yet reserves of `max_shard_ledger_bytes`. It covers the heap of a new ledger.
const STARTING_PARTITION_BYTES: u64 = 192 << 10;

/// What a new vat runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VatCode {
    /// A module that is stored on the shard.
    Contract(CodeHash),
    /// A Wasm ledger, which only a shard that has not converted its ledgers starts.
    Ledger,
    /// The partition of a ledger with this id. It cannot be refused, so [`Vats::check_ledger_quotas`] must precede it.
    Partition(VatId),
}

#[derive(Clone, Debug)]
pub struct SpawnRequest {
    pub code: VatCode,
    /// The owner.
    pub account: AccountId,
    pub is_upgradable: bool,
    /// The arguments of the `Start` turn.
    pub payload: Bytes,
    pub references: SmallVec<[Reference; 2]>,
    /// Receives the root object, or the failure of the `Start` turn.
    pub reply: Option<ReplyTarget>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct VatDescription {
    pub account: AccountId,
    pub code_hash: CodeHash,
    /// Whether the owner can upgrade the vat.
    pub is_upgradable: bool,
    /// `starting`, `running`, `suspended` or `upgrading`.
    pub state: &'static str,
    pub heap_bytes: u64,
    pub inbox_message_count: u64,
}

impl VatDescription {
    fn from_vat(vat: &Vat) -> Self {
        let VatRecord { account, code_hash, is_upgradable, heap_bytes, .. } = vat.record;
        let state = match vat.record.state {
            VatState::Starting => "starting",
            _ if vat.record.is_suspended => "suspended",
            _ if vat.upgrade.is_some() || vat.is_awaiting_module() => "upgrading",
            _ => "running",
        };
        let inbox_message_count = vat.get_message_count();
        Self { account, code_hash, is_upgradable, state, heap_bytes, inbox_message_count }
    }
}

pub fn create_deleted_refusal(vat: VatId) -> Refusal {
    Refusal::new(Status::VatDeleted, format!("vat {vat} is deleted or was never created"))
}

pub fn create_suspended_refusal(vat: VatId) -> Refusal {
    Refusal::new(Status::VatSuspended, format!("vat {vat} is suspended"))
}

pub fn create_ledger_quota_refusal(account: AccountId, shard: ShardId) -> Refusal {
    let reason = format!("account {account} has used up max_shard_ledger_bytes on shard {shard}");
    Refusal::new(Status::QuotaExceeded, reason)
}

impl Vats {
    /// Creates a vat and queues its `Start` turn. If that fails, the vat is deleted again.
    pub fn spawn(
        &mut self,
        request: SpawnRequest,
        context: &mut VatContext,
    ) -> Result<Result<VatId, Refusal>, StateError> {
        let SpawnRequest { code, account, is_upgradable, payload, references, reply } = request;
        let role = if matches!(code, VatCode::Contract(_)) { Role::Contract } else { Role::Ledger };
        if !matches!(code, VatCode::Partition(_))
            && let Err(refusal) = self.check_spawn_queue(account, role, context)?
        {
            return Ok(Err(refusal));
        }
        let shared = &mut self.shared;
        let code_hash = match code {
            VatCode::Ledger | VatCode::Partition(_) => {
                shared.insert_module(context.runtime.get_wasm_ledger_code().clone(), context)?
            }
            VatCode::Contract(hash) => match shared.retain_module(hash, context)? {
                Ok(()) => hash,
                Err(refusal) => return Ok(Err(refusal)),
            },
        };
        let id = if let VatCode::Partition(id) = code {
            id
        } else {
            VatId::new(shared.shard, role, shared.vat_counter.allocate_index(&mut shared.overlay))
        };
        shared.create_record(id, account, code_hash, is_upgradable && role == Role::Contract, context)?;
        // Ids are predictable, so a lookup or a call may have created an entry without a record.
        if let Some(vat) = self.table.get_mut(&id) {
            shared.replace_missing_record(vat, context)?;
        }

        let target = ObjectReference::new(id, ROOT_OBJECT);
        let kind = MessageKind::Call {
            target,
            method: Default::default(),
            reply,
            is_pre_admitted: false,
            is_urgent: false,
            growth_bytes: 0,
        };
        let sender = VatId::new(shared.shard, Role::Kernel, 0);
        self.deliver(&mut Message { sender, account, kind, references, payload: payload.into() }, context)?;
        Ok(Ok(id))
    }

    /// Returns an id that no ledger has had.
    pub fn allocate_ledger_id(&mut self) -> VatId {
        let Shared { shard, vat_counter, overlay, .. } = &mut self.shared;
        VatId::new(*shard, Role::Ledger, vat_counter.allocate_index(overlay))
    }

    /// Lists a native ledger, or one of its partitions, among the vats of `account`. It has no code, and gets no message.
    pub fn insert_ledger_record(
        &mut self,
        id: VatId,
        account: AccountId,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        let shared = &mut self.shared;
        let record = VatRecord { state: VatState::Started, account, ..VatRecord::default() };
        shared.overlay.put_record(get_vat_key(tables::VAT_RECORDS, id), &record);
        shared.accounts.load_account(account, context.state)?;
        shared.update_vat_count(account, 1);
        self.table.get_mut(&id).map_or(Ok(()), |vat| shared.replace_missing_record(vat, context))
    }

    /// Makes `heir` the account of the existing ledger or partition `id`.
    pub fn reassign_ledger_record(
        &mut self,
        id: VatId,
        heir: AccountId,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        let account = self.shared.read_record(id, context)?.account;
        self.shared.accounts.load_account(account, context.state)?;
        self.shared.update_vat_count(account, -1);
        self.insert_ledger_record(id, heir, context)
    }

    /// Stops or resumes the `Start` turns of all vats. Each leader must set it.
    pub fn set_starts_held(&mut self, is_held: bool) {
        if is_held {
            self.shared.held_starts.get_or_insert_default();
            return;
        }
        for id in self.shared.held_starts.take().unwrap_or_default() {
            if let Some(vat) = self.table.get_mut(&id) {
                self.shared.schedule_vat(vat);
            }
        }
    }

    fn check_spawn_queue(
        &mut self,
        account: AccountId,
        role: Role,
        context: &mut VatContext,
    ) -> Result<Result<(), Refusal>, StateError> {
        let flow = Flow { target: VatId::new(self.shared.shard, role, 0), account };
        let is_exceeded = self.is_queue_quota_exceeded(flow, context.state)?;
        Ok(if is_exceeded { Err(create_overload_refusal(OverloadCause::QueueFull)) } else { Ok(()) })
    }

    /// Refuses a partitioned ledger of `account` if an ordinary one could not start on this shard, once the
    /// `starting_partition_count` partitions that were admitted earlier are charged.
    pub fn check_ledger_quotas(
        &mut self,
        account: AccountId,
        starting_partition_count: u64,
        context: &mut VatContext,
    ) -> Result<Result<(), Refusal>, StateError> {
        self.shared.accounts.load_account(account, context.state)?;
        let (shard, unused_bytes) = (self.shared.shard, self.shared.accounts.get_unused_ledger_bytes(account));
        if unused_bytes == 0 {
            return Ok(Err(create_ledger_quota_refusal(account, shard)));
        }
        if unused_bytes <= starting_partition_count * STARTING_PARTITION_BYTES {
            let reason = format!(
                "{starting_partition_count} partitions of account {account} are starting, and reserve the rest of \
                 max_shard_ledger_bytes on shard {shard}; retry once their ledgers exist"
            );
            return Ok(Err(Refusal::new(Status::QuotaExceeded, reason)));
        }
        self.check_spawn_queue(account, Role::Ledger, context)
    }

    /// Returns `None` unless `id` is an existing vat of this shard.
    pub fn describe(&mut self, id: VatId, context: &mut VatContext) -> Result<Option<VatDescription>, StateError> {
        let Ok((vat, _)) = self.find_vat(id, context)? else { return Ok(None) };
        Ok(Some(VatDescription::from_vat(vat)))
    }

    /// Describes up to `limit` vats in the order of their indexes, from `start`, and loads no instance.
    pub fn list_vats(
        &mut self,
        start: VatId,
        limit: usize,
        context: &mut VatContext,
    ) -> Result<Vec<(VatId, VatDescription)>, StateError> {
        let range =
            get_vat_key(tables::VAT_RECORDS, start)..=*StateKey::get_prefix_range(tables::VAT_RECORDS, &[]).end();
        let records = self.shared.overlay.scan_records::<VatRecord>(context.state, range, limit)?;
        // This deletes the vats that have lost their start message.
        for (key, _) in records.iter().filter(|(_, record)| record.state == VatState::Starting) {
            _ = self.find_vat(decode_vat(self.shared.shard, key.parts[0]), context)?;
        }
        Ok(Vec::from_iter(records.into_iter().map(|(key, record)| {
            let stored_vat = Vat { id: decode_vat(self.shared.shard, key.parts[0]), record, ..Vat::default() };
            (stored_vat.id, VatDescription::from_vat(self.table.get(&stored_vat.id).map_or(&stored_vat, |vat| vat)))
        })))
    }

    /// Stops or resumes a contract. While it is suspended, calls that expect a reply fail with
    /// [`Status::VatSuspended`], and its other messages and its timers wait.
    pub fn set_suspended(
        &mut self,
        id: VatId,
        is_suspended: bool,
        context: &mut VatContext,
    ) -> Result<Result<(), Refusal>, StateError> {
        Ok(self.find_vat(id, context)?.and_then(|(vat, shared)| {
            check_is_contract(id)?;
            check_is_started(vat)?;
            vat.record.is_suspended = is_suspended;
            if !is_suspended {
                shared.end_crash_suspension(id, context.clock);
                context.runtime.options.crash_suspects.remove_vat(id, &vat.record);
            }
            shared.save_record(vat);
            Ok(())
        }))
    }

    /// Deletes a contract. Later slices answer its queued and unanswered calls with [`Status::VatDeleted`] and
    /// remove its state.
    pub fn delete(&mut self, id: VatId, context: &mut VatContext) -> Result<Result<(), Refusal>, StateError> {
        match check_is_contract(id).and(self.find_vat(id, context)?) {
            Ok((vat, shared)) => shared.delete_vat(vat, context).map(Ok),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    /// Returns the entry of an existing vat, for an id that may come from an operator. The vat is scheduled, so that
    /// it acts on a change and its entry is removed again.
    pub(crate) fn find_vat(
        &mut self,
        id: VatId,
        context: &mut VatContext,
    ) -> Result<Result<(&mut Vat, &mut Shared), Refusal>, StateError> {
        if self.shared.is_local_vat(id) {
            let (vat, shared) = self.load_vat(id, context)?;
            shared.schedule_vat(vat);
            if vat.record.state != VatState::Deleted {
                return Ok(Ok((vat, shared)));
            }
        }
        Ok(Err(create_deleted_refusal(id)))
    }
}

fn check_is_contract(vat: VatId) -> Result<(), Refusal> {
    if is_system_contract(vat) {
        let reason = format!("vat {vat} is a system contract, which cannot be suspended or deleted");
        return Err(Refusal::new(Status::Forbidden, reason));
    }
    Ok(())
}

/// The operator's calls of a ledger also come from a kernel vat, but each names a method.
fn is_start_message(message: &Message) -> bool {
    message.sender == VatId::new(message.receiver().shard(), Role::Kernel, 0)
        && matches!(&message.kind, MessageKind::Call { method, .. } if method.is_empty())
}

pub fn check_is_started(vat: &Vat) -> Result<(), Refusal> {
    if vat.record.state == VatState::Starting {
        return Err(create_overload_refusal(OverloadCause::VatBusy));
    }
    Ok(())
}

impl Shared {
    /// Stores the record of a new vat, for which the caller has retained module `code_hash`.
    fn create_record(
        &mut self,
        id: VatId,
        account: AccountId,
        code_hash: CodeHash,
        is_upgradable: bool,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        let record = VatRecord {
            state: VatState::Starting,
            is_upgradable,
            account,
            code_hash,
            heap_section: SECTION_FIRST_HEAP,
            last_heap_section: SECTION_FIRST_HEAP,
            ..VatRecord::default()
        };
        self.overlay.put_record(get_vat_key(tables::VAT_RECORDS, id), &record);
        self.accounts.load_account(account, context.state)?;
        self.update_vat_count(account, 1);
        Ok(())
    }

    /// Gives the entry of a new vat its stored record, and moves its queued messages to the account that is now charged.
    fn replace_missing_record(&mut self, vat: &mut Vat, context: &mut VatContext) -> Result<(), StateError> {
        let previous_account = vat.get_charged_account();
        vat.record = self.read_record(vat.id, context)?;
        for (account, sign) in [(previous_account, -1), (vat.get_charged_account(), 1)] {
            if let Some(backlog) = &vat.inboxes[InboxKind::Backlog as usize] {
                self.accounts.update_queued_count(account, sign * backlog.counters().message_count as i64);
                self.accounts.update_queued_reply_bytes(account, sign * backlog.counters().get_reply_bytes());
            }
        }
        Ok(())
    }

    /// The escrow has no record. Its entry holds only its inbox.
    pub fn read_record(&mut self, id: VatId, context: &mut VatContext) -> Result<VatRecord, StateError> {
        Ok(self.overlay.read_record(context.state, get_vat_key(tables::VAT_RECORDS, id))?.unwrap_or_default())
    }

    pub fn save_record(&mut self, vat: &Vat) {
        self.overlay.put_record(get_vat_key(tables::VAT_RECORDS, vat.id), &vat.record);
    }

    /// Deletes the record of `vat` now, and its other state in later slices.
    pub fn delete_vat(&mut self, vat: &mut Vat, context: &mut VatContext) -> Result<(), StateError> {
        for table in [tables::VAT_DATA, tables::TIMERS]
            .into_iter()
            .chain(vat.record.is_upgradable.then_some(tables::AWAITED_CALLS))
        {
            self.reclamation.add_range(table, vat.id, ALL_SECTIONS, &self.batches, &mut self.overlay);
        }
        self.delete_record(vat, context)
    }

    fn delete_record(&mut self, vat: &mut Vat, context: &mut VatContext) -> Result<(), StateError> {
        self.replace_disk_charge(vat, DiskCharge::default());
        self.update_heap_size(vat, 0);
        self.save_pending_call_count(vat, 0);
        self.update_owed_reply_count(vat, 0);
        self.update_vat_count(vat.record.account, -1);
        self.delete_crash_records(vat.id, context.state)?;
        self.overlay.delete(get_vat_key(tables::VAT_RECORDS, vat.id));
        self.scheduling.wakeups.remove_vat(vat.id, &mut self.overlay);
        vat.record.state = VatState::Deleted;
        vat.record.is_suspended = false;
        vat.has_due_timers = false;
        self.open_batch.mark_dirty(vat);
        self.release_module(vat.record.code_hash, context)
    }

    fn update_vat_count(&mut self, account: AccountId, difference: i64) {
        let usage = self.accounts.modify_allocation(account);
        usage.vat_count = usage.vat_count.strict_add_signed(difference);
        self.vat_counter.update_count(difference, &mut self.overlay);
    }

    /// Sets the number of unanswered calls. A resident vat saves only a large change, which spares each swap four writes.
    #[inline]
    pub fn update_pending_call_count(&mut self, vat: &mut Vat, call_count: u64) {
        let difference = call_count as i64 - vat.record.pending_call_count as i64;
        if vat.instance.is_none() || difference >= MAX_UNSAVED_CALL_COUNT {
            return self.save_pending_call_count(vat, call_count);
        }
        if difference < 0 {
            self.save_pending_call_count(vat, call_count.saturating_sub(MAX_UNSAVED_CALL_COUNT as u64 / 2));
        }
        vat.unsaved_call_count = (call_count - vat.record.pending_call_count) as i16;
    }

    pub fn save_pending_call_count(&mut self, vat: &mut Vat, call_count: u64) {
        vat.unsaved_call_count = 0;
        if call_count == vat.record.pending_call_count {
            return;
        }
        let usage = self.accounts.modify_allocation(vat.record.account);
        usage.contract_call_count = usage.contract_call_count + call_count - vat.record.pending_call_count;
        vat.record.pending_call_count = call_count;
        self.save_record(vat);
    }

    /// Saves the record of `vat` with a new number of rights to reply.
    pub fn update_owed_reply_count(&mut self, vat: &mut Vat, reply_count: u64) {
        let usage = self.accounts.modify_allocation(vat.record.account);
        usage.owed_reply_count += reply_count;
        usage.owed_reply_count -= std::mem::replace(&mut vat.record.owed_reply_count, reply_count);
        self.save_record(vat);
    }

    /// Saves the record of `vat` with a new heap size. Added pages are granted. A smaller heap must be granted as a whole.
    pub fn update_heap_size(&mut self, vat: &mut Vat, heap_bytes: u64) {
        let usage = self.accounts.modify_allocation(vat.get_charged_account());
        usage.heap_bytes = usage.heap_bytes + heap_bytes - vat.record.heap_bytes;
        vat.record.heap_bytes = heap_bytes;
        self.save_record(vat);
    }
}

impl Dispatcher<'_, '_> {
    /// Runs the `Start` turn. Returns false if the vat must wait.
    pub fn start_vat(&mut self) -> Result<bool, StateError> {
        if let Some(held_starts) = &mut self.shared.held_starts {
            held_starts.insert(self.vat.id);
            return Ok(false);
        }
        if !self.ensure_resident()? {
            return Ok(false);
        }
        let Some((message, source)) = self.read_start_message()? else { return Ok(false) };
        if self.vat.record.is_upgradable
            && self.vat.get_instance().heap.module().get_section_length(NO_UPGRADE_SECTION).is_some()
        {
            let reason = "the vat cannot be upgradable, because its module does not export its state; \
                          implement `Upgrade`, and use `export_contract!(Type: Upgrade)`";
            return self
                .finish_start(message, source, Err(Refusal::new(Status::InvalidArgument, reason)))
                .map(|()| true);
        }
        self.run_turn(&Turn::new(Trigger::Start(message, source))).map(|()| true)
    }

    /// Returns the message that [`Vats::spawn`] queued and its inbox, if it is the next one. Any other has named the vat by a
    /// predicted id, and is refused. After `None`, the vat is scheduled when it can continue.
    fn read_start_message(&mut self) -> Result<Option<(Message, Option<InboxKind>)>, StateError> {
        match self.shared.find_next_message(self.vat, self.context.state)? {
            Some((message, source)) if is_start_message(&message) => return Ok(Some((message, source))),
            Some((message, source)) => {
                self.fuel_used += TURN_OVERHEAD_FUEL;
                self.shared.consume_message(self.vat, source, message.account);
                self.refuse_message(message, &create_deleted_refusal(self.vat.id));
            }
            // The start message can be read once it has committed.
            None if self.vat.get_message_count() > 0 => return Ok(None),
            // Version 0.2.0 could refuse the start message, which failed the spawn, and keep the record.
            None => self.shared.delete_record(self.vat, self.context)?,
        }
        self.shared.schedule_vat(self.vat);
        Ok(None)
    }

    /// Fails the spawn of a vat whose `Start` turn cannot run.
    pub fn refuse_start(&mut self, refusal: Refusal) -> Result<(), StateError> {
        self.read_start_message()?.map_or(Ok(()), |(message, source)| self.finish_start(message, source, Err(refusal)))
    }

    /// Answers the vat's creator, and deletes a vat that could not start.
    pub fn finish_start(
        &mut self,
        message: Message,
        source: Option<InboxKind>,
        result: Result<(), Refusal>,
    ) -> Result<(), StateError> {
        self.shared.consume_message(self.vat, source, message.account);
        if let Err(refusal) = result {
            self.refuse_message(message, &refusal);
            return self.shared.delete_record(self.vat, self.context);
        }
        self.vat.record.state = VatState::Started;
        self.shared.save_record(self.vat);
        if let Some(target) = Input::from_message(&message).reply {
            let payload = Bytes::from_static(CBOR_FIRST_REFERENCE);
            let mut reply = Message::new_reply(self.vat.id, message.account, target, Status::Ok, payload);
            reply.references.push(Reference::Object(ObjectReference::new(self.vat.id, ROOT_OBJECT)));
            self.sink.send(reply);
        }
        Ok(())
    }
}
