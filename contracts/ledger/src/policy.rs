//! Queues the operations of a purse, while they wait for the issuer's policy or for a transfer between partitions.
//!
//! Each request goes to the policy at once, but an approved operation waits for the earlier ones of its purse. An
//! operation that is vetoed, cancelled or timed out has no effect, so it leaves its queue immediately.

use alloc::collections::BTreeSet;

use kenvat::rights::limits::MAX_REASON_BYTES;
use kenvat::rights::{self, PolicyRequest, PurseId};
use kenvat::system::run_as_account;
use kenvat::{Decode, Encode, Error, IdMap, Result, format_error, get_time_us};

use crate::LedgerState;
use crate::budget::{Caller, Pool};
use crate::facets::trim_restriction;
use crate::offers::OfferEntry;
use crate::operations::Operation;
use crate::policy_replacement::check_deletion;

/// The weight of the queued operations that one turn executes. A timer continues with the rest.
const DRAIN_WEIGHT_PER_TURN: u32 = 32;

#[derive(Encode, Decode)]
#[value(positional)]
pub struct PendingOperation {
    pub account: u64,
    pub operation: Operation,
    /// When the wait for the policy ends, or `None` if the operation only waits for earlier ones.
    pub deadline_us: Option<u64>,
    /// Absent in version 1 of the state.
    pub is_delegated: Option<bool>,
}

/// An operation's id is also the id of its call to the policy and of its timer. Ids ascend and are never reused.
#[derive(Default)]
pub struct PendingOperations {
    pub operations: IdMap<PendingOperation>,
    queues: BTreeSet<(PurseId, u64)>,
    /// The entries of `queues` that are an [`Operation::Pull`].
    pulls: BTreeSet<(PurseId, u64)>,
    pub last_id: u64,
}

fn find_first_id(queues: &BTreeSet<(PurseId, u64)>, purse: PurseId) -> Option<u64> {
    queues.range((purse, 0)..).next().filter(|(owner, _)| *owner == purse).map(|&(_, id)| id)
}

impl PendingOperations {
    pub fn insert_operation(&mut self, operation_id: u64, pending: PendingOperation) {
        if let Some(purse) = pending.operation.get_purse() {
            self.queues.insert((purse, operation_id));
            if matches!(pending.operation, Operation::Pull(..)) {
                self.pulls.insert((purse, operation_id));
            }
        }
        self.operations.insert(operation_id, pending);
    }

    /// Returns the id of the oldest pending operation of `purse`.
    pub fn find_oldest(&self, purse: PurseId) -> Option<u64> {
        find_first_id(&self.queues, purse)
    }

    fn is_approved(&self, operation_id: u64) -> bool {
        self.operations.get(operation_id).is_some_and(|pending| pending.deadline_us.is_none())
    }
}

/// Sets a timer on which a pending operation depends. The kernel does not refuse a ledger's timer.
pub fn set_required_timer(timer_id: u64, deadline_us: u64) {
    assert!(kenvat::set_timer(timer_id, deadline_us).is_ok(), "a system timer was refused");
}

/// Returns `None` for an operation that needs no approval.
fn create_policy_request(account: u64, operation: &Operation) -> Option<PolicyRequest> {
    let (kind, agent, destination) = match operation {
        Operation::ReadBalance(..)
        | Operation::Redeem(..)
        | Operation::Close(..)
        | Operation::Deposit(..)
        | Operation::Pull(..)
        | Operation::ReplacePolicy(..) => return None,
        Operation::CreatePurse(_) | Operation::CreateRemotePurse(..) => (rights::Operation::CreatePurse, None, None),
        Operation::Withdraw(..) => (rights::Operation::Withdraw, None, None),
        Operation::Transfer(transfer, _) => (rights::Operation::Transfer, None, Some(transfer.destination)),
        Operation::Offer(request, _) => (rights::Operation::Offer, Some(request.agent.get_vat()), None),
    };
    let (source, amount) = operation.get_debit().map(|(source, amount)| (source.purse, amount.clone())).unzip();
    Some(PolicyRequest { operation: kind, account, source, amount, agent, destination })
}

