//! Gives a payment that another partition runs its position among its sender's calls of a purse in this one.
//!
//! The sender's kernel sends the calls of [`PartitionBarrier`], as `crates/core/kernel/src/partition_order.rs` describes. A
//! barrier makes a call wait only for earlier calls of the same sender, and that call is then
//! [detached](Scope::is_detached), so barriers form no cycle.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use kenvat::rights::Amount;
use kenvat::system::{get_steady_time_us, run_as_account};
use kenvat::{Decode, Encode, Reply, get_sender_vat, get_time_us};

use super::{CallKind, Dependency, Lane, Scope, Stage};
use crate::LedgerState;
use crate::budget::{Caller, Pool};
use crate::facets::{Access, Facet, get_record_id};
use crate::operations::Operation;
use crate::policy::set_required_timer;

/// The kernel sets these bits in the id of a barrier. It is also the id of the reply that ends it, and of its timer.
pub const BARRIER_ID_FLAGS: u64 = 3 << 59;
/// A barrier that starts this soon after a reset may have lost its end, so it lasts no longer than this.
const RESET_TIMEOUT_US: u64 = 60_000_000;

/// Only kernels call it, in the name of a payment's sender. `purse_object` is the payment's first argument.
#[kenvat::interface]
pub trait PartitionBarrier {
    /// Holds the later calls of the purse. If `is_awaited`, it answers once the earlier ones have run.
    #[allow(clippy::too_many_arguments, reason = "a flat argument list is the cheapest to decode")]
    fn lock(
        &mut self,
        barrier_id: u64,
        purse_object: u64,
        route_vat: u64,
        debit_count: Option<u64>,
        needs_approval: bool,
        is_awaited: bool,
        reply: &mut Reply,
    );
    /// Holds the payment, which is the sender's next call.
    fn wait(&mut self, barrier_id: u64, purse_object: u64, is_debit: bool, reply: &mut Reply);
    /// Answers once the payment, which was the sender's previous call, sends nothing more to the purse's partition.
    fn finish(&mut self, barrier_id: u64, purse_object: u64, reply: &mut Reply);
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum LockMode {
    /// A credit. It admits the calls whose order nobody could observe.
    Shared,
    Exclusive,
    /// It also holds the policy's debits that the balance covers.
    Debit,
}

/// Unlike a [`super::Lock`], it holds only the calls after `operation_id`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[value(positional)]
struct BarrierLock {
    lane: Lane,
    mode: LockMode,
    /// The partition that runs the payment.
    route: u32,
    operation_id: u64,
}

/// Exists from a `lock` or a `wait` until the reply with its id.
#[derive(Encode, Decode)]
#[value(positional)]
pub struct Barrier {
    account: u64,
    sender: u64,
    /// That of its [`Marker`], if it has waited.
    operation_id: Option<u64>,
    locks: Vec<BarrierLock>,
}

#[derive(Encode, Decode)]
enum MarkerKind {
    /// Whether the payment needs the policy's approval, and the source and amount of a debit.
    Lock(bool, Option<(Access, Amount)>),
    /// A `wait` that takes effect in [`Stage::Policy`].
    PolicyWait,
    Finish,
}

/// A call of [`PartitionBarrier`], which passes each [`Stage`] behind the earlier calls in its lane.
#[derive(Encode, Decode)]
#[value(positional)]
pub struct Marker {
    barrier_id: u64,
    kind: MarkerKind,
    reply: Reply,
}

impl Marker {
    pub fn get_dependency(&self) -> Dependency<'_> {
        match &self.kind {
            MarkerKind::Lock(_, Some((source, amount))) => Dependency::Funds(*source, amount),
            _ => Dependency::None,
        }
    }

    #[inline(never)]
    pub fn send_reply(mut self) {
        self.reply.send_value(());
    }
}

#[derive(Default)]
pub struct Barriers {
    pub by_id: BTreeMap<u64, Barrier>,
    /// The steady time until which a new barrier gets [`RESET_TIMEOUT_US`].
    pub reset_end_us: u64,
    ids_by_sender: BTreeSet<(u64, u64)>,
    locks: BTreeSet<BarrierLock>,
}

impl Barriers {
    #[inline(always)]
    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty()
    }
}

impl PartitionBarrier for LedgerState {
    fn lock(
        &mut self,
        barrier_id: u64,
        purse_object: u64,
        route_vat: u64,
        debit_count: Option<u64>,
        needs_approval: bool,
        is_awaited: bool,
        reply: &mut Reply,
    ) {
        let mut reply = Some(reply.take()).filter(|_| is_awaited).unwrap_or_default();
        let facet = if debit_count.is_some() { Facet::Spending } else { Facet::Deposit };
        // No call makes a closed or revoked reference valid again.
        let Ok(access) = self.resolve_object(purse_object, facet) else { return reply.send_value(()) };
        self.start_barrier(barrier_id);
        let scope = Scope {
            kind: if debit_count.is_some() { CallKind::Ordinary } else { CallKind::RemoteDeposit },
            sender: get_sender_vat(),
            purses: (Some(access.purse), None),
            route: Some(self.partitions.find_index(route_vat)),
            ..Scope::default()
        };
        let kind = MarkerKind::Lock(needs_approval, debit_count.map(|count| (access, Amount::Units(count))));
        self.enqueue_marker(Caller::from_sender(), Marker { barrier_id, kind, reply }, scope);
    }

