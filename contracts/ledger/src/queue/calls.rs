//! Finds what a call of a partition concerns, and keeps the call if it must wait.

use kenvat::rights::{Amount, PurseId, PurseRef, Terms};
use kenvat::system::{Handle, StoredCall, estimate_deadline_us, get_steady_time_us};
use kenvat::{Call, Decode, Decoder, Encode, Result, ensure, get_sender_vat};

use super::{
    ALL_CALLS, ANY_SENDER, CallKind, Dependency, LEDGER_CHANGES, PendingOperation, PendingOperations, Scope, Stage,
    URGENT_CALLS,
};
use crate::budget::{Caller, Pool};
use crate::facets::{Access, Facet, find_argument_object, get_record_id, is_purse_object};
use crate::operations::Operation;
use crate::policy::set_required_timer;
use crate::{LedgerState, TREASURY};

/// A cancel, or a change of the whole ledger, must not depend on an unavailable partition. It keeps its order
/// with its sender's other calls until the oldest of those has waited for this long, which outlasts a failover.
pub const MAX_URGENT_DELAY_US: u64 = 3_000_000;
/// No method has larger valid arguments.
const MAX_PAYLOAD_BYTES: usize = 128 << 10;
const MAX_REFERENCE_COUNT: usize = 8;
/// Covers the largest restriction, which the kernel stores.
const SLOT_WEIGHT: usize = 64;
const JOURNAL_READ_WEIGHT: usize = 16;
/// The methods that take an idempotency key, and the index of that argument.
const KEY_ARGUMENTS: [(&str, usize); 6] =
    [("transfer", 3), ("withdraw", 2), ("submit_offer", 0), ("wait_for_receipt", 0), ("issue", 3), ("redeem", 2)];

/// What a call needs besides the end of the earlier calls in its lanes.
#[derive(Default, Encode, Decode)]
enum Requirement {
    #[default]
    None,
    Balance,
    Funds(Access, Amount),
}

#[derive(Encode, Decode)]
#[value(positional)]
pub struct DeferredCall {
    call: StoredCall,
    requirement: Requirement,
    /// The steady time [`MAX_URGENT_DELAY_US`] after it arrived, or became the oldest call of its sender.
    overdue_us: u64,
    /// Whether it makes an offer that has been cancelled. It then waits for nothing.
    pub is_cancelled: bool,
    /// The id of the newest cancel through the full purse that has reached it. Its end passes that on to the next duplicate.
    pub(super) purse_cancel_id: Option<u64>,
    /// The same for a cancel through its spending facet.
    pub(super) facet_cancel_id: Option<u64>,
}

impl Requirement {
    fn get_dependency(&self) -> Dependency<'_> {
        match self {
            Self::Balance => Dependency::Balance,
            Self::Funds(source, amount) => Dependency::Funds(*source, amount),
            Self::None => Dependency::None,
        }
    }
}

impl DeferredCall {
    pub fn get_dependency(&self) -> Dependency<'_> {
        self.requirement.get_dependency()
    }

    pub(super) fn get_object_id(&self) -> u64 {
        self.call.get_object_id()
    }

    pub fn reads_journal(&self) -> bool {
        ["get_statement", "find_outcome", "read_journal"].into_iter().any(|name| self.call.has_method(name))
    }

    pub fn get_weight(&self) -> u32 {
        let read_weight = if self.reads_journal() { JOURNAL_READ_WEIGHT } else { 0 };
        (self.call.get_payload().len() / 16 + self.call.count_slots() * SLOT_WEIGHT + read_weight) as u32
    }

    /// Returns the spending facet that was called, if it was one.
    pub fn get_spending_facet(&self) -> Option<PurseId> {
        let object_id = self.call.get_object_id();
        (Facet::from_object(object_id) == Facet::Spending).then(|| get_record_id(object_id))
    }

    pub(super) fn restart_delay(&mut self) {
        self.overdue_us = get_steady_time_us() + MAX_URGENT_DELAY_US;
    }

    pub fn into_call(self) -> StoredCall {
        self.call
    }
}

