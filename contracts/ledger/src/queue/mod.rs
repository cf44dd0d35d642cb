//! Decides when a call runs. One rule serves all methods:
//!
//! - A call waits for its sender's earlier calls that name one of the same purses, or that change the whole ledger.
//! - A call that reads or debits a balance also waits for anyone's earlier such calls, and until no transfer that may yet
//!   return can change its result.
//!
//! A partition applies the rule before it decodes a call, and serves a call that has waited as if it had just arrived. It
//! therefore gives the answers of an ordinary ledger. A ledger with a policy applies the rule again to the decoded
//! [`Operation`]s, whose requests go to the policy at once.

mod calls;
mod lanes;

use alloc::collections::BTreeSet;

use kenvat::rights::{Amount, PurseId};
use kenvat::system::{StoredCall, run_as_account};
use kenvat::{Decode, Encode, Error, IdMap, Result, Shared, get_time_us};

pub use self::calls::{DeferredCall, MAX_URGENT_DELAY_US};
pub use self::lanes::{ALL_CALLS, ANY_SENDER, CallKind, LEDGER_CHANGES, Lane, Lock, Scope, Stage};
use self::lanes::{Lanes, Locks};
use crate::budget::{Caller, Pool};
use crate::facets::Access;
use crate::offers::OfferEntry;
use crate::operations::Operation;
use crate::policy::set_required_timer;
use crate::{LedgerState, TREASURY};

/// No operation has this id.
pub const DRAIN_TIMER: u64 = crate::hold_check::HOLD_CHECK_TIMER + 1;
/// The weight of the waiting operations that one turn examines or executes. A timer continues with the rest.
const DRAIN_WEIGHT_PER_TURN: u32 = 64;

#[derive(Encode, Decode)]
#[value(positional)]
pub struct PendingOperation {
    pub account: u64,
    pub operation: Operation,
    /// When the wait for the policy ends, or `None` if the operation only waits for earlier ones.
    pub deadline_us: Option<u64>,
    /// Absent in version 1 of the state.
    pub is_delegated: Option<bool>,
    /// Absent up to version 4 of the state.
    pub scope: Option<Scope>,
}

/// How the result of a call depends on the balance in its [`Scope`].
#[derive(Clone, Copy)]
pub enum Dependency<'a> {
    None,
    Balance,
    /// Only on whether it covers this debit.
    Funds(Access, &'a Amount),
}

/// An operation's id is also the id of its call to the policy and of its timer. Ids ascend and are never reused.
#[derive(Default)]
pub struct PendingOperations {
    pub operations: IdMap<PendingOperation>,
    pub last_id: u64,
    lanes: Lanes,
    /// The entries of the balances' lanes that are a [`CallKind::Pull`].
    pulls: Lanes,
    pub locks: Locks,
    /// The operations that may have stopped waiting.
    candidates: BTreeSet<u64>,
    is_drain_scheduled: bool,
    pub is_serving_deferred_call: bool,
}

impl PendingOperations {
    pub fn insert_operation(&mut self, operation_id: u64, pending: PendingOperation) {
        let scope = pending.scope.unwrap_or_default();
        for lane @ (_, _, sender) in scope.iterate_lanes() {
            self.lanes.insert_call(lane, operation_id);
            if scope.kind == CallKind::Pull && sender == ANY_SENDER {
                self.pulls.insert_call(lane, operation_id);
            }
        }
        self.operations.insert(operation_id, pending);
    }

    /// Returns whether a debit or a read of `purse` waits in the policy's stage.
    pub fn has_operations(&self, purse: PurseId) -> bool {
        self.lanes.find_oldest((Stage::Policy, purse, ANY_SENDER)).is_some()
    }

    pub fn wake_operation(&mut self, operation_id: u64) {
        self.candidates.insert(operation_id);
    }

