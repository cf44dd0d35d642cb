//! The kernel's side of the contract ABI. A syscall changes only the c-list, under an undo log, and [`TurnEffects`].

mod handles;
pub mod messages;
mod records;

use std::collections::BTreeMap;

use bytes::Bytes;
use kenvat_protocol::abi::{Handle, InputKind, MAX_LOG_BYTES, MAX_PAYLOAD_BYTES, Quota, Syscall};
use kenvat_protocol::message::{Message, ObjectReference, Reference, ShardTime};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{AccountId, OverloadCause, Status, VatId};
use kenvat_sandbox::limits::MAX_SCRIPT_SECTION_NAME_BYTES;
use kenvat_sandbox::{Guest, Host, TurnFailure};
use kenvat_shard_state::batch_limits::{MAX_TURN_EFFECT_BYTES, MESSAGE_OVERHEAD_BYTES};
use kenvat_shard_state::{
    Accounts, BYTES_PER_WEIGHT, MessageSink, Refusal, StateOverlay, get_weight, is_system_contract,
};
use rand_chacha::ChaCha12Rng;

pub use self::handles::create_abandoned_reply;
use super::input::Input;
use super::random_draws::Draw;
use crate::management::drain::TrialOutcome;
use crate::state::clist::{CList, UndoLog};
use crate::state::logs::{LEVEL_DEBUG, LEVEL_ERROR};
use crate::state::timers::{Timer, Timers};

// The fuel for host work includes what follows the turn: encoding, logging and replicating its effects.
const SYSCALL_FUEL: u64 = 200;
pub const MESSAGE_FUEL: u64 = 4000;
const REFERENCE_FUEL: u64 = 400;
const PAYLOAD_BYTE_FUEL: u64 = 2;
const TIMER_FUEL: u64 = 2000;
const LOG_FUEL: u64 = 10_000;
const RANDOM_BYTE_FUEL: u64 = 8;
const SECTION_SEARCH_FUEL: u64 = 2000;
/// Covers the decompression of a script's section.
const SECTION_BYTE_FUEL: u64 = 16;

/// The stored size of a timer or a c-list slot.
pub const ENTRY_BYTES: u64 = 48;

/// What a turn has requested. It is applied only if the turn succeeds.
#[derive(Default)]
pub struct TurnEffects {
    pub messages: Vec<Message>,
    /// The messages of a contract that request a `Reply` turn.
    pub call_count: u64,
    /// The least margin by which one of those calls has passed its limit, which depends on its flags.
    pub spare_call_count: Option<u64>,
    /// The size of the restrictions that the turn has created or sent.
    pub restriction_bytes: u64,
    /// The payloads and references of `messages`, the text of `log_entries`, and `records`.
    pub content_bytes: u64,
    /// Whether each timer ends up set or cancelled.
    pub timers: BTreeMap<Timer, bool>,
    pub log_entries: Vec<(u8, String)>,
    /// What a ledger has written outside its heap.
    pub records: Vec<(StateKey, Bytes)>,
    /// The account that is charged for a ledger's records, and their size.
    pub record_reservation: Option<(AccountId, u64)>,
    /// The chunk of an `Export` turn, and whether it is the last.
    pub state_chunk: Option<(Vec<u8>, bool)>,
    /// The slots that an `Export` turn has dropped, each with its sequence and its charged account. They are freed after the
    /// turn, unless the state names them.
    pub dropped_slots: BTreeMap<u64, (usize, AccountId)>,
    /// What freeing all of `dropped_slots` would add to a batch.
    dropped_slot_bytes: u64,
    /// The result of a trial `Export` turn, which outlasts the failure that ends that turn.
    pub trial_outcome: Option<TrialOutcome>,
    /// The status with which the contract has rejected its call. It outlasts the failure too.
    pub rejection_status: Option<Status>,
    /// Whether a `Cleanup` turn has asked to run again after a failure.
    pub is_repeat_requested: bool,
    /// `Some(is_new_chain)` if the turn has requested a `Continue` turn.
    pub continuation: Option<bool>,
    /// The error with which the turn's one-way call has ended.
    pub reported_error: Option<Refusal>,
    /// The element of `messages` that passes on the turn's one-way call.
    pub forwarded_call_index: Option<usize>,
    /// The account of the call that it passes on.
    pub forwarded_account: AccountId,
    /// The elements of `messages` that answer dropped rights to reply, in ascending order. They need no space.
    pub abandoned_reply_indexes: Vec<usize>,
    /// `Some` once the turn has drawn random bytes. It outlasts a failure.
    pub draw: Option<Box<Draw>>,
    pub undo_log: UndoLog,
    /// The input's right to reply, followed by its references.
    input_handles: Vec<Handle>,
}