/// Reads the arguments of a call without taking them. An invalid one is left to the method.
struct ArgumentReader<'a, 'call>(&'a Call<'call>);

impl ArgumentReader<'_, '_> {
    fn read_argument<T: for<'a> Decode<'a>>(&self, index: usize) -> Option<T> {
        self.decode_argument(index, |decoder| decoder.read().ok())
    }

    fn decode_argument<T>(&self, index: usize, decode: impl FnOnce(&mut Decoder<'_>) -> Option<T>) -> Option<T> {
        let (mut table, handles) = ([Handle::NONE; MAX_REFERENCE_COUNT], self.0.arguments.handles());
        table.iter_mut().zip(handles).for_each(|(entry, handle)| *entry = *handle);
        let mut decoder = Decoder::new(self.0.arguments.remaining_bytes(), &mut table);
        decoder.begin_array().ok().filter(|&count| index < count)?;
        (0..index).try_for_each(|_| decoder.skip_value().map(drop)).ok()?;
        decode(&mut decoder)
    }

    /// Returns the object id of the first argument, if that is a purse of this ledger which permits `facet` and `method`.
    fn read_purse(&self, facet: Facet, method: &str) -> Option<u64> {
        // The call still owns the handle.
        let purse = core::mem::ManuallyDrop::new(self.read_argument::<PurseRef>(0)?);
        find_argument_object(&purse, facet, method)
    }

    fn read_amount(&self, index: usize) -> Amount {
        self.read_argument(index).unwrap_or(Amount::Units(0))
    }
}

/// Returns the scope of a call that names these purses.
fn create_scope(purse: PurseId, other_purse: Option<PurseId>) -> Scope {
    Scope { purses: (Some(purse), other_purse), ..Scope::default() }
}

impl LedgerState {
    /// Returns whether no call can have to wait for another partition.
    #[inline(always)]
    pub fn can_skip_queue(&self) -> bool {
        !self.partitions.is_partitioned()
            || self.partition.in_flight.is_empty()
                && self.pending.operations.is_empty()
                && self.pending.locks.is_empty()
    }

    /// Takes `call` and returns true if it must wait. After an error it has had no effect.
    #[inline(never)]
    pub fn defer_call(&mut self, object_id: u64, call: &mut Call<'_>) -> Result<bool> {
        let (reference_count, size_bytes) = (call.arguments.handles().len(), call.arguments.remaining_bytes().len());
        ensure!(
            reference_count <= MAX_REFERENCE_COUNT && size_bytes <= MAX_PAYLOAD_BYTES,
            InvalidArgument,
            "no method of a ledger takes {reference_count} references and {size_bytes} bytes"
        );
        let (scope, requirement) = match object_id {
            _ if is_purse_object(object_id) => self.classify_purse_call(object_id, call),
            _ if object_id == self.revocations.get_mint_object() => self.classify_mint_call(call),
            _ => None,
        }
        .unwrap_or_default();
        let key_id = scope.purses.0.and_then(|_| self.read_key_id(object_id, call));
        let (operation_id, scope) =
            (self.pending.last_id + 1, self.complete_scope(Scope { key_id, ..scope }, get_sender_vat()));
        if self.can_answer_repeat(operation_id, &scope, object_id)
            || !self.must_wait(operation_id, &scope, requirement.get_dependency())
        {
            return Ok(false);
        }
        let (caller, has_deadline) = (Caller::from_sender(), scope.kind.is_urgent());
        // An urgent call that finds no room runs at once, unless an earlier change of its sender would then undo it.
        let follows_change = scope.kind == CallKind::LedgerChange
            && self.pending.lanes.has_earlier_call((scope.stage, LEDGER_CHANGES, scope.sender), operation_id);
        if has_deadline && !follows_change && self.budget.check_usage(caller, Pool::DeferredCalls, 2).is_err() {
            return Ok(false);
        }
        let overdue_us = get_steady_time_us() + MAX_URGENT_DELAY_US;
        let call = StoredCall::take_from(call);
        let operation = Operation::Call(DeferredCall {
            call,
            requirement,
            overdue_us,
            is_cancelled: false,
            purse_cancel_id: None,
            facet_cancel_id: None,
        });
        let reservation = match follows_change {
            true => self.budget.reserve_ledger_change(caller, operation.get_weight(), self.pending.change_weight),
            false => self.budget.reserve_usage(caller, Pool::DeferredCalls, operation.get_weight()),
        };
        match reservation {
            Ok(()) if has_deadline => {
                set_required_timer(operation_id, estimate_deadline_us(overdue_us));
                self.push_pending(caller, operation, scope, None);
            }
            Ok(()) => self.push_pending(caller, operation, scope, None),
            Err(error) => operation.send_error(error),
        }
        Ok(true)
    }