impl LedgerState {
    #[inline(always)]
    pub fn has_nothing_to_await(&self) -> bool {
        self.options.policy.is_none() && self.partition.in_flight.is_empty() && self.pending.operations.is_empty()
    }

    /// Executes the caller's operation now, or once the policy and the purse's earlier operations allow it.
    #[inline(always)]
    pub fn submit_operation(&mut self, operation: Operation) {
        if self.has_nothing_to_await() {
            self.execute_operation(Caller::from_sender(), operation);
        } else {
            self.enqueue_operation(Caller::from_sender(), operation);
        }
    }

    #[inline(never)]
    fn execute_approved(&mut self, caller: Caller, operation: Operation) {
        self.execute_operation(caller, operation);
    }

    #[inline(never)]
    fn enqueue_operation(&mut self, caller: Caller, mut operation: Operation) {
        let (account, is_delegated) = (caller.account, caller.is_delegated.then_some(true));
        let request = self.options.policy.as_ref().and_then(|_| create_policy_request(account, &operation));
        let purse = operation.get_purse();
        if request.is_none()
            && purse.and_then(|purse| self.pending.find_oldest(purse)).is_none()
            && !self.must_wait(&operation)
        {
            return self.execute_approved(caller, operation);
        }
        let (operation_id, weight) = (self.pending.last_id + 1, operation.get_weight());
        if let Err(error) = self.budget.reserve_usage(caller, Pool::PendingOperations, weight) {
            return operation.send_error(error);
        }
        let deadline_us = match request.map(|request| self.call_policy(operation_id, &request)).transpose() {
            Ok(deadline_us) => deadline_us,
            Err(error) => {
                self.budget.release_usage(account, Pool::PendingOperations, weight);
                return operation.send_error(error);
            }
        };
        if let Operation::Offer(request, _) = &mut operation {
            trim_restriction(&mut request.agent, &["handle_offer", "handle_offer_closed", "handle_settlement_refused"]);
            trim_restriction(&mut request.destination.0, &["deposit"]);
            self.purses[request.source.purse].offers.insert(request.offer_key, OfferEntry::Pending(operation_id));
        }
        self.pending.last_id = operation_id;
        let is_pull = matches!(operation, Operation::Pull(..));
        self.pending.insert_operation(operation_id, PendingOperation { account, operation, deadline_us, is_delegated });
        if let Some(purse) = purse.filter(|_| is_pull) {
            self.drain_queue(purse);
        }
    }

    /// Returns the deadline of the policy's answer.
    fn call_policy(&self, operation_id: u64, request: &PolicyRequest) -> Result<u64> {
        let policy = self.options.policy.as_ref().expect("only a ledger with a policy has requests");
        policy.approve(request).send_with_id(operation_id)?;
        let deadline_us = get_time_us().saturating_add(self.get_policy_timeout_us());
        set_required_timer(operation_id, deadline_us);
        Ok(deadline_us)
    }

    fn remove_pending(&mut self, operation_id: u64) -> Option<PendingOperation> {
        let pending = self.pending.operations.remove(operation_id)?;
        self.budget.release_usage(pending.account, Pool::PendingOperations, pending.operation.get_weight());
        if let Some(deadline_us) = pending.deadline_us {
            kenvat::cancel_timer(operation_id, deadline_us);
        }
        if let Some(purse) = pending.operation.get_purse() {
            self.pending.queues.remove(&(purse, operation_id));
            self.pending.pulls.remove(&(purse, operation_id));
        }
        if let Operation::Offer(request, _) = &pending.operation {
            self.purses[request.source.purse].offers.remove(request.offer_key);
        }
        Some(pending)
    }