    fn wait(&mut self, barrier_id: u64, purse_object: u64, is_debit: bool, reply: &mut Reply) {
        reply.take();
        self.start_barrier(barrier_id);
        let scope = self.create_route_scope(purse_object);
        // The policy's debit can wait for a verdict that needs the policy's later calls.
        if is_debit && self.get_policy_vat() == Some(scope.sender) {
            let marker = Marker { barrier_id, kind: MarkerKind::PolicyWait, reply: Reply::default() };
            self.enqueue_marker(Caller::from_sender(), marker, scope);
        } else {
            self.hold_payment(barrier_id, &scope);
        }
    }

    fn finish(&mut self, barrier_id: u64, purse_object: u64, reply: &mut Reply) {
        let scope = self.create_route_scope(purse_object);
        if self.must_wait(u64::MAX, &Scope { stage: Stage::Policy, ..scope }, Dependency::None) {
            // A veto ends a payment while its marker still follows earlier ones.
            self.require_barrier_capacity();
        }
        let marker = Marker { barrier_id, kind: MarkerKind::Finish, reply: reply.take() };
        self.enqueue_marker(Caller::from_sender(), marker, scope);
    }
}

impl LedgerState {
    fn create_route_scope(&self, purse_object: u64) -> Scope {
        Scope {
            kind: CallKind::RouteMarker,
            sender: get_sender_vat(),
            purses: (None, Some(get_record_id(purse_object))),
            route: Some(self.partitions.own_index()),
            ..Scope::default()
        }
    }

    /// Makes the calls that enter the lane of `scope` from now on wait for the end of a barrier.
    fn hold_payment(&mut self, barrier_id: u64, scope: &Scope) {
        self.pending.last_id += 1;
        let (route, operation_id) = (self.partitions.own_index(), self.pending.last_id);
        for lane in scope.iterate_lanes() {
            self.acquire_barrier_lock(barrier_id, BarrierLock { lane, mode: LockMode::Exclusive, route, operation_id });
        }
    }

    /// Fails the turn at the limit. The kernel then keeps the sender's messages in order, and retries.
    fn require_barrier_capacity(&self) {
        if let Err(error) = self.budget.check_usage(Caller::from_sender(), Pool::Barriers, 1) {
            panic!("{error}");
        }
    }

    fn start_barrier(&mut self, barrier_id: u64) {
        let (account, sender, barriers) = (Caller::from_sender().account, get_sender_vat(), &self.pending.barriers);
        // A sender's oldest payment needs no capacity, so two senders at the limit cannot block each other.
        if barriers.ids_by_sender.range((sender, 0)..=(sender, u64::MAX)).next().is_some() {
            self.require_barrier_capacity();
        }
        if barriers.reset_end_us > 0 && get_steady_time_us() < barriers.reset_end_us {
            set_required_timer(barrier_id, get_time_us() + RESET_TIMEOUT_US);
        }
        self.insert_barrier(barrier_id, Barrier { account, sender, operation_id: None, locks: Vec::new() });
    }

    pub fn insert_barrier(&mut self, barrier_id: u64, barrier: Barrier) {
        let barriers = &mut self.pending.barriers;
        self.budget.add_usage(barrier.account, Pool::Barriers, 1);
        barriers.locks.extend(&barrier.locks);
        barriers.ids_by_sender.insert((barrier.sender, barrier_id));
        barriers.by_id.insert(barrier_id, barrier);
    }

    fn acquire_barrier_lock(&mut self, barrier_id: u64, lock: BarrierLock) {
        if let Some(barrier) = self.pending.barriers.by_id.get_mut(&barrier_id) {
            barrier.locks.reserve_exact(1);
            barrier.locks.push(lock);
            self.pending.barriers.locks.insert(lock);
        }
    }

    /// Lets the calls that wait for a barrier run.
    #[inline(never)]
    pub fn end_barrier(&mut self, barrier_id: u64) {
        let Some(barrier) = self.pending.barriers.by_id.remove(&barrier_id) else { return };
        self.pending.barriers.ids_by_sender.remove(&(barrier.sender, barrier_id));
        self.budget.release_usage(barrier.account, Pool::Barriers, 1);
        for lock in barrier.locks {
            self.pending.barriers.locks.remove(&lock);
            self.pending.wake_lane(lock.lane);
        }
        if let Some(Operation::Marker(marker)) = barrier.operation_id.and_then(|id| self.abort_pending(id)) {
            run_as_account(barrier.account, || marker.send_reply());
        }
        self.pending.schedule_drain();
    }