    /// Returns whether `call` must run although earlier calls still wait. If it may have to later, this sets its timer again,
    /// or the end of the previous urgent call wakes it.
    pub(super) fn is_overdue(&self, operation_id: u64, scope: &Scope, call: &DeferredCall) -> bool {
        let PendingOperations { lanes, operations, .. } = &self.pending;
        if !scope.kind.is_urgent() || lanes.has_earlier_call((scope.stage, URGENT_CALLS, scope.sender), operation_id) {
            return false;
        }
        let overdue_us = match lanes
            .find_oldest((scope.stage, ALL_CALLS, scope.sender))
            .and_then(|id| operations.get(id))
        {
            Some(PendingOperation { operation: Operation::Call(oldest), .. }) => oldest.overdue_us.max(call.overdue_us),
            _ => call.overdue_us,
        };
        let is_overdue = overdue_us <= get_steady_time_us();
        if !is_overdue {
            set_required_timer(operation_id, estimate_deadline_us(overdue_us));
        }
        is_overdue
    }

    /// Returns [`Scope::key_id`].
    fn read_key_id(&mut self, object_id: u64, call: &Call<'_>) -> Option<u64> {
        let (_, index) = KEY_ARGUMENTS.into_iter().find(|(method, _)| call.has_method(method))?;
        ArgumentReader(call)
            .decode_argument(index, |decoder| self.locate_key(object_id, decoder.read::<Option<_>>().ok()??))
    }

    /// Returns whether a call of `object_id` has a used key, and so no effect. Only its sender's `close` of that spending facet,
    /// which is urgent, could change its answer.
    pub(super) fn can_answer_repeat(&self, operation_id: u64, scope: &Scope, object_id: u64) -> bool {
        let may_follow_close = || {
            is_purse_object(object_id)
                && Facet::from_object(object_id) == Facet::Spending
                && self.pending.lanes.has_earlier_call((scope.stage, URGENT_CALLS, scope.sender), operation_id)
        };
        scope.key_id.is_some_and(|record_id| self.keys.records.contains_key(record_id)) && !may_follow_close()
    }

