//! Decides when a call runs. One rule serves all methods:
//!
//! - A call waits for its sender's earlier calls that name one of the same purses, or that change the whole ledger.
//! - A call that reads or debits a balance also waits for anyone's earlier such calls, and until no transfer that may yet
//!   return can change its result. In a partition it overtakes those that wait for their sender's calls of other purses.
//!
//! A partition applies the rule before it decodes a call, and serves a call that has waited as if it had just arrived. It
//! therefore gives the answers of an ordinary ledger. A ledger with a policy applies the rule again to the decoded
//! [`Operation`]s, whose requests go to the policy at once.

mod calls;
mod cancels;
mod lanes;

use alloc::collections::BTreeSet;
use core::cmp::Reverse;

use kenvat::rights::{Amount, PurseId};
use kenvat::system::{StoredCall, run_as_account};
use kenvat::{Decode, Encode, Error, IdMap, Result, Shared, get_time_us};

pub use self::calls::{DeferredCall, MAX_URGENT_DELAY_US};
pub use self::lanes::{
    ALL_CALLS, ANY_SENDER, CallKind, LEDGER_CHANGES, Lane, Lock, POLICY_REPLACEMENTS, PurseGroup, Scope, Stage,
};
use self::lanes::{DETACHED, Lanes, Locks, URGENT_CALLS, get_key_lane};
use crate::budget::{Caller, Pool};
use crate::facets::Access;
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

/// The call that is being served after it has waited.
#[derive(Clone, Copy)]
pub struct ServedCall {
    pub operation_id: u64,
    /// Whether it makes an offer that was cancelled meanwhile.
    pub is_cancelled: bool,
}

/// An operation's id is also the id of its call to the policy and of its timer. Ids ascend and are never reused.
#[derive(Default)]
pub struct PendingOperations {
    pub operations: IdMap<PendingOperation>,
    pub last_id: u64,
    lanes: Lanes,
    /// The entries of the balances' lanes that are a [`CallKind::Pull`].
    pulls: Lanes,
    /// The policy's detached debits, in its lane of their source.
    detached_debits: Lanes,
    /// Each [`CallKind::PolicyIssue`], in the policy's lane of the treasury.
    issues: Lanes,
    /// The keyed calls of spending facets that may follow an urgent call, in that call's lane.
    facet_repeats: Lanes,
    /// The entries of the balances' lanes that the code of 0.2.0 has queued without their sender, except for pulls.
    imported_calls: Lanes,
    /// The entries of the offers' lanes that make the offer. One through a spending facet is also in that facet's lane.
    offers: Lanes,
    /// The debits that await their approval, in the shared lane of their balance even if they are detached.
    unapproved_debits: Lanes,
    /// The weight of all operations that are a [`CallKind::LedgerChange`].
    change_weight: u32,
    pub locks: Locks,
    /// The operations that may have stopped waiting.
    ///
    /// The later stage runs first. A call gets a new id there, which exceeds those of the calls that waited behind it.
    candidates: BTreeSet<(Reverse<Stage>, u64)>,
    is_drain_scheduled: bool,
    pub served_call: Option<ServedCall>,
}

impl PendingOperations {
    pub fn insert_operation(&mut self, operation_id: u64, pending: PendingOperation) {
        let scope = pending.scope.unwrap_or_default();
        self.join_lanes(operation_id, &scope);
        self.insert_waiting_offer(operation_id, &pending);
        if let (Some(purse), Some(_)) = (scope.balance, pending.deadline_us) {
            self.unapproved_debits.insert_call((Stage::Policy, purse, ANY_SENDER), operation_id);
        }
        if scope.kind == CallKind::LedgerChange {
            self.change_weight += pending.operation.get_weight();
        }
        if let Some(lane) = scope.get_balance_lane().filter(|_| scope.sender == ANY_SENDER && !scope.kind.is_pull()) {
            self.imported_calls.insert_call(lane, operation_id);
        }
        if scope.key_id.is_some()
            && matches!(&pending.operation, Operation::Call(call) if call.get_spending_facet().is_some())
        {
            self.facet_repeats.insert_call((scope.stage, URGENT_CALLS, scope.sender), operation_id);
        }
        self.operations.insert(operation_id, pending);
    }