    pub fn wake_lane(&mut self, lane: Lane) {
        self.candidates.extend([&self.lanes, &self.pulls].into_iter().filter_map(|lanes| lanes.find_oldest(lane)));
    }

    /// Wakes the operations that wait for the balance of `purse`.
    pub fn wake_purse(&mut self, purse: PurseId) {
        if !self.operations.is_empty() {
            [Stage::Partitions, Stage::Policy].into_iter().for_each(|stage| self.wake_lane((stage, purse, ANY_SENDER)));
        }
    }

    /// Wakes one operation that names `purse` and has an id up to `last_id`.
    pub fn wake_revoked_operation(&mut self, purse: PurseId, last_id: u64) {
        for stage in [Stage::Partitions, Stage::Policy] {
            let mut sender = ANY_SENDER;
            while let Some((lane, id)) = self.lanes.find_from((stage, purse, sender))
                && (lane.0, lane.1) == (stage, purse)
            {
                if id <= last_id {
                    return self.wake_operation(id);
                }
                sender = lane.2 + 1;
            }
        }
    }

    /// Examines the woken operations in a turn of their own.
    pub fn schedule_drain(&mut self) {
        if !self.candidates.is_empty() && !core::mem::replace(&mut self.is_drain_scheduled, true) {
            set_required_timer(DRAIN_TIMER, get_time_us());
        }
    }

    /// Keeps the urgent calls of `sender` in order while its calls advance, as they do if `removed_id` was the oldest.
    fn restart_oldest_delay(&mut self, sender: u64, removed_id: u64) {
        let oldest_id = self.lanes.find_oldest((Stage::Partitions, ALL_CALLS, sender)).filter(|&id| id > removed_id);
        if let Some(id) = oldest_id
            && let Some(PendingOperation { operation: Operation::Call(call), .. }) = self.operations.get_mut(id)
        {
            call.restart_delay();
        }
    }

    fn is_changing_ledger(&self, sender: u64, operation_id: u64) -> bool {
        let lane = (Stage::Partitions, LEDGER_CHANGES, sender);
        self.lanes.has_earlier_call(lane, operation_id) || self.locks.contains_lock(lane, true)
    }
}

impl LedgerState {
    /// Returns whether the operation with this id, `scope` and `dependency` must wait for another. It need not be queued yet.
    pub fn must_wait(&self, operation_id: u64, scope: &Scope, dependency: Dependency<'_>) -> bool {
        let PendingOperations { lanes, locks, .. } = &self.pending;
        let is_covered =
            || matches!(dependency, Dependency::Funds(source, amount) if self.check_debit(source, amount).is_ok());
        if let Some(purse) = scope.balance {
            let counts = self.partition.in_flight.get(purse).copied().unwrap_or_default();
            if scope.kind == CallKind::Pull {
                if counts.outgoing_count == 0 {
                    return !self.can_pull(operation_id, (scope.stage, purse, ANY_SENDER));
                } else if lanes.has_earlier_call((Stage::Partitions, purse, ANY_SENDER), operation_id) {
                    return true;
                }
            }
            if counts != Default::default() && !matches!(dependency, Dependency::None) && !is_covered() {
                return true;
            }
        }
        let is_change = scope.kind == CallKind::LedgerChange;
        scope.iterate_lanes().filter(|&(_, purse, _)| purse != ALL_CALLS || is_change).any(|lane @ (_, purse, _)| {
            // Deposits commute with each other, and with a debit that does not need them.
            let is_independent = || {
                scope.kind == CallKind::RemoteDeposit
                    || self.partitions.find_remote_partition(purse).is_none() && is_covered()
            };
            lanes.has_earlier_call(lane, operation_id)
                || locks.contains_lock(lane, true)
                || locks.contains_lock(lane, false) && !is_independent()
        })
    }