    /// Stops waiting for replies that a shard has lost.
    pub fn abandon_barriers(&mut self) {
        self.pending.barriers.reset_end_us = get_steady_time_us() + RESET_TIMEOUT_US;
        while let Some((&barrier_id, _)) = self.pending.barriers.by_id.first_key_value() {
            self.end_barrier(barrier_id);
        }
    }

    /// Returns whether a barrier with at least `min_mode` precedes the operation in `lane`. A partition keeps the payments
    /// that it runs in order, so a marker passes the barriers of its own `route`.
    #[inline]
    pub(super) fn follows_barrier(
        &self,
        operation_id: u64,
        route: Option<u32>,
        lane: Lane,
        min_mode: LockMode,
    ) -> bool {
        if !self.pending.barriers.has_locks() {
            return false;
        }
        // The payments up to a revocation fail, so nothing waits for them.
        let first_id = self.revocations.get_last_operation_id(lane.1).map_or(0, |id| id + 1);
        let mut start = BarrierLock { lane, mode: min_mode, route: 0, operation_id: first_id };
        while let Some(&lock) = self.pending.barriers.locks.range(start..).next().filter(|lock| lock.lane == lane) {
            start = if lock.operation_id < first_id {
                BarrierLock { operation_id: first_id, ..lock }
            } else if lock.operation_id < operation_id && Some(lock.route) != route {
                return true;
            } else {
                BarrierLock { route: lock.route + 1, operation_id: first_id, ..lock }
            };
        }
        false
    }

    fn enqueue_marker(&mut self, caller: Caller, marker: Marker, scope: Scope) {
        let operation_id = self.pending.last_id + 1;
        if !self.must_wait(operation_id, &scope, marker.get_dependency()) {
            self.pending.last_id = operation_id;
            return self.pass_stage(caller, operation_id, marker, scope);
        }
        if matches!(marker.kind, MarkerKind::Finish) {
            let predecessor =
                scope.iterate_lanes().find_map(|lane| self.pending.lanes.find_predecessor(lane, operation_id));
            let predecessor = predecessor.and_then(|id| self.pending.operations.get(id));
            if predecessor.is_some_and(|pending| matches!(pending.operation, Operation::Marker(_))) {
                // The payment has ended without waiting.
                self.end_barrier(marker.barrier_id);
                return marker.send_reply();
            }
        } else if let Some(barrier) = self.pending.barriers.by_id.get_mut(&marker.barrier_id) {
            barrier.operation_id = Some(operation_id);
        }
        self.budget.add_usage(caller.account, Pool::Barriers, 1);
        self.push_pending(caller, Operation::Marker(marker), scope, None);
    }

    /// Continues a marker that no earlier call precedes in the stage of `scope`.
    pub(super) fn pass_stage(&mut self, caller: Caller, operation_id: u64, mut marker: Marker, scope: Scope) {
        let (has_policy, is_from_policy) = (self.options.policy.is_some(), self.get_policy_vat() == Some(scope.sender));
        let purse = scope.iterate_purses().next().expect("a marker names a purse");
        if matches!(marker.kind, MarkerKind::PolicyWait) {
            return self.hold_payment(marker.barrier_id, &Scope { stage: Stage::Policy, ..scope });
        }
        if has_policy && scope.stage == Stage::Partitions {
            let mut scope = Scope { stage: Stage::Policy, ..scope };
            if is_from_policy && matches!(marker.kind, MarkerKind::Lock(_, Some(_))) {
                (scope.kind, scope.balance) = (CallKind::Pull, Some(purse));
            }
            return self.enqueue_marker(caller, marker, scope);
        }
        if let MarkerKind::Lock(needs_approval, debit) = &marker.kind {
            let mode = match debit {
                Some(_) => LockMode::Debit,
                None if self.journal.capacity > 0 || self.listeners.contains_key(purse) => LockMode::Exclusive,
                None => LockMode::Shared,
            };
            // As in an ordinary ledger, only the operations that a policy can delay wait for its approval.
            let may_await_policy = has_policy && *needs_approval || is_from_policy;
            for (stage, is_locked) in [(Stage::Partitions, !may_await_policy), (Stage::Policy, has_policy)] {
                if let Some(route) = scope.route.filter(|_| is_locked) {
                    let lane = (stage, purse, scope.sender);
                    self.acquire_barrier_lock(marker.barrier_id, BarrierLock { lane, mode, route, operation_id });
                }
            }
        } else {
            self.end_barrier(marker.barrier_id);
            self.partition.remote_calls.attach_barrier_reply((scope.sender, purse), &mut marker.reply);
        }
        marker.send_reply();
    }
}
