//! Translates between a guest's handles and references, and implements the syscalls on one handle.

use bytes::Bytes;
use kenvat_protocol::abi::{Handle, InputKind, MAX_METHOD_BYTES, MAX_RESTRICTION_METHODS};
use kenvat_protocol::message::{Message, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, Role, Status, VatId};
use kenvat_sandbox::Guest;
use kenvat_shard_state::batch_limits::MESSAGE_OVERHEAD_BYTES;
use kenvat_shard_state::{SYSTEM_ACCOUNT, create_report_target, is_system_contract};

use super::{
    ENTRY_BYTES, MESSAGE_FUEL, REFERENCE_FUEL, SyscallResult, TurnHost, charge_reference, check_condition,
    get_restriction_bytes,
};

/// In a right to reply that system contracts hold or pass between them, stands for the account that caused the operation.
/// They answer as that account.
pub(super) const IMPLIED_ACCOUNT: AccountId = SYSTEM_ACCOUNT;

pub fn create_abandoned_reply(vat: VatId, account: AccountId, target: ReplyTarget) -> Message {
    let text = Bytes::from_static(b"the right to reply was dropped without a reply");
    Message::new_reply(vat, account, target, Status::Abandoned, text)
}

impl TurnHost<'_> {
    /// Gives the vat the references of the input.
    pub fn import_references(&mut self) {
        let reply = self.input.reply.or_else(|| self.get_report_target());
        let reply = reply.map_or(Handle::NONE, |target| self.create_handle(&Reference::Reply(target)));
        self.effects.input_handles.push(reply);
        for reference in self.input.references {
            let handle = self.create_handle(reference);
            self.effects.input_handles.push(handle);
        }
    }

    /// A ledger can fail a call in a later turn or in another partition. For a contract's one-way call it therefore gets
    /// a right to reply, whose error becomes an entry in that contract's log.
    #[inline]
    pub(super) fn get_report_target(&self) -> Option<ReplyTarget> {
        let is_reported = self.input.is_one_way_call()
            && self.vat.role() == Some(Role::Ledger)
            && self.input.sender.role() == Some(Role::Contract);
        is_reported.then(|| create_report_target(self.input.sender, self.input.account))
    }

    fn create_handle(&mut self, reference: &Reference) -> Handle {
        match reference {
            Reference::Object(ObjectReference { vat, object_id, restriction: None }) if *vat == self.vat => {
                Handle { kind: Handle::OWN, value: *object_id }
            }
            Reference::Object(ObjectReference { vat, object_id, restriction: None })
                if is_system_contract(self.vat) =>
            {
                Handle { kind: vat.0, value: *object_id }
            }
            Reference::Reply(target) if is_system_contract(self.vat) && self.is_account_implied(target) => {
                Handle { kind: target.vat.0 | Handle::REPLY_FLAG, value: target.call_id }
            }
            _ => {
                let value = self.clist.insert_reference(reference.clone(), &mut self.effects.undo_log);
                Handle { kind: Handle::SLOT, value }
            }
        }
    }

    /// A direct handle has no room for an account, so a right that another account's contract has forwarded needs a slot.
    fn is_account_implied(&self, target: &ReplyTarget) -> bool {
        target.account == IMPLIED_ACCOUNT
            || (target.account == self.input.account && !is_system_contract(self.input.sender))
    }

    /// Translates a handle. This is the only way from a number that the guest chose to a reference.
    fn resolve_handle(&self, [kind, value]: [u64; 2]) -> Result<Reference, Status> {
        let vat = VatId(kind & !Handle::REPLY_FLAG);
        match kind {
            Handle::SLOT => self.clist.get_reference(value).ok_or(Status::InvalidReference),
            Handle::OWN => Ok(Reference::Object(ObjectReference::new(self.vat, value))),
            _ if !is_system_contract(self.vat) || vat.role().is_none() => Err(Status::InvalidReference),
            _ if kind == vat.0 => Ok(Reference::Object(ObjectReference::new(vat, value))),
            _ => Ok(Reference::Reply(ReplyTarget { vat, call_id: value, account: IMPLIED_ACCOUNT })),
        }
    }

    pub(super) fn resolve_object(&self, handle: [u64; 2]) -> Result<ObjectReference, Status> {
        match self.resolve_handle(handle)? {
            Reference::Object(object) => Ok(object),
            Reference::Reply(_) => Err(Status::InvalidReference),
        }
    }

    fn free_slot(&mut self, [kind, value]: [u64; 2]) {
        if kind == Handle::SLOT {
            self.clist.remove_reference(value, &mut self.effects.undo_log);
        }
    }

    /// Translates a handle that leaves the vat. A right to reply is moved, and an object reference is copied.
    pub(super) fn export_handle(&mut self, handle: [u64; 2]) -> Result<Reference, Status> {
        let reference = self.resolve_handle(handle)?;
        if matches!(reference, Reference::Reply(_)) {
            self.free_slot(handle);
        }
        Ok(reference)
    }

    pub(super) fn take_reply_target(&mut self, handle: [u64; 2]) -> Result<ReplyTarget, Status> {
        match self.export_handle(handle)? {
            Reference::Reply(target) => Ok(target),
            Reference::Object(_) => Err(Status::InvalidReference),
        }
    }

    pub(super) fn drop_handle(&mut self, handle: [u64; 2], guest: &mut Guest) -> SyscallResult {
        let ([kind, name], reference) = (handle, self.resolve_handle(handle)?);
        if matches!(reference, Reference::Reply(_)) {
            guest.charge_fuel(MESSAGE_FUEL)?;
        }
        // The kernel itself imports the state of an escrow.
        let has_import =
            self.input.kind == InputKind::Export && !self.input.is_trial() && self.vat.role() != Some(Role::Escrow);
        if has_import && kind == Handle::SLOT {
            let dropped_slots = &mut self.effects.dropped_slots;
            check_condition(!dropped_slots.contains_key(&name), Status::InvalidReference)?;
            dropped_slots.insert(name, (dropped_slots.len(), self.account));
            let reply_bytes = if matches!(reference, Reference::Reply(_)) { MESSAGE_OVERHEAD_BYTES } else { 0 };
            self.effects.dropped_slot_bytes += ENTRY_BYTES + reply_bytes;
            return Ok(0);
        }
        if let Reference::Reply(target) = reference {
            self.effects.abandoned_reply_indexes.push(self.effects.messages.len());
            self.effects.messages.push(create_abandoned_reply(self.vat, self.account, target));
        }
        self.free_slot(handle);
        Ok(0)
    }

    pub(super) fn get_vat_id(&self, handle: [u64; 2]) -> SyscallResult {
        // A right to reply would identify the caller, which only system contracts may learn.
        let is_system = is_system_contract(self.vat);
        Ok(if is_system {
            self.resolve_handle(handle)?.vat().0
        } else {
            self.resolve_object(handle)?.vat.get_ledger_vat().0
        })
    }

    pub(super) fn write_object_id(&self, [kind, value, result_pointer]: [u64; 3], guest: &mut Guest) -> SyscallResult {
        check_condition(is_system_contract(self.vat), Status::Forbidden)?;
        guest.write(result_pointer, &self.resolve_object([kind, value])?.object_id.to_le_bytes())?;
        Ok(0)
    }

    pub(super) fn attenuate_reference(&mut self, words: [u64; 5], guest: &mut Guest) -> SyscallResult {
        let [kind, value, list_pointer, list_length, expiry_us] = words;
        let object = self.resolve_object([kind, value])?;
        let max_list_length = MAX_RESTRICTION_METHODS * (MAX_METHOD_BYTES + 1);
        check_condition(list_length <= max_list_length as u64, Status::LimitExceeded)?;
        charge_reference(Some(&object), guest)?;
        let list = str::from_utf8(guest.read(list_pointer, list_length)?).map_err(|_| Status::InvalidArgument)?;
        let names = list.split(',').take(MAX_RESTRICTION_METHODS + 1);
        let methods = (!list.is_empty()).then(|| names.map(str::to_owned).collect());
        guest.charge_fuel(methods.as_ref().map_or(0, Vec::len) as u64 * REFERENCE_FUEL)?;
        let narrowed = object.attenuate(methods, (expiry_us != 0).then(|| self.time.create_limit(expiry_us)))?;
        self.effects.restriction_bytes += get_restriction_bytes(&narrowed);
        Ok(self.clist.insert_reference(Reference::Object(narrowed), &mut self.effects.undo_log))
    }

    pub(super) fn resolve_own_object(&self, words: [u64; 5], guest: &mut Guest) -> SyscallResult {
        let [kind, value, method_pointer, method_length, result_pointer] = words;
        let object = self.resolve_object([kind, value])?;
        check_condition(object.vat.get_ledger_vat() == self.vat.get_ledger_vat(), Status::InvalidReference)?;
        check_condition(object.permits(guest.read(method_pointer, method_length)?, self.time), Status::Forbidden)?;
        guest.write(result_pointer, &object.object_id.to_le_bytes())?;
        Ok(0)
    }
}