    /// Returns `None` for a call that fails, or is repeated, whatever the waiting calls will do.
    fn classify_purse_call(&self, object_id: u64, call: &Call<'_>) -> Option<(Scope, Requirement)> {
        let (arguments, facet) = (ArgumentReader(call), Facet::from_object(object_id));
        let resolve_target = |facet| self.resolve_object(object_id, facet).ok();
        let has_method = |names: &[&str]| names.iter().any(|name| call.has_method(name));
        let read_offer_key = |method| call.has_method(method).then(|| arguments.read_argument(0)).flatten();
        let classify_read = |facet| {
            let purse = resolve_target(facet)?.purse;
            let is_queued_again = self.options.policy.is_some() && call.has_method("get_balance");
            let requirement = if is_queued_again { Requirement::None } else { Requirement::Balance };
            Some((Scope { balance: Some(purse), ..create_scope(purse, None) }, requirement))
        };
        let classify_debit =
            |destination, amount| Some(self.classify_debit(resolve_target(Facet::Spending)?, destination, amount));
        if call.has_method("transfer") {
            classify_debit(arguments.read_purse(Facet::Deposit, "deposit").map(get_record_id), arguments.read_amount(1))
        } else if call.has_method("withdraw") {
            classify_debit(None, arguments.read_amount(0))
        } else if has_method(&["make_offer", "submit_offer"]) {
            let amount = arguments.read_argument::<Terms>(3).map_or(Amount::Units(0), |terms| terms.give);
            let (scope, requirement) = classify_debit(None, amount)?;
            Some((Scope { offer_key: read_offer_key("make_offer"), ..scope }, requirement))
        } else if call.has_method("deposit") {
            Some(self.classify_deposit(resolve_target(Facet::Deposit)?.purse, &arguments))
        } else if has_method(&["get_balance", "get_statement"]) {
            classify_read(Facet::ReadOnly)
        } else if call.has_method("get_spending_limit") {
            classify_read(Facet::Spending)
        } else if call.has_method("close") && facet == Facet::Full {
            classify_read(Facet::Full)
        } else {
            let purse = resolve_target(facet)?.purse;
            let offer_key = read_offer_key("cancel_offer");
            let is_cancel = offer_key.is_some() || call.has_method("close") && facet == Facet::Spending;
            let kind = if is_cancel { CallKind::Cancel } else { CallKind::Ordinary };
            Some((Scope { kind, offer_key, ..create_scope(purse, None) }, Requirement::None))
        }
    }

    fn classify_mint_call(&self, call: &Call<'_>) -> Option<(Scope, Requirement)> {
        let arguments = ArgumentReader(call);
        if call.has_method("issue") {
            let source = Access { purse: TREASURY, spending_facet: None };
            let destination = arguments.read_purse(Facet::Deposit, "deposit").map(get_record_id);
            Some(self.classify_debit(source, destination, arguments.read_amount(1)))
        } else if call.has_method("redeem") {
            Some(self.classify_deposit(TREASURY, &arguments))
        } else if call.has_method("set_frozen") || call.has_method("enable_journal") {
            Some((Scope { kind: CallKind::LedgerChange, ..Scope::default() }, Requirement::None))
        } else {
            None
        }
    }

    /// A debit waits for its funds in the policy's stage, if there is one.
    fn classify_debit(&self, source: Access, destination: Option<PurseId>, amount: Amount) -> (Scope, Requirement) {
        let is_queued_again = self.options.policy.is_some();
        let requirement = if is_queued_again { Requirement::None } else { Requirement::Funds(source, amount) };
        (Scope { balance: Some(source.purse), ..create_scope(source.purse, destination) }, requirement)
    }

    fn classify_deposit(&self, destination: PurseId, arguments: &ArgumentReader<'_, '_>) -> (Scope, Requirement) {
        let source_object = arguments.read_purse(Facet::Spending, "transfer");
        if let Some(object_id) = source_object.filter(|&object_id| self.find_remote_source(object_id).is_some()) {
            let kind = CallKind::from_remote_source(object_id);
            let scope = Scope { kind, ..create_scope(destination, Some(get_record_id(object_id))) };
            // Its `end_deposit` would count for one of the deposits that the code of 0.2.0 has started. The calls which that
            // code has queued are only in the lane of their balance.
            if self.partition.in_flight.get(destination).is_some_and(|counts| counts.deposit_count > 0)
                || self.pending.imported_calls.find_oldest((Stage::Partitions, destination, ANY_SENDER)).is_some()
            {
                return (Scope { balance: Some(destination), ..scope }, Requirement::Balance);
            }
            return (scope, Requirement::None);
        }
        match source_object.and_then(|object_id| self.resolve_source(object_id).ok()) {
            Some(source) => self.classify_debit(source, Some(destination), arguments.read_amount(1)),
            None => (create_scope(destination, None), Requirement::None),
        }
    }
}