    fn execute_pending(&mut self, operation_id: u64) -> u32 {
        let Some(PendingOperation { account, operation, is_delegated, .. }) = self.remove_pending(operation_id) else {
            return 0;
        };
        let caller = Caller { account, is_delegated: is_delegated == Some(true) };
        let weight = operation.get_weight();
        if let Some(Err(error)) =
            operation.get_purse().map(|purse| self.revocations.check_operation(purse, operation_id))
        {
            operation.send_error(error);
            return weight;
        }
        // This turn is usually the issuer's, and one account's flood must not congest the offers of all others.
        run_as_account(account, || self.execute_approved(caller, operation));
        weight
    }

    /// Ends a pending operation with no effect. `answer_caller` uses its right to reply.
    pub fn abort_pending(&mut self, operation_id: u64, answer_caller: impl FnOnce(Operation)) {
        let Some(PendingOperation { operation, .. }) = self.remove_pending(operation_id) else { return };
        let purse = operation.get_purse();
        answer_caller(operation);
        if let Some(purse) = purse {
            self.drain_queue(purse);
        }
    }

    fn fail_pending(&mut self, operation_id: u64, error: Error) {
        self.abort_pending(operation_id, |operation| operation.send_error(error));
    }

    /// Returns the operation of `purse` that can be executed next.
    fn find_ready_operation(&self, purse: PurseId) -> Option<u64> {
        let oldest_id = self.pending.find_oldest(purse)?;
        let oldest = self.pending.operations.get(oldest_id)?;
        if oldest.deadline_us.is_none() && !self.must_wait(&oldest.operation) {
            return Some(oldest_id);
        }
        // The deposit for which the oldest operation waits may itself wait for a pull, which must therefore overtake it.
        let waits_for_deposits = self.partition.in_flight.get(purse)?.outgoing_count == 0;
        find_first_id(&self.pending.pulls, purse).filter(|_| waits_for_deposits)
    }

    /// Calls [`Self::drain_queue`] in a later turn.
    pub fn schedule_drain(&self, purse: PurseId) {
        if let Some(operation_id) = self.find_ready_operation(purse) {
            set_required_timer(operation_id, get_time_us());
        }
    }

    /// Executes the operations of `purse` that wait for nothing any more.
    pub fn drain_queue(&mut self, purse: PurseId) {
        let mut executed_weight = 0;
        while let Some(operation_id) = self.find_ready_operation(purse) {
            if executed_weight >= DRAIN_WEIGHT_PER_TURN {
                return set_required_timer(operation_id, get_time_us());
            }
            executed_weight += self.execute_pending(operation_id);
        }
    }

    /// A reply for an operation that was cancelled or timed out is ignored.
    pub fn handle_policy_reply(&mut self, operation_id: u64, verdict: Result) {
        let Some(pending) = self.pending.operations.get_mut(operation_id) else { return };
        let is_replacement = matches!(pending.operation, Operation::ReplacePolicy(..));
        if let Err(error) = if is_replacement { check_deletion(verdict) } else { verdict } {
            let reason = error.message();
            let reason = &reason[..reason.floor_char_boundary(MAX_REASON_BYTES)];
            return self.fail_pending(operation_id, format_error!(Forbidden, "the issuer's policy refused: {reason}"));
        }
        if let Some(deadline_us) = pending.deadline_us.take() {
            kenvat::cancel_timer(operation_id, deadline_us);
        }
        match pending.operation.get_purse() {
            Some(purse) => self.drain_queue(purse),
            None => _ = self.execute_pending(operation_id),
        }
    }

    /// The timer of an approved operation continues [`Self::drain_queue`]; any other is the policy's deadline.
    pub fn handle_policy_timer(&mut self, operation_id: u64) {
        if self.pending.is_approved(operation_id) {
            return self.handle_policy_reply(operation_id, Ok(()));
        }
        let timeout_us = self.get_policy_timeout_us();
        let error =
            format_error!(Forbidden, "the issuer's policy did not answer within policy_timeout_us {timeout_us}");
        self.fail_pending(operation_id, error);
    }
}
