//! The policy's issues and reads. `approve` may await one, and the ledger cannot tell whether it does.

use kenvat::rights::{Amount, PurseId};
use kenvat::{IdMap, get_time_us};

use super::lanes::Lanes;
use super::{ANY_SENDER, CallKind, Lane, PendingOperation, Scope, Stage};
use crate::operations::Operation;
use crate::policy::set_required_timer;
use crate::{LedgerState, TREASURY};

/// A wait that may block a verdict lasts `policy_timeout_us` divided by this, so that `approve` can await several in sequence.
const DELAY_DIVISOR: u64 = 10;
/// The transfers that one search for a cycle follows.
const MAX_CYCLE_LENGTH: usize = 16;

/// Indexes of the operations in the policy's stage. An import rebuilds them.
#[derive(Default)]
pub struct PolicyCalls {
    /// The policy's reads, in the shared lane of their purse.
    pub(super) reads: Lanes,
    /// Each [`CallKind::DelayedIssue`], in the shared lane of its destination.
    pub(super) delayed_issues: Lanes,
    /// The policy's debits, in the shared lane of their source.
    debits: Lanes,
    /// The payments into the treasury, in their sender's lane of it.
    treasury_payments: Lanes,
    /// How many of the policy's debits of the treasury are no issues.
    other_debit_count: u32,
    /// The units of all its debits of the treasury, and how many of those name each item.
    debited_unit_count: u128,
    debit_count_by_item: IdMap<u32>,
}

fn get_shared_lane(purse: PurseId) -> Lane {
    (Stage::Policy, purse, ANY_SENDER)
}

impl PolicyCalls {
    /// Adds an operation to the indexes if it `is_waiting`, and otherwise removes it.
    pub(super) fn update_indexes(&mut self, operation_id: u64, pending: &PendingOperation, is_waiting: bool) {
        let Some(scope) = pending.scope.filter(|scope| scope.stage == Stage::Policy) else { return };
        let update_lane = if is_waiting { Lanes::insert_call } else { Lanes::remove_call };
        if scope.balance != Some(TREASURY) && scope.iterate_purses().any(|purse| purse == TREASURY) {
            update_lane(&mut self.treasury_payments, (Stage::Policy, TREASURY, scope.sender), operation_id);
        }
        if !scope.kind.is_pull() {
            return;
        }
        if let Operation::ReadBalance(purse, _) = pending.operation {
            update_lane(&mut self.reads, get_shared_lane(purse), operation_id);
        }
        if let Some(destination) = scope.get_delayed_destination() {
            update_lane(&mut self.delayed_issues, get_shared_lane(destination), operation_id);
        }
        if let Some((source, amount)) = pending.operation.get_debit()
            && scope.sender != ANY_SENDER
        {
            update_lane(&mut self.debits, get_shared_lane(source.purse), operation_id);
            if source.purse == TREASURY {
                self.count_debit(scope.kind, amount, if is_waiting { 1 } else { -1 });
            }
        }
    }

    fn count_debit(&mut self, kind: CallKind, amount: &Amount, sign: i32) {
        if !kind.is_issue() {
            self.other_debit_count = self.other_debit_count.wrapping_add_signed(sign);
        }
        if let Amount::Units(unit_count) = *amount {
            let change = i128::from(sign) * i128::from(unit_count);
            self.debited_unit_count = self.debited_unit_count.wrapping_add_signed(change);
        }
        for &item in amount.items() {
            let debit_count = self.debit_count_by_item.get_or_insert_with(item, || 0);
            *debit_count = debit_count.wrapping_add_signed(sign);
            if *debit_count == 0 {
                self.debit_count_by_item.remove(item);
            }
        }
    }
}

/// A read of the policy that waits for the verdict on a transfer from its purse.
#[derive(Clone, Copy)]
struct BlockedRead {
    read_id: u64,
    transfer_id: u64,
    destination: PurseId,
    deadline_us: u64,
    /// Whether no earlier debit of the purse is the policy's.
    can_overtake: bool,
}

