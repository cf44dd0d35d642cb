//! The kernel's side of the contract ABI. A syscall changes only the c-list, under an undo log, and [`TurnEffects`].

use std::collections::BTreeMap;

use bytes::Bytes;
use kenvat_protocol::abi::{
    Handle, InputKind, MAX_LOG_BYTES, MAX_MESSAGE_REFERENCES, MAX_METHOD_BYTES, MAX_PAYLOAD_BYTES,
    MAX_RESTRICTION_METHODS, Quota, SEND_ADMIT_NOW, SEND_PRE_ADMITTED, SYSTEM_LIMIT_FACTOR, Syscall,
};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, Status, VatId};
use kenvat_sandbox::{Guest, Host, TurnFailure};
use rand::RngCore;
use rand_chacha::ChaCha12Rng;
use smallvec::SmallVec;

use super::MessageSink;
use super::accounts::Accounts;
use super::clist::{BYTES_PER_WEIGHT, CList, UndoLog, get_weight};
use super::input::Input;
use super::logs::{LEVEL_DEBUG, LEVEL_ERROR};
use super::timers::{Timer, Timers};
use super::vat::is_system_contract;

// The fuel for host work includes what follows the turn: encoding, logging and replicating its effects.
const SYSCALL_FUEL: u64 = 200;
const MESSAGE_FUEL: u64 = 4000;
const REFERENCE_FUEL: u64 = 400;
const PAYLOAD_BYTE_FUEL: u64 = 2;
const TIMER_FUEL: u64 = 2000;
const LOG_FUEL: u64 = 10_000;
const ATTENUATE_FUEL: u64 = 10_000;
const RANDOM_BYTE_FUEL: u64 = 8;

/// The most message bytes that one turn can send, whatever its fuel.
const MAX_TURN_SENT_BYTES: u64 = 16 << 20;

/// What a turn has requested. It is applied only if the turn succeeds.
#[derive(Default)]
pub struct TurnEffects {
    pub messages: Vec<Message>,
    /// Whether each timer ends up set or cancelled.
    pub timers: BTreeMap<Timer, bool>,
    pub log_entries: Vec<(u8, String)>,
    /// The chunk of an `Export` turn, and whether it is the last.
    pub state_chunk: Option<(Vec<u8>, bool)>,
    pub undo_log: UndoLog,
    /// The input's right to reply, followed by its references.
    input_handles: Vec<Handle>,
}

impl TurnEffects {
    pub fn discard_requests(&mut self) {
        self.messages.clear();
        self.timers.clear();
        self.log_entries.clear();
        self.state_chunk = None;
    }
}

enum SyscallError {
    /// The syscall has no effect, and the turn continues.
    Refused(Status),
    Failed(TurnFailure),
}

impl From<Status> for SyscallError {
    fn from(status: Status) -> Self {
        Self::Refused(status)
    }
}

impl From<TurnFailure> for SyscallError {
    fn from(failure: TurnFailure) -> Self {
        Self::Failed(failure)
    }
}

type SyscallResult<T = u64> = Result<T, SyscallError>;

fn check_condition(condition: bool, status: Status) -> Result<(), Status> {
    if condition { Ok(()) } else { Err(status) }
}

/// The kernel during one turn.
pub struct TurnHost<'a> {
    pub vat: VatId,
    /// The account that is charged for the turn and its messages.
    pub account: AccountId,
    pub time_us: u64,
    pub input: &'a Input<'a>,
    pub clist: &'a mut CList,
    pub timers: Option<&'a Timers>,
    /// The number of timers if the turn ended now. System contracts have no quota and do not maintain it.
    pub timer_count: u64,
    pub sent_bytes: u64,
    pub effects: &'a mut TurnEffects,
    pub accounts: &'a mut Accounts,
    pub state: &'a mut dyn StateReader,
    /// Set if the turn was ended because the replica is unreadable.
    pub state_error: Option<StateError>,
    pub rng: &'a mut ChaCha12Rng,
    pub sink: &'a mut dyn MessageSink,
}

impl Host for TurnHost<'_> {
    fn handle_syscall(&mut self, operation: u32, arguments: u32, guest: &mut Guest<'_>) -> Result<i64, TurnFailure> {
        guest.charge_fuel(SYSCALL_FUEL)?;
        let undo_position = self.effects.undo_log.get_position();
        match self.run_syscall(operation, arguments.into(), guest) {
            Ok(result) => Ok(result as i64),
            Err(SyscallError::Refused(status)) => {
                self.clist.undo_changes(&mut self.effects.undo_log, undo_position);
                Ok(-(status as i64))
            }
            Err(SyscallError::Failed(failure)) => Err(failure),
        }
    }
}