impl TurnEffects {
    /// Returns whether the turn has failed on purpose, and not through a fault.
    pub fn is_undone_on_purpose(&self) -> bool {
        self.trial_outcome.is_some() || self.rejection_status.is_some()
    }

    /// Returns the number of messages, timers and slots that an export has dropped.
    pub fn get_count(&self) -> u64 {
        (self.messages.len() + self.timers.len() + self.dropped_slots.len()) as u64
    }

    /// Returns the size of the payloads, restrictions, log entries and records.
    pub fn get_output_bytes(&self) -> u64 {
        let payload_sizes = self.messages.iter().map(|message| message.payload.len());
        let text_sizes = self.log_entries.iter().map(|(_, text)| text.len());
        let record_sizes = self.records.iter().map(|(_, value)| value.len());
        payload_sizes.chain(text_sizes).chain(record_sizes).sum::<usize>() as u64 + self.restriction_bytes
    }

    /// Returns an upper bound of what the effects add to a batch.
    #[inline]
    pub fn estimate_batch_bytes(&self) -> u64 {
        let (message_count, entry_count) =
            (self.messages.len() + self.log_entries.len(), self.timers.len() + self.undo_log.get_position());
        self.content_bytes
            + self.restriction_bytes
            + message_count as u64 * MESSAGE_OVERHEAD_BYTES
            + entry_count as u64 * ENTRY_BYTES
    }

    /// Clears every field. The previous turn may have been another shard's, and a read error may have ended it at any point.
    #[inline]
    pub fn begin_turn(&mut self) {
        self.discard_requests();
        self.undo_log.clear();
        self.input_handles.clear();
        self.abandoned_reply_indexes.clear();
        self.draw = None;
        (self.forwarded_call_index, self.reported_error) = (None, None);
        (self.spare_call_count, self.is_repeat_requested) = (None, false);
        (self.trial_outcome, self.rejection_status) = (None, None);
    }