    /// Two purses can deposit from each other, so the oldest pull overtakes an operation that waits for a deposit.
    fn can_pull(&self, operation_id: u64, lane: Lane) -> bool {
        let PendingOperations { lanes, pulls, operations, .. } = &self.pending;
        let oldest = lanes.find_oldest(lane).and_then(|oldest_id| operations.get(oldest_id));
        !pulls.has_earlier_call(lane, operation_id) && oldest.is_none_or(|oldest| oldest.deadline_us.is_none())
    }

    /// Queues an operation whose weight is reserved, under the next id.
    pub fn push_pending(&mut self, caller: Caller, operation: Operation, scope: Scope, deadline_us: Option<u64>) {
        let (account, is_delegated, scope) = (caller.account, caller.is_delegated.then_some(true), Some(scope));
        self.pending.last_id += 1;
        let pending = PendingOperation { account, operation, deadline_us, is_delegated, scope };
        self.pending.insert_operation(self.pending.last_id, pending);
    }

    /// Returns the pool in which `operation` counts while it waits. Only a wait for the policy is an offer's weight.
    pub fn get_pending_pool(&self, operation: &Operation) -> Pool {
        let is_for_policy = self.options.policy.is_some() && operation.asks_policy();
        if is_for_policy { Pool::PendingOperations } else { Pool::DeferredCalls }
    }

    /// Takes an operation out of the queue, and wakes those behind it.
    fn remove_pending(&mut self, operation_id: u64) -> Option<PendingOperation> {
        let pending = self.pending.operations.remove(operation_id)?;
        let (pool, scope) = (self.get_pending_pool(&pending.operation), pending.scope.unwrap_or_default());
        self.budget.release_usage(pending.account, pool, pending.operation.get_weight());
        if let Some(deadline_us) = pending.deadline_us {
            kenvat::cancel_timer(operation_id, deadline_us);
        }
        for lane in scope.iterate_lanes() {
            self.pending.lanes.remove_call(lane, operation_id);
            self.pending.pulls.remove_call(lane, operation_id);
            self.pending.wake_lane(lane);
        }
        if scope.stage == Stage::Partitions {
            self.pending.restart_oldest_delay(scope.sender, operation_id);
        }
        if let Some(purse) = scope.balance.filter(|_| self.partitions.is_partitioned()) {
            self.pending.wake_purse(purse);
        }
        for purse in scope.iterate_purses() {
            if let Some(last_id) = self.revocations.get_last_operation_id(purse).filter(|&id| operation_id <= id) {
                self.pending.wake_revoked_operation(purse, last_id);
            }
        }
        if let Operation::Offer(request, _) = &pending.operation {
            self.purses[request.source.purse].offers.remove(request.offer_key);
        }
        Some(pending)
    }

    /// Fails if a purse that the operation names has been revoked while it waited.
    fn check_revocations(&self, operation_id: u64, scope: Option<Scope>) -> Result {
        let mut purses = scope.unwrap_or_default().iterate_purses();
        purses.try_for_each(|purse| self.revocations.check_operation(purse, operation_id))
    }

    /// Ends a pending operation with no effect, and returns it for its right to reply.
    pub fn abort_pending(&mut self, operation_id: u64) -> Option<Operation> {
        let pending = self.remove_pending(operation_id)?;
        self.pending.schedule_drain();
        Some(pending.operation)
    }

    pub fn fail_pending(&mut self, operation_id: u64, error: Error) {
        let Some(PendingOperation { account, operation, scope, .. }) = self.remove_pending(operation_id) else {
            return;
        };
        let error = self.check_revocations(operation_id, scope).err().unwrap_or(error);
        run_as_account(account, || self.fail_operation(operation, error));
        self.pending.schedule_drain();
    }