impl TurnHost<'_> {
    /// Gives the vat the references of the input.
    pub fn import_references(&mut self) {
        self.effects.input_handles.clear();
        let reply = self.input.reply.map_or(Handle::NONE, |target| self.create_handle(&Reference::Reply(target)));
        self.effects.input_handles.push(reply);
        for reference in self.input.references {
            let handle = self.create_handle(reference);
            self.effects.input_handles.push(handle);
        }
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
            Reference::Reply(target) if is_system_contract(self.vat) => {
                Handle { kind: target.vat.0 | Handle::REPLY_FLAG, value: target.call_id }
            }
            _ => {
                let value = self.clist.insert_reference(reference.clone(), &mut self.effects.undo_log);
                Handle { kind: Handle::SLOT, value }
            }
        }
    }

    /// Translates a handle. This is the only way from a number that the guest chose to a reference.
    fn resolve_handle(&self, [kind, value]: [u64; 2]) -> Result<Reference, Status> {
        let vat = VatId(kind & !Handle::REPLY_FLAG);
        match kind {
            Handle::SLOT => self.clist.get_reference(value).ok_or(Status::InvalidReference),
            Handle::OWN => Ok(Reference::Object(ObjectReference::new(self.vat, value))),
            _ if !is_system_contract(self.vat) || vat.role().is_none() => Err(Status::InvalidReference),
            _ if kind == vat.0 => Ok(Reference::Object(ObjectReference::new(vat, value))),
            _ => Ok(Reference::Reply(ReplyTarget { vat, call_id: value })),
        }
    }

    fn resolve_object(&self, handle: [u64; 2]) -> Result<ObjectReference, Status> {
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
    fn export_handle(&mut self, handle: [u64; 2]) -> Result<Reference, Status> {
        let reference = self.resolve_handle(handle)?;
        if matches!(reference, Reference::Reply(_)) {
            self.free_slot(handle);
        }
        Ok(reference)
    }

    fn take_reply_target(&mut self, handle: [u64; 2]) -> Result<ReplyTarget, Status> {
        match self.export_handle(handle)? {
            Reference::Reply(target) => Ok(target),
            Reference::Object(_) => Err(Status::InvalidReference),
        }
    }

    fn run_syscall(&mut self, operation: u32, arguments: u64, guest: &mut Guest) -> SyscallResult {
        let is_upgrading = matches!(self.input.kind, InputKind::Export | InputKind::Import);
        match Syscall::from_code(operation).ok_or(Status::UnknownMethod)? {
            Syscall::Send | Syscall::Reply | Syscall::SetTimer | Syscall::Attenuate if is_upgrading => {
                Err(Status::Forbidden.into())
            }
            Syscall::ReadInput => self.read_input(guest.read_words(arguments)?, guest),
            Syscall::Send => self.send_call(guest.read_words(arguments)?, guest),
            Syscall::Reply => self.send_reply(guest.read_words(arguments)?, guest),
            Syscall::Drop => self.drop_handle(guest.read_words(arguments)?, guest),
            Syscall::SetTimer => self.update_timer(guest.read_words(arguments)?, true, guest),
            Syscall::CancelTimer => self.update_timer(guest.read_words(arguments)?, false, guest),
            Syscall::Log => self.append_log(guest.read_words(arguments)?, guest),
            Syscall::Abort => Err(TurnFailure::Aborted(read_text(guest.read_words(arguments)?, guest)?).into()),
            Syscall::GetVatId => self.get_vat_id(guest.read_words(arguments)?),
            Syscall::Attenuate => self.attenuate_reference(guest.read_words(arguments)?, guest),
            Syscall::ResolveOwn => self.resolve_own_object(guest.read_words(arguments)?, guest),
            Syscall::GetRandom => self.write_random_bytes(guest.read_words(arguments)?, guest),
            Syscall::WriteState => self.write_state(guest.read_words(arguments)?, guest),
            Syscall::GetQuota => self.get_quota(guest.read_words(arguments)?),
        }
    }

    fn read_input(&self, [pointer]: [u64; 1], guest: &mut Guest) -> SyscallResult {
        let output = guest.prepare_write(pointer, self.input.get_encoded_length() as u64)?;
        self.input.encode(self.vat, self.time_us, &self.effects.input_handles, output);
        Ok(0)
    }

    fn send_call(&mut self, words: [u64; 12], guest: &mut Guest) -> SyscallResult {
        let [kind, value, method_pointer, method_length, body @ .., call_id, reply_kind, reply_value, flags] = words;
        let is_pre_admitted = flags != 0;
        check_condition(flags & !(SEND_PRE_ADMITTED | SEND_ADMIT_NOW) == 0, Status::InvalidArgument)?;
        check_condition(!is_pre_admitted || is_system_contract(self.vat), Status::Forbidden)?;
        check_condition(method_length <= MAX_METHOD_BYTES as u64, Status::LimitExceeded)?;
        let target = self.resolve_object([kind, value])?;
        let reply = if reply_kind == Handle::NONE.kind {
            (call_id != 0).then_some(ReplyTarget { vat: self.vat, call_id })
        } else {
            check_condition(call_id == 0, Status::InvalidArgument)?;
            Some(self.take_reply_target([reply_kind, reply_value])?)
        };
        let method = guest.read(method_pointer, method_length)?;
        check_condition(str::from_utf8(method).is_ok(), Status::InvalidArgument)?;
        let kind = MessageKind::Call { target, method: Bytes::copy_from_slice(method), reply, is_pre_admitted };
        let message = self.read_message(kind, body, guest)?;
        if flags != SEND_PRE_ADMITTED {
            self.sink.admit(self.vat, self.account, message.receiver(), guest.read(method_pointer, method_length)?)?;
        }
        self.effects.messages.push(message);
        Ok(0)
    }

    fn send_reply(&mut self, [kind, value, status, body @ ..]: [u64; 7], guest: &mut Guest) -> SyscallResult {
        let status = u32::try_from(status).ok().and_then(Status::from_code).ok_or(Status::InvalidArgument)?;
        let target = self.take_reply_target([kind, value])?;
        let message = self.read_message(MessageKind::Reply { target, status }, body, guest)?;
        self.effects.messages.push(message);
        Ok(0)
    }

    fn read_message(&mut self, kind: MessageKind, body: [u64; 4], guest: &mut Guest) -> SyscallResult<Message> {
        let [payload_pointer, payload_length, handle_pointer, handle_count] = body;
        let limit_factor = if is_system_contract(self.vat) { SYSTEM_LIMIT_FACTOR } else { 1 };
        check_condition(payload_length <= (MAX_PAYLOAD_BYTES * limit_factor) as u64, Status::LimitExceeded)?;
        check_condition(handle_count <= (MAX_MESSAGE_REFERENCES * limit_factor) as u64, Status::LimitExceeded)?;
        guest.charge_fuel(MESSAGE_FUEL + payload_length * PAYLOAD_BYTE_FUEL)?;

        let mut references = SmallVec::new();
        let mut sent_bytes = self.sent_bytes + payload_length;
        let target = if let MessageKind::Call { target, .. } = &kind { Some(target) } else { None };
        sent_bytes += charge_reference(target, guest)?;
        for index in 0..handle_count {
            let address = handle_pointer.saturating_add(index * size_of::<Handle>() as u64);
            let reference = self.export_handle(guest.read_words(address)?)?;
            sent_bytes +=
                charge_reference(if let Reference::Object(object) = &reference { Some(object) } else { None }, guest)?;
            references.push(reference);
        }
        check_condition(sent_bytes <= MAX_TURN_SENT_BYTES || self.input.is_guaranteed, Status::LimitExceeded)?;
        let payload = Bytes::copy_from_slice(guest.read(payload_pointer, payload_length)?);
        self.sent_bytes = sent_bytes;
        Ok(Message { sender: self.vat, account: self.account, kind, references, payload })
    }

    fn drop_handle(&mut self, handle: [u64; 2], guest: &mut Guest) -> SyscallResult {
        if let Reference::Reply(target) = self.resolve_handle(handle)? {
            guest.charge_fuel(MESSAGE_FUEL)?;
            let text = Bytes::from_static(b"the right to reply was dropped without a reply");
            self.effects.messages.push(Message::new_reply(self.vat, self.account, target, Status::Abandoned, text));
        }
        self.free_slot(handle);
        Ok(0)
    }

    fn update_timer(&mut self, [id, deadline_us]: [u64; 2], is_set: bool, guest: &mut Guest) -> SyscallResult {
        guest.charge_fuel(TIMER_FUEL)?;
        let timer = Timer { deadline_us, id };
        if !is_system_contract(self.vat) {
            let is_loaded = || self.timers.is_some_and(|timers| timers.is_loaded(timer));
            let was_set = self.effects.timers.get(&timer).copied().unwrap_or_else(is_loaded);
            let has_quota = self.timer_count < self.accounts.get_quotas(self.account).max_timers;
            check_condition(has_quota || was_set || !is_set, Status::QuotaExceeded)?;
            self.timer_count = self.timer_count + u64::from(is_set) - u64::from(was_set);
        }
        self.effects.timers.insert(timer, is_set);
        Ok(0)
    }

    fn append_log(&mut self, [level, text @ ..]: [u64; 3], guest: &mut Guest) -> SyscallResult {
        check_condition((LEVEL_ERROR.into()..=LEVEL_DEBUG.into()).contains(&level), Status::InvalidArgument)?;
        guest.charge_fuel(LOG_FUEL)?;
        self.effects.log_entries.push((level as u8, read_text(text, guest)?));
        Ok(0)
    }

    fn get_vat_id(&self, handle: [u64; 2]) -> SyscallResult {
        // A right to reply would identify the caller, which only system contracts may learn.
        let is_system = is_system_contract(self.vat);
        Ok(if is_system { self.resolve_handle(handle)?.vat().0 } else { self.resolve_object(handle)?.vat.0 })
    }

    fn attenuate_reference(&mut self, words: [u64; 5], guest: &mut Guest) -> SyscallResult {
        let [kind, value, list_pointer, list_length, expiry_us] = words;
        let object = self.resolve_object([kind, value])?;
        let max_list_length = MAX_RESTRICTION_METHODS * (MAX_METHOD_BYTES + 1);
        check_condition(list_length <= max_list_length as u64, Status::LimitExceeded)?;
        guest.charge_fuel(ATTENUATE_FUEL)?;
        let list = str::from_utf8(guest.read(list_pointer, list_length)?).map_err(|_| Status::InvalidArgument)?;
        let names = list.split(',').take(MAX_RESTRICTION_METHODS + 1);
        let methods = (!list.is_empty()).then(|| names.map(str::to_owned).collect());
        let narrowed = object.attenuate(methods, (expiry_us != 0).then_some(expiry_us))?;
        Ok(self.clist.insert_reference(Reference::Object(narrowed), &mut self.effects.undo_log))
    }

    fn resolve_own_object(&self, words: [u64; 5], guest: &mut Guest) -> SyscallResult {
        let [kind, value, method_pointer, method_length, result_pointer] = words;
        let object = self.resolve_object([kind, value])?;
        check_condition(object.vat == self.vat, Status::InvalidReference)?;
        check_condition(object.permits(guest.read(method_pointer, method_length)?, self.time_us), Status::Forbidden)?;
        guest.write(result_pointer, &object.object_id.to_le_bytes())?;
        Ok(0)
    }

    fn write_random_bytes(&mut self, [pointer, length]: [u64; 2], guest: &mut Guest) -> SyscallResult {
        guest.charge_fuel(length.saturating_mul(RANDOM_BYTE_FUEL))?;
        self.rng.fill_bytes(guest.prepare_write(pointer, length)?);
        Ok(0)
    }

    fn write_state(&mut self, [pointer, length, is_last]: [u64; 3], guest: &mut Guest) -> SyscallResult {
        check_condition(self.input.kind == InputKind::Export && self.effects.state_chunk.is_none(), Status::Forbidden)?;
        check_condition(length <= MAX_PAYLOAD_BYTES as u64, Status::LimitExceeded)?;
        guest.charge_fuel(length)?;
        self.effects.state_chunk = Some((guest.read(pointer, length)?.to_vec(), is_last != 0));
        Ok(0)
    }

    fn get_quota(&mut self, [account, quota]: [u64; 2]) -> SyscallResult {
        check_condition(is_system_contract(self.vat), Status::Forbidden)?;
        let quota = u32::try_from(quota).ok().and_then(Quota::from_code).ok_or(Status::InvalidArgument)?;
        if let Err(error) = self.accounts.load_account(AccountId(account), self.state) {
            return Err(TurnFailure::Internal(self.state_error.insert(error).to_string()).into());
        }
        let quotas = self.accounts.get_quotas(AccountId(account));
        let limit = match quota {
            Quota::Purses => quotas.max_purses,
            Quota::OpenOffers => quotas.max_open_offers,
        };
        Ok(limit.min(i64::MAX as u64))
    }
}

/// Charges for sending `object`, or a right to reply if that is `None`. Returns an upper bound of its encoded size.
fn charge_reference(object: Option<&ObjectReference>, guest: &mut Guest) -> Result<u64, TurnFailure> {
    let weight = get_weight(object.and_then(|object| object.restriction.as_deref()));
    guest.charge_fuel(weight * REFERENCE_FUEL)?;
    Ok(weight * BYTES_PER_WEIGHT)
}

fn read_text([pointer, length]: [u64; 2], guest: &Guest) -> Result<String, TurnFailure> {
    Ok(String::from_utf8_lossy(guest.read(pointer, length.min(MAX_LOG_BYTES as u64))?).into_owned())
}