    pub fn discard_requests(&mut self) {
        self.content_bytes = 0;
        self.messages.clear();
        self.call_count = 0;
        self.restriction_bytes = 0;
        self.timers.clear();
        self.continuation = None;
        self.log_entries.clear();
        self.records.clear();
        self.record_reservation = None;
        self.state_chunk = None;
        self.dropped_slots.clear();
        self.dropped_slot_bytes = 0;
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
    /// The account that is charged for the turn's next message.
    pub account: AccountId,
    pub time: &'a ShardTime,
    /// What is added to the deadline of each timer.
    pub timer_offset_us: u64,
    pub steady_time_us: u64,
    pub id_epoch: u32,
    pub input: &'a Input<'a>,
    pub clist: &'a mut CList,
    pub initial_clist_weight: u64,
    pub timers: Option<&'a Timers>,
    /// The number of timers if the turn ended now. System contracts have no quota and do not maintain it.
    pub timer_count: u64,
    /// The vat's unanswered calls before the turn.
    pub pending_call_count: u64,

    /// The quota that has refused a syscall only because the storage allowance lowers it.
    pub lowered_quota: Option<&'static str>,
    /// Why the turn's last call was refused with [`Status::Overloaded`].
    pub overload_cause: Option<OverloadCause>,
    pub effects: &'a mut TurnEffects,
    pub accounts: &'a mut Accounts,
    pub state: &'a mut dyn StateReader,
    /// The uncommitted writes to `state`. A job has none.
    pub overlay: Option<&'a StateOverlay>,
    /// Set if the turn was ended because the replica is unreadable.
    pub state_error: Option<StateError>,
    pub random_source: RandomSource<'a>,
    pub sink: &'a mut dyn MessageSink,
}

/// Where a turn's first draw gets its stream.
pub enum RandomSource<'a> {
    /// The worker's generator of seeds, and the account for which the turn handles a reply.
    Worker(&'a mut ChaCha12Rng, Option<AccountId>),
    /// A job cannot read the state, so the worker has opened its stream.
    Job(&'a Draw),
}

impl Host for TurnHost<'_> {
    fn handle_syscall(&mut self, operation: u32, arguments: u32, guest: &mut Guest<'_>) -> Result<i64, TurnFailure> {
        guest.charge_fuel(SYSCALL_FUEL)?;
        let undo_position = self.effects.undo_log.get_position();
        match self.run_syscall(operation, arguments.into(), guest) {
            Ok(_) if self.effects.estimate_batch_bytes() + self.effects.dropped_slot_bytes > MAX_TURN_EFFECT_BYTES => {
                Err(TurnFailure::Aborted(format!(
                    "the turn's messages, timers, references and log entries exceed the limit of {MAX_TURN_EFFECT_BYTES} bytes"
                )))
            }
            Ok(result) => Ok(result as i64),
            Err(SyscallError::Refused(status)) => {
                self.clist.undo_changes(&mut self.effects.undo_log, undo_position);
                Ok(-(status as i64))
            }
            Err(SyscallError::Failed(failure)) => Err(failure),
        }
    }

    fn account(&self) -> AccountId {
        self.account
    }

    /// Checks the c-list only now, so that a vat at its quota can still run the turns that free slots.
    fn check_completion(&mut self) -> Result<(), TurnFailure> {
        if self.input.is_trial() {
            // The destructors of a dropped task free its references and cancel its timers.
            let has_freed = self.effects.undo_log.get_position() > 0 || !self.effects.timers.is_empty();
            return Err(self.end_trial(if has_freed { TrialOutcome::Busy } else { TrialOutcome::Unreported }));
        }
        let weight = self.clist.weight();
        if weight > self.initial_clist_weight && !is_system_contract(self.vat) {
            let limit = self.accounts.get_configured_quotas(self.account).max_references;
            if weight > limit {
                return Err(TurnFailure::Aborted(format!("c-list size {weight} exceeds max_references {limit}")));
            }
            if weight > self.accounts.select_quotas(self.account, |quotas| quotas.max_references) {
                return Err(create_disk_failure("max_references"));
            }
        }
        Ok(())
    }
}

impl TurnHost<'_> {
    fn run_syscall(&mut self, operation: u32, arguments: u64, guest: &mut Guest) -> SyscallResult {
        let is_upgrading = matches!(self.input.kind, InputKind::Export | InputKind::Import);
        match Syscall::from_code(operation).ok_or(Status::UnknownMethod)? {
            // The new code can then continue without waiting for a call.
            Syscall::SetTimer if self.input.kind == InputKind::Import => {
                self.update_timer(guest.read_words(arguments)?, true, guest)
            }
            Syscall::Send | Syscall::Reply | Syscall::SetTimer | Syscall::Continue if is_upgrading => {
                Err(Status::Forbidden.into())
            }
            Syscall::ReserveRecords | Syscall::WriteRecord if is_upgrading => Err(Status::Forbidden.into()),
            // If an export wrote a clone, no code would own the slot of the original.
            Syscall::Attenuate if self.may_write_state() => Err(Status::Forbidden.into()),
            Syscall::ReadInput => self.read_input(guest.read_words(arguments)?, guest),
            Syscall::Send => self.send_call(guest.read_words(arguments)?, guest),
            Syscall::Reply => self.send_reply(guest.read_words(arguments)?, guest),
            Syscall::Drop => self.drop_handle(guest.read_words(arguments)?, guest),
            Syscall::SetTimer => self.update_timer(guest.read_words(arguments)?, true, guest),
            Syscall::CancelTimer => self.update_timer(guest.read_words(arguments)?, false, guest),
            Syscall::Log => self.append_log(guest.read_words(arguments)?, guest),
            Syscall::Abort => Err(TurnFailure::Aborted(read_text(guest.read_words(arguments)?, guest)?).into()),
            Syscall::GetVatId => self.get_vat_id(guest.read_words(arguments)?),
            Syscall::GetObjectId => self.write_object_id(guest.read_words(arguments)?, guest),
            Syscall::Attenuate => self.attenuate_reference(guest.read_words(arguments)?, guest),
            Syscall::ResolveOwn => self.resolve_own_object(guest.read_words(arguments)?, guest),
            Syscall::GetRandom => self.write_random_bytes(guest.read_words(arguments)?, guest),
            Syscall::WriteState => self.write_state(guest.read_words(arguments)?, guest),
            Syscall::GetQuota => self.get_quota(guest.read_words(arguments)?),
            Syscall::GetOverloadCause => Ok(self.overload_cause.map_or(0, |cause| cause as u64)),
            Syscall::GetSteadyTime if is_system_contract(self.vat) => Ok(self.steady_time_us),
            Syscall::GetSteadyTime => Err(Status::Forbidden.into()),
            Syscall::SetAccount => self.set_account(guest.read_words(arguments)?),
            Syscall::ReportTasks => self.report_tasks(guest.read_words(arguments)?),
            Syscall::ReserveRecords => self.reserve_records(guest.read_words(arguments)?),
            Syscall::WriteRecord => self.write_record(guest.read_words(arguments)?, guest),
            Syscall::ReadRecords => self.read_records(guest.read_words(arguments)?, guest),
            Syscall::Reject => self.reject_call(guest.read_words(arguments)?, guest),
            Syscall::RepeatCleanup => self.request_repeat(),
            Syscall::Continue => self.request_continuation(guest.read_words(arguments)?, guest),
            Syscall::ReadSection => read_section(guest.read_words(arguments)?, guest),
            Syscall::ReportError => self.report_error(guest.read_words(arguments)?, guest),
        }
    }