    /// The end of an urgent call wakes the oldest of `facet_repeats` in `lane`, and each wakes the next through this.
    fn remove_facet_repeat(&mut self, lane: Lane, operation_id: u64) {
        self.facet_repeats.remove_call(lane, operation_id);
        if let Some(next_id) = self.facet_repeats.find_oldest(lane) {
            self.wake_operation(next_id);
        }
    }

    fn join_lanes(&mut self, operation_id: u64, scope: &Scope) {
        scope.iterate_lanes().for_each(|lane| self.lanes.insert_call(lane, operation_id));
        if let Some(lane) = scope.get_balance_lane().filter(|_| scope.kind.is_pull() && !scope.is_detached) {
            self.pulls.insert_call(lane, operation_id);
        }
        if let Some(purse) = scope.balance.filter(|_| scope.kind.is_pull()) {
            let lane = (scope.stage, purse, scope.sender);
            if scope.is_detached {
                self.detached_debits.insert_call(lane, operation_id);
            } else {
                self.detached_debits.remove_call(lane, operation_id);
            }
            if scope.kind == CallKind::PolicyIssue {
                self.issues.insert_call(lane, operation_id);
            }
        }
    }

    /// Returns whether a debit or a read of `purse` waits in the policy's stage.
    pub fn has_operations(&self, purse: PurseId) -> bool {
        [ANY_SENDER, DETACHED]
            .into_iter()
            .any(|sender| self.lanes.find_oldest((Stage::Policy, purse, sender)).is_some())
    }

    /// Returns whether the policy has yet to decide on a debit of `purse`.
    pub fn awaits_verdict(&self, purse: PurseId) -> bool {
        self.unapproved_debits.find_oldest((Stage::Policy, purse, ANY_SENDER)).is_some()
    }

    /// Ends the wait of an operation for the policy, if it has one.
    pub fn end_policy_wait(&mut self, operation_id: u64) {
        let Some(pending) = self.operations.get_mut(operation_id) else { return };
        let Some(deadline_us) = pending.deadline_us.take() else { return };
        kenvat::cancel_timer(operation_id, deadline_us);
        if let Some(purse) = pending.scope.and_then(|scope| scope.balance) {
            self.unapproved_debits.remove_call((Stage::Policy, purse, ANY_SENDER), operation_id);
        }
    }

    /// Returns whether a call that is not decoded yet has the idempotency key of `record_id`.
    pub fn has_keyed_call(&self, record_id: u64) -> bool {
        self.lanes.find_oldest(get_key_lane(record_id)).is_some()
    }

    pub fn wake_operation(&mut self, operation_id: u64) {
        let stage = self.operations.get(operation_id).and_then(|pending| Some(pending.scope?.stage));
        self.candidates.insert((Reverse(stage.unwrap_or_default()), operation_id));
    }