impl LedgerState {
    /// Returns the kind of a new `issue` of `amount` by the vat `policy`.
    pub fn classify_policy_issue(&self, policy: u64, amount: &Amount) -> CallKind {
        let calls = &self.pending.policy_calls;
        let lacks_funds = calls.other_debit_count > 0
            && match amount {
                Amount::Units(unit_count) => {
                    calls.debited_unit_count + u128::from(*unit_count) > self.purses[TREASURY].unit_count.into()
                }
                Amount::Items(items) => items.iter().any(|&item| calls.debit_count_by_item.contains_key(item)),
            };
        let follows_delayed_issue = !calls.delayed_issues.is_empty();
        if !lacks_funds && !follows_delayed_issue && calls.reads.find_oldest(get_shared_lane(TREASURY)).is_none() {
            return CallKind::PolicyIssue;
        }
        // The earlier debits can wait for such a payment, whose verdict may await a debit of any purse but its source.
        let lane = (Stage::Policy, TREASURY, policy);
        let has_payment = calls.treasury_payments.find_oldest(lane).is_some()
            || [true, false].into_iter().any(|is_exclusive| self.pending.locks.contains_lock(lane, is_exclusive));
        CallKind::DelayedIssue(lacks_funds && !has_payment)
    }

    /// Keeps the operation that was just queued from blocking a verdict that awaits it.
    pub(super) fn limit_policy_wait(&mut self, operation_id: u64, scope: &Scope) {
        if scope.get_delayed_destination().is_some() {
            self.set_delay_timer(operation_id);
        }
        self.break_read_cycle(operation_id, scope);
    }

    pub(super) fn set_delay_timer(&self, operation_id: u64) {
        set_required_timer(operation_id, get_time_us().saturating_add(self.get_policy_timeout_us() / DELAY_DIVISOR));
    }

    /// Handles the timer of an operation, if it is a [`CallKind::DelayedIssue`].
    pub fn end_issue_delay(&mut self, operation_id: u64) {
        if let Some(scope) = self.pending.operations.get_mut(operation_id).and_then(|pending| pending.scope.as_mut())
            && let Some(destination) = scope.get_delayed_destination()
        {
            // With a transfer in flight, the earlier calls wait for another partition.
            let keeps_order =
                scope.kind == CallKind::DelayedIssue(true) || self.partition.in_flight.contains_key(TREASURY);
            scope.kind = if keeps_order { CallKind::OrderedIssue } else { CallKind::PolicyIssue };
            self.pending.policy_calls.delayed_issues.remove_call(get_shared_lane(destination), operation_id);
            self.pending.wake_purse(destination);
        }
    }

    fn find_blocked_read(&self, purse: PurseId) -> Option<BlockedRead> {
        let read_id = self.pending.policy_calls.reads.find_oldest(get_shared_lane(purse))?;
        let transfer_id = self.pending.lanes.find_oldest(get_shared_lane(purse))?;
        let PendingOperation { operation, deadline_us, .. } = self.pending.operations.get(transfer_id)?;
        let Operation::Transfer(transfer, _) = operation else { return None };
        Some(BlockedRead {
            read_id,
            transfer_id,
            destination: transfer.destination,
            deadline_us: (*deadline_us)?,
            can_overtake: !self.pending.policy_calls.debits.has_earlier_call(get_shared_lane(purse), read_id),
        })
    }

    /// Purses can pay each other in a cycle while `approve` reads each destination. If the waiting operation is such a read,
    /// this lets the one behind the newest transfer run.
    ///
    /// A cycle that leaves the partition, or exceeds [`MAX_CYCLE_LENGTH`], is assumed after half of `policy_timeout_us`.
    pub(super) fn break_read_cycle(&mut self, operation_id: u64, scope: &Scope) {
        let Some(purse) = scope.balance.filter(|_| scope.kind == CallKind::Pull) else { return };
        let Some(first) = self.find_blocked_read(purse).filter(|read| read.read_id == operation_id) else { return };
        let (mut read, mut newest) = (first, None::<BlockedRead>);
        for length in 1.. {
            if read.can_overtake && newest.is_none_or(|newest| newest.transfer_id < read.transfer_id) {
                newest = Some(read);
            }
            let leaves_partition = length == 1 && self.partitions.find_remote_partition(read.destination).is_some();
            if read.destination == purse || leaves_partition || length == MAX_CYCLE_LENGTH {
                break;
            }
            let Some(next_read) = self.find_blocked_read(read.destination) else { return };
            read = next_read;
        }
        let Some(BlockedRead { read_id, deadline_us, .. }) = newest else { return };
        let overdue_us = deadline_us.saturating_sub(self.get_policy_timeout_us() / 2);
        if read.destination != purse && get_time_us() < overdue_us {
            return set_required_timer(operation_id, overdue_us);
        }
        if let Some(scope) = self.pending.operations.get_mut(read_id).and_then(|pending| pending.scope.as_mut()) {
            scope.kind = CallKind::OvertakingRead;
            self.pending.wake_operation(read_id);
            self.pending.schedule_drain();
        }
    }
}