    /// Returns whether this is an `Export` turn that has not already supplied an empty chunk before the last.
    fn may_write_state(&self) -> bool {
        self.input.kind == InputKind::Export
            && self.effects.state_chunk.as_ref().is_none_or(|(chunk, is_last)| !chunk.is_empty() || *is_last)
    }

    fn read_input(&self, [pointer]: [u64; 1], guest: &mut Guest) -> SyscallResult {
        let output = guest.prepare_write(pointer, self.input.get_encoded_length() as u64)?;
        self.input.encode(self.vat, self.time.time_us, self.id_epoch, &self.effects.input_handles, output);
        Ok(0)
    }

    fn update_timer(&mut self, [id, deadline_us]: [u64; 2], is_set: bool, guest: &mut Guest) -> SyscallResult {
        guest.charge_fuel(TIMER_FUEL)?;
        let mut timer = Timer::new(deadline_us.saturating_add(self.timer_offset_us), id);
        if !is_system_contract(self.vat) {
            if timer.get_identity() == Timer::CONTINUATION.get_identity() {
                // Its deadline never comes.
                return Ok(0);
            }
            let loaded_timer = self.timers.and_then(|timers| timers.find_loaded(timer));
            let due_us = match self.timers.filter(|_| self.input.kind == InputKind::Timer) {
                Some(timers) => timers.choose_due_us(timer.deadline_us, self.time.time_us),
                None => timer.deadline_us.max(self.time.time_us),
            };
            timer = loaded_timer.unwrap_or(Timer { due_us, ..timer });
            let was_set = self.effects.timers.get(&timer).copied().unwrap_or(loaded_timer.is_some());
            if is_set && !was_set && self.timer_count >= self.accounts.get_quotas(self.account).max_timers {
                let limit = self.accounts.get_configured_quotas(self.account).max_timers;
                check_condition(self.timer_count < limit, Status::QuotaExceeded)?;
                return Err(create_disk_failure("max_timers").into());
            }
            self.timer_count = self.timer_count + u64::from(is_set) - u64::from(was_set);
        }
        self.effects.timers.insert(timer, is_set);
        Ok(0)
    }