    pub fn wake_lane(&mut self, lane: Lane) {
        let indexes = [&self.lanes, &self.pulls, &self.detached_debits, &self.issues, &self.facet_repeats];
        indexes.map(|lanes| lanes.find_oldest(lane)).into_iter().flatten().for_each(|id| self.wake_operation(id));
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

    /// Keeps the urgent calls of `sender` in order while its calls advance, as they do if `ready_id` is the oldest.
    fn restart_next_delay(&mut self, sender: u64, ready_id: u64) {
        let lane = (Stage::Partitions, ALL_CALLS, sender);
        if !self.lanes.has_earlier_call(lane, ready_id)
            && let Some(id) = self.lanes.find_successor(lane, ready_id)
            && let Some(PendingOperation { operation: Operation::Call(call), .. }) = self.operations.get_mut(id)
        {
            call.restart_delay();
        }
    }

    /// Moves an operation into the shared lane of its balance, or out of it.
    fn toggle_detachment(&mut self, operation_id: u64, scope: &mut Scope) {
        if let Some(lane) = scope.get_balance_lane() {
            self.lanes.remove_call(lane, operation_id);
            self.pulls.remove_call(lane, operation_id);
            self.wake_lane(lane);
        }
        scope.is_detached = !scope.is_detached;
        self.join_lanes(operation_id, scope);
    }

    /// Returns whether `lane` has an unfinished call from before `operation_id`.
    fn is_occupied(&self, lane: Lane, operation_id: u64) -> bool {
        self.lanes.has_earlier_call(lane, operation_id)
            || [true, false].into_iter().any(|is_exclusive| self.locks.contains_lock(lane, is_exclusive))
    }

    /// Takes an operation out of `lane` and returns true, unless it still follows another one there.
    fn try_leave_lane(&mut self, lane: Lane, operation_id: u64) -> bool {
        let can_leave = !self.is_occupied(lane, operation_id);
        if can_leave {
            self.lanes.remove_call(lane, operation_id);
            self.wake_lane(lane);
        }
        can_leave
    }

    /// Returns the id of the call that is being served, or the one that it would get if it had to wait.
    pub fn get_current_id(&self) -> u64 {
        self.served_call.map_or(self.last_id + 1, |call| call.operation_id)
    }
}

impl LedgerState {
    /// Completes the scope of the next operation with what depends on its `sender`.
    pub fn complete_scope(&self, mut scope: Scope, sender: u64) -> Scope {
        let is_occupied = |lane| self.pending.is_occupied(lane, self.pending.last_id + 1);
        scope.sender = sender;
        scope.remote_partition = scope.purses.1.and_then(|purse| self.partitions.find_remote_partition(purse));
        scope.follows_change =
            scope.kind != CallKind::LedgerChange && is_occupied((scope.stage, LEDGER_CHANGES, sender));
        scope.follows_facet_deposit = scope.get_facet_lanes().map(|lane| lane.is_some_and(is_occupied)).into();
        scope
    }

    /// Fails if the current call has waited, and the treasury was revoked meanwhile. The mint's methods name it without a
    /// reference.
    pub fn check_treasury_revocation(&self) -> Result {
        self.pending.served_call.map_or(Ok(()), |call| self.revocations.check_operation(TREASURY, call.operation_id))
    }

    /// Returns whether the operation with this id, `scope` and `dependency` must wait for another. It need not be queued yet.
    pub fn must_wait(&self, operation_id: u64, scope: &Scope, dependency: Dependency<'_>) -> bool {
        let lanes = &self.pending.lanes;
        let mut skips_balance_lane = scope.kind == CallKind::PolicyIssue;
        if let Some(purse) = scope.balance {
            let counts = self.partition.in_flight.get(purse).copied().unwrap_or_default();
            let is_free_pull = scope.kind.is_pull() && counts.outgoing_count == 0;
            skips_balance_lane |= is_free_pull;
            if is_free_pull
                && scope.kind == CallKind::Pull
                && !self.can_pull(operation_id, (scope.stage, purse, ANY_SENDER))
            {
                return true;
            }
            let is_uncertain = || {
                counts != Default::default() && !matches!(dependency, Dependency::None) && !self.is_covered(dependency)
            };
            let follows_call = || {
                scope.kind == CallKind::Pull
                    && lanes.has_earlier_call((Stage::Partitions, purse, ANY_SENDER), operation_id)
            };
            if !is_free_pull && (follows_call() || is_uncertain()) {
                return true;
            }
        }
        let skipped_lane = scope.get_balance_lane().filter(|_| skips_balance_lane);
        let mut awaited_lanes = scope
            .iterate_awaited_lanes()
            .filter(|&lane| Some(lane) != skipped_lane && self.is_lane_required(operation_id, scope, dependency, lane));
        awaited_lanes.any(|lane| lanes.has_earlier_call(lane, operation_id) || self.is_locked(lane, scope, dependency))
    }