    /// Returns whether the queued operation with this id can run.
    fn update_readiness(&mut self, operation_id: u64) -> bool {
        let Some(mut scope) = self.pending.operations.get(operation_id).and_then(|pending| pending.scope) else {
            return false;
        };
        if scope.follows_change && !self.pending.is_changing_ledger(scope.sender, operation_id) {
            let lane = (Stage::Partitions, LEDGER_CHANGES, scope.sender);
            self.pending.lanes.remove_call(lane, operation_id);
            self.pending.wake_lane(lane);
            scope.follows_change = false;
            self.pending.operations.get_mut(operation_id).expect("it was found").scope = Some(scope);
        }
        let PendingOperation { operation, deadline_us, .. } =
            self.pending.operations.get(operation_id).expect("it was found");
        deadline_us.is_none() && !self.must_wait(operation_id, &scope, operation.get_dependency())
            || matches!(operation, Operation::Call(call) if self.is_overdue(operation_id, scope.sender, call))
    }

    /// Executes the woken operations that wait for nothing any more, until it finds a call that is not decoded.
    ///
    /// It returns that call if `initial_entry_number` is the number of the journal's last entry when the turn began.
    fn advance_queue(&mut self, remaining_weight: &mut u32, initial_entry_number: Option<u64>) -> Option<StoredCall> {
        while *remaining_weight > 0
            && let Some(operation_id) = self.pending.candidates.pop_first()
        {
            *remaining_weight -= 1;
            let Some(pending) = self.pending.operations.get(operation_id) else { continue };
            let revocation = self.check_revocations(operation_id, pending.scope);
            // Such a call fails by itself, unless it repeats a key. The mint's methods name the treasury without a reference.
            let has_revoked_reference = revocation.is_err()
                && matches!(pending.operation, Operation::Call(_))
                && self.revocations.check_operation(TREASURY, operation_id).is_ok();
            if let (Err(error), false) = (revocation, has_revoked_reference) {
                self.fail_pending(operation_id, error);
                continue;
            }
            // A turn cannot read the entries that it has written.
            let can_serve = |call: &DeferredCall| {
                initial_entry_number.is_some_and(|number| number == self.journal.last_number || !call.reads_journal())
            };
            if matches!(&pending.operation, Operation::Call(call) if !can_serve(call)) {
                self.pending.wake_operation(operation_id);
                break;
            }
            if !has_revoked_reference && !self.update_readiness(operation_id) {
                continue;
            }
            let PendingOperation { account, operation, is_delegated, scope, .. } = self.remove_pending(operation_id)?;
            *remaining_weight = remaining_weight.saturating_sub(operation.get_weight());
            match operation {
                Operation::Call(call) => return Some(call.into_call()),
                _ if scope.and_then(|scope| scope.balance).is_some_and(|purse| !self.purses.contains_purse(purse)) => {
                    operation.send_error(crate::facets::create_closed_error());
                }
                // This turn is usually the issuer's, and one account's flood must not congest the offers of all others.
                _ => run_as_account(account, || {
                    self.execute_approved(Caller { account, is_delegated: is_delegated == Some(true) }, operation);
                }),
            }
        }
        self.pending.schedule_drain();
        None
    }

    /// Executes the woken operations, or leaves them to [`Self::handle_drain_timer`].
    pub fn drain_queue(&mut self) {
        self.advance_queue(&mut { DRAIN_WEIGHT_PER_TURN }, None);
    }

    pub fn handle_drain_timer(this: &Shared<Self>) {
        this.borrow_mut().pending.is_drain_scheduled = false;
        let (mut remaining_weight, entry_number) = (DRAIN_WEIGHT_PER_TURN, this.borrow().journal.last_number);
        let mut take_call = || this.borrow_mut().advance_queue(&mut remaining_weight, Some(entry_number));
        while let Some(call) = take_call() {
            this.borrow_mut().pending.is_serving_deferred_call = true;
            call.serve_call(|object_id, call| Self::dispatch_object(this, object_id, call));
            this.borrow_mut().pending.is_serving_deferred_call = false;
        }
    }

    fn has_hold(&self, purse: PurseId, offer_key: u64) -> bool {
        matches!(self.purses[purse].offers.get(offer_key), Some(OfferEntry::Held(_)))
    }
}