    fn request_continuation(&mut self, [is_new_chain]: [u64; 1], guest: &mut Guest) -> SyscallResult {
        check_condition(!is_system_contract(self.vat), Status::Forbidden)?;
        guest.charge_fuel(TIMER_FUEL)?;
        self.effects.timers.insert(Timer::CONTINUATION, true);
        self.effects.continuation = Some(is_new_chain != 0);
        Ok(0)
    }

    fn append_log(&mut self, [level, text @ ..]: [u64; 3], guest: &mut Guest) -> SyscallResult {
        check_condition((LEVEL_ERROR.into()..=LEVEL_DEBUG.into()).contains(&level), Status::InvalidArgument)?;
        guest.charge_fuel(LOG_FUEL)?;
        let text = read_text(text, guest)?;
        self.effects.content_bytes += text.len() as u64;
        self.effects.log_entries.push((level as u8, text));
        Ok(0)
    }

    fn write_random_bytes(&mut self, [pointer, length]: [u64; 2], guest: &mut Guest) -> SyscallResult {
        guest.charge_fuel(length.saturating_mul(RANDOM_BYTE_FUEL))?;
        let draw = match self.effects.draw.take() {
            Some(draw) => draw,
            None => self.open_draw().map_err(|error| self.save_state_error(error))?,
        };
        self.effects.draw.insert(draw).fill_bytes(guest.prepare_write(pointer, length)?);
        Ok(0)
    }

    fn open_draw(&mut self) -> Result<Box<Draw>, StateError> {
        match &mut self.random_source {
            RandomSource::Worker(seed_source, origin) => {
                let overlay = self.overlay.expect("the worker has an overlay");
                Draw::open(self.vat, self.input, *origin, overlay, self.state, seed_source)
            }
            RandomSource::Job(draw) => Ok(Box::new((*draw).clone())),
        }
    }

    fn write_state(&mut self, [pointer, length, is_last]: [u64; 3], guest: &mut Guest) -> SyscallResult {
        check_condition(self.input.kind == InputKind::Export && self.effects.state_chunk.is_none(), Status::Forbidden)?;
        check_condition(length <= MAX_PAYLOAD_BYTES as u64, Status::LimitExceeded)?;
        guest.charge_fuel(length)?;
        self.effects.state_chunk = Some((guest.read(pointer, length)?.to_vec(), is_last != 0));
        Ok(0)
    }

    fn reject_call(&mut self, words: [u64; 3], guest: &Guest) -> SyscallResult {
        check_condition(self.input.kind == InputKind::Call && !self.input.is_guaranteed, Status::Forbidden)?;
        let Refusal { status, reason } = read_error(words, guest)?;
        self.effects.rejection_status = Some(status);
        Err(TurnFailure::Aborted(reason).into())
    }

    fn report_error(&mut self, words: [u64; 3], guest: &mut Guest) -> SyscallResult {
        check_condition(self.input.is_one_way_call(), Status::Forbidden)?;
        guest.charge_fuel(LOG_FUEL)?;
        self.effects.reported_error = Some(read_error(words, guest)?);
        Ok(0)
    }

    fn request_repeat(&mut self) -> SyscallResult {
        check_condition(self.input.kind == InputKind::Cleanup && !is_system_contract(self.vat), Status::Forbidden)?;
        self.effects.is_repeat_requested = true;
        Ok(0)
    }

    fn report_tasks(&mut self, [has_tasks]: [u64; 1]) -> SyscallResult {
        check_condition(self.input.is_trial(), Status::Forbidden)?;
        Err(self.end_trial(if has_tasks == 0 { TrialOutcome::Idle } else { TrialOutcome::Busy }).into())
    }

    /// Returns the failure that makes the sandbox undo the turn.
    fn end_trial(&mut self, outcome: TrialOutcome) -> TurnFailure {
        self.effects.trial_outcome = Some(outcome);
        TurnFailure::Aborted(String::new())
    }

    fn set_account(&mut self, [account]: [u64; 1]) -> SyscallResult {
        check_condition(is_system_contract(self.vat), Status::Forbidden)?;
        self.account = AccountId(account);
        Ok(0)
    }