    /// Returns whether an operation waits in `lane`. If it is the policy's, `approve` may await it while the policy's earlier
    /// operations wait for that verdict, so it follows them only in the lanes of its source, and only if it may need to.
    fn is_lane_required(&self, operation_id: u64, scope: &Scope, dependency: Dependency<'_>, lane: Lane) -> bool {
        if lane.0 == Stage::Keys {
            // Once the key has a record, the order of its repeats does not matter.
            return scope.key_id.is_some_and(|record_id| !self.keys.records.contains_key(record_id));
        }
        if scope.stage != Stage::Policy || Some(lane.2) != self.get_policy_vat() {
            return true;
        }
        let Some(purse) = scope.balance else { return Some(lane.1) != scope.purses.0 };
        let PendingOperations { lanes, detached_debits, issues, operations, .. } = &self.pending;
        let follows_debit = || {
            if scope.kind == CallKind::PolicyIssue {
                return issues.has_earlier_call(lane, operation_id);
            }
            // The lane of the balance orders it after the other debits.
            let predecessor = lanes.find_predecessor(lane, operation_id).and_then(|id| operations.get(id)?.scope);
            predecessor.is_some_and(|earlier| earlier.balance == scope.balance)
                || detached_debits.has_earlier_call(lane, operation_id)
        };
        lane.1 == purse && (!self.is_covered(dependency) || follows_debit())
    }

    fn is_covered(&self, dependency: Dependency<'_>) -> bool {
        matches!(dependency, Dependency::Funds(source, amount) if self.check_debit(source, amount).is_ok())
    }

    /// Returns whether an operation must wait for a call in `lane` that another partition has yet to finish.
    fn is_locked(&self, lane: Lane, scope: &Scope, dependency: Dependency<'_>) -> bool {
        // Deposits commute with each other, with a refund, and with a debit that does not need them.
        let is_independent = || {
            let is_remote = scope.get_facet_lanes().contains(&Some(lane))
                || self.partitions.find_remote_partition(lane.1).is_some();
            matches!(scope.kind, CallKind::RemoteDeposit | CallKind::FacetDeposit(_))
                || !is_remote && (scope.kind == CallKind::Cancel || self.is_covered(dependency))
        };
        let locks = &self.pending.locks;
        locks.contains_lock(lane, true) || locks.contains_lock(lane, false) && !is_independent()
    }

    /// Returns [`Scope::is_detached`]. Without it, an outage would spread to every purse that a waiting caller names, and the
    /// policy's reads would wait for its debits that wait for it.
    fn must_detach(&self, operation_id: u64, scope: &Scope, dependency: Dependency<'_>) -> bool {
        let PendingOperations { lanes, operations, .. } = &self.pending;
        let is_in_other_lane = |id| {
            let earlier_scope = operations.get(id).and_then(|pending| pending.scope).unwrap_or_default();
            earlier_scope.is_detached || earlier_scope.balance != scope.balance
        };
        let is_blocking = |lane| {
            Some(lane) != scope.get_balance_lane()
                && self.is_lane_required(operation_id, scope, dependency, lane)
                && (lanes.find_predecessor(lane, operation_id).is_some_and(is_in_other_lane)
                    || self.is_locked(lane, scope, dependency))
        };
        let can_detach = self.partitions.is_partitioned() || scope.kind.is_pull();
        can_detach
            && scope.sender != ANY_SENDER
            && scope.balance.is_some()
            && scope.iterate_awaited_lanes().any(is_blocking)
    }

    /// Two purses can deposit from each other, and a policy can read a purse before it answers. The oldest pull therefore
    /// overtakes an operation that waits for anything but its own approval.
    fn can_pull(&self, operation_id: u64, lane: Lane) -> bool {
        let PendingOperations { lanes, pulls, operations, .. } = &self.pending;
        let oldest = lanes.find_oldest(lane).and_then(|oldest_id| operations.get(oldest_id));
        !pulls.has_earlier_call(lane, operation_id) && oldest.is_none_or(|oldest| oldest.deadline_us.is_none())
    }

    /// Queues an operation whose weight is reserved, under the next id.
    pub fn push_pending(&mut self, caller: Caller, operation: Operation, mut scope: Scope, deadline_us: Option<u64>) {
        scope.is_detached = self.must_detach(self.pending.last_id + 1, &scope, operation.get_dependency());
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
        self.pending.end_policy_wait(operation_id);
        let pending = self.pending.operations.remove(operation_id)?;
        let (pool, scope) = (self.get_pending_pool(&pending.operation), pending.scope.unwrap_or_default());
        self.budget.release_usage(pending.account, pool, pending.operation.get_weight());
        for lane in scope.iterate_lanes() {
            self.pending.lanes.remove_call(lane, operation_id);
            self.pending.pulls.remove_call(lane, operation_id);
            self.pending.detached_debits.remove_call(lane, operation_id);
            self.pending.issues.remove_call(lane, operation_id);
            self.pending.imported_calls.remove_call(lane, operation_id);
            self.pending.wake_lane(lane);
        }
        self.pending.remove_waiting_offer(operation_id, &pending);
        if scope.kind == CallKind::LedgerChange {
            self.pending.change_weight -= pending.operation.get_weight();
        }
        if scope.key_id.is_some() {
            self.pending.remove_facet_repeat((scope.stage, URGENT_CALLS, scope.sender), operation_id);
        }
        if let Some(purse) = scope.balance {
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
        let urgent_lane = (scope.stage, URGENT_CALLS, scope.sender);
        if scope.key_id.is_some() && !self.pending.lanes.has_earlier_call(urgent_lane, operation_id) {
            self.pending.remove_facet_repeat(urgent_lane, operation_id);
        }
        let facet_lanes = scope.get_facet_lanes();
        let mut leave_lane = |lane| self.pending.try_leave_lane(lane, operation_id);
        scope.follows_change = scope.follows_change && !leave_lane((scope.stage, LEDGER_CHANGES, scope.sender));
        let flags = [&mut scope.follows_facet_deposit.0, &mut scope.follows_facet_deposit.1];
        for (is_follower, lane) in flags.into_iter().zip(facet_lanes) {
            *is_follower = *is_follower && !lane.is_some_and(&mut leave_lane);
        }
        let operation = &self.pending.operations.get(operation_id).expect("it was found").operation;
        if scope.is_detached != self.must_detach(operation_id, &scope, operation.get_dependency()) {
            self.pending.toggle_detachment(operation_id, &mut scope);
        }
        self.pending.operations.get_mut(operation_id).expect("it was found").scope = Some(scope);
        let PendingOperation { operation, deadline_us, .. } =
            self.pending.operations.get(operation_id).expect("it was found");
        if deadline_us.is_none() && !self.must_wait(operation_id, &scope, operation.get_dependency()) {
            if scope.stage == Stage::Partitions {
                self.pending.restart_next_delay(scope.sender, operation_id);
            }
            return true;
        }
        let Operation::Call(call) = operation else { return false };
        call.is_cancelled
            || self.can_answer_repeat(operation_id, &scope, call.get_object_id())
            || self.is_overdue(operation_id, &scope, call)
    }

    /// Executes the woken operations that wait for nothing any more, until it finds a call that is not decoded.
    ///
    /// It returns that call if `initial_entry_number` is the number of the journal's last entry when the turn began.
    fn advance_queue(
        &mut self,
        remaining_weight: &mut u32,
        initial_entry_number: Option<u64>,
    ) -> Option<(ServedCall, StoredCall)> {
        while *remaining_weight > 0
            && let Some((_, operation_id)) = self.pending.candidates.pop_first()
        {
            *remaining_weight -= 1;
            let Some(pending) = self.pending.operations.get(operation_id) else { continue };
            let revocation = self.check_revocations(operation_id, pending.scope);
            // Such a call fails by itself, unless it repeats a key.
            let has_revoked_reference = revocation.is_err() && matches!(pending.operation, Operation::Call(_));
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
                Operation::Call(call) => {
                    return Some((ServedCall { operation_id, is_cancelled: call.is_cancelled }, call.into_call()));
                }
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
        while let Some((served_call, call)) = take_call() {
            this.borrow_mut().pending.served_call = Some(served_call);
            call.serve_call(|object_id, call| Self::dispatch_object(this, object_id, call));
            this.borrow_mut().pending.served_call = None;
        }
    }
}