    fn get_quota(&mut self, [account, quota]: [u64; 2]) -> SyscallResult {
        check_condition(is_system_contract(self.vat), Status::Forbidden)?;
        let quota = u32::try_from(quota).ok().and_then(Quota::from_code).ok_or(Status::InvalidArgument)?;
        self.accounts.load_account(AccountId(account), self.state).map_err(|error| self.save_state_error(error))?;
        let quotas = self.accounts.get_quotas(AccountId(account));
        let limit = match quota {
            Quota::Purses => quotas.max_purses,
            Quota::OpenOffers => quotas.max_open_offers,
            Quota::UnusedLedgerBytes => self.accounts.get_unused_ledger_bytes(AccountId(account)),
            Quota::UnusedDelegatedLedgerBytes => self.accounts.get_unused_delegated_ledger_bytes(AccountId(account)),
        };
        // Payouts can grow a ledger whatever the quota, so an account that has used it up can cause no more of them.
        let is_exhausted = self.accounts.get_unused_ledger_bytes(AccountId(account)) == 0;
        Ok(if is_exhausted { 0 } else { limit.min(i64::MAX as u64) })
    }
}

/// Ends a turn that is within its account's `quota`, but not within the storage allowance. Its input is kept.
#[cold]
pub fn create_disk_failure(quota: &str) -> TurnFailure {
    TurnFailure::Postponed(format!("a disk is nearly full, which lowers the quota {quota}"))
}

pub fn get_restriction_bytes(object: &ObjectReference) -> u64 {
    let methods = object.restriction.iter().flat_map(|restriction| restriction.methods.iter().flatten());
    methods.map(|name| name.len() as u64).sum()
}

/// Returns what sending the references of `input` costs.
pub fn get_forwarding_fuel(input: &Input<'_>) -> u64 {
    let get_reference_weight = |reference: &Reference| match reference {
        Reference::Object(object) => get_weight(object.restriction.as_deref()),
        Reference::Reply(_) => get_weight(None),
    };
    input.references.iter().map(get_reference_weight).sum::<u64>() * REFERENCE_FUEL
}

/// Charges for sending `object`, or a right to reply if that is `None`. Returns an upper bound of its encoded size.
fn charge_reference(object: Option<&ObjectReference>, guest: &mut Guest) -> Result<u64, TurnFailure> {
    let weight = get_weight(object.and_then(|object| object.restriction.as_deref()));
    guest.charge_fuel(weight * REFERENCE_FUEL)?;
    Ok(weight * BYTES_PER_WEIGHT)
}

/// Only a script module has so few sections that the search has a fixed cost.
fn read_section([name_pointer, name_length, pointer, length]: [u64; 4], guest: &mut Guest) -> SyscallResult {
    let module = guest.module();
    check_condition(module.is_script(), Status::Forbidden)?;
    check_condition(name_length <= MAX_SCRIPT_SECTION_NAME_BYTES as u64, Status::LimitExceeded)?;
    guest.charge_fuel(SECTION_SEARCH_FUEL)?;
    let name = str::from_utf8(guest.read(name_pointer, name_length)?).map_err(|_| Status::InvalidArgument)?.to_owned();
    let section_length = module.get_section_length(&name).ok_or(Status::InvalidArgument)? as u64;
    if length > 0 {
        guest.charge_fuel(section_length * SECTION_BYTE_FUEL)?;
        let section = module.find_custom_section(&name).unwrap_or_default();
        guest.write(pointer, &section[..length.min(section_length) as usize])?;
    }
    Ok(section_length)
}

fn read_error([status, text @ ..]: [u64; 3], guest: &Guest) -> SyscallResult<Refusal> {
    let status = u32::try_from(status).ok().and_then(Status::from_code).filter(|&status| status != Status::Ok);
    Ok(Refusal::new(status.ok_or(Status::InvalidArgument)?, read_text(text, guest)?))
}

fn read_text([pointer, length]: [u64; 2], guest: &Guest) -> Result<String, TurnFailure> {
    Ok(String::from_utf8_lossy(guest.read(pointer, length.min(MAX_LOG_BYTES as u64))?).into_owned())
}
