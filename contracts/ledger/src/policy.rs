//! Asks the issuer's policy, and queues the operations that wait for it.
//!
//! Each request goes to the policy at once, but an approved operation waits for the earlier ones of its purses. An
//! operation that is vetoed, cancelled or timed out has no effect, so it leaves its queue immediately.

use alloc::format;

use kenvat::rights::limits::MAX_REASON_BYTES;
use kenvat::rights::{self, PolicyRef, PolicyRequest};
use kenvat::{Error, Result, Role, Status, ensure, format_error, get_sender_vat, get_time_us};

use crate::budget::{Caller, check_ledger_bytes};
use crate::facets::trim_restriction;
use crate::failures::FinalFailure;
use crate::offers::OfferEntry;
use crate::operations::Operation;
use crate::policy_replacement::check_deletion;
use crate::queue::{ANY_SENDER, CallKind, POLICY_REPLACEMENTS, Scope, Stage};
use crate::{LedgerState, TREASURY};

/// Sets a timer on which a pending operation depends. The kernel does not refuse a ledger's timer.
pub fn set_required_timer(timer_id: u64, deadline_us: u64) {
    assert!(kenvat::set_timer(timer_id, deadline_us).is_ok(), "a system timer was refused");
}

/// A call to a client succeeds as soon as it is saved, so a client's object would approve everything.
pub fn check_policy(policy: &PolicyRef) -> Result {
    ensure!(
        !policy.has_role(Role::Session),
        InvalidArgument,
        "`policy` must be an object of a contract, not of a client"
    );
    Ok(())
}

/// Returns `None` for an operation that needs no approval.
fn create_policy_request(account: u64, operation: &Operation) -> Option<PolicyRequest> {
    let (kind, agent, destination) = match operation {
        Operation::CreatePurse(_) | Operation::CreateRemotePurse(..) => (rights::Operation::CreatePurse, None, None),
        Operation::Withdraw(..) => (rights::Operation::Withdraw, None, None),
        Operation::Transfer(transfer, _) => (rights::Operation::Transfer, None, Some(transfer.destination)),
        Operation::Offer(request, _) => (rights::Operation::Offer, Some(request.agent.get_vat()), None),
        _ => return None,
    };
    let (source, amount) = operation.get_debit().map(|(source, amount)| (source.purse, amount.clone())).unzip();
    Some(PolicyRequest { operation: kind, account, source, amount, agent, destination })
}

/// Converts the error of `approve` into that of its operation.
fn convert_policy_error(error: Error) -> Error {
    let reason = &error.message()[..error.message().floor_char_boundary(MAX_REASON_BYTES)];
    match error.status() {
        Status::Overloaded => Error::new(Status::Overloaded, reason),
        // The call has not reached the policy. A policy that passes on the error of its own call names another vat.
        Status::VatDeleted | Status::VatSuspended if reason.starts_with(&format!("vat {} ", get_sender_vat())) => {
            format_error!(Forbidden, "no verdict, because the vat of the issuer's policy refused the call: {reason}")
        }
        _ => FinalFailure::PolicyVeto.create_error(format_args!("{reason}")),
    }
}

impl LedgerState {
    /// Executes the caller's operation now, or once the policy and the earlier operations of its purses allow it.
    #[inline(always)]
    pub fn submit_operation(&mut self, operation: Operation) {
        if self.options.policy.is_none() {
            self.execute_operation(Caller::from_sender(), operation);
        } else {
            self.submit_to_policy(operation);
        }
    }

    #[inline(never)]
    fn submit_to_policy(&mut self, operation: Operation) {
        let (mut scope, mut sender) = (self.create_scope(&operation), get_sender_vat());
        if Some(sender) == self.get_policy_vat() && scope.balance.is_some() {
            // The policy may read a purse to decide on a transfer, even its own, for which other calls of that purse wait.
            (scope.kind, sender) = match operation {
                Operation::ReadBalance(..) => (CallKind::Pull, ANY_SENDER),
                Operation::Issue(..) => (CallKind::PolicyIssue, sender),
                _ => (CallKind::Pull, sender),
            };
        }
        let scope = self.complete_scope(scope, sender);
        self.enqueue_operation(Caller::from_sender(), operation, scope);
    }

    /// Returns the scope of `operation`, without its sender.
    pub fn create_scope(&self, operation: &Operation) -> Scope {
        let stage = if self.options.policy.is_some() { Stage::Policy } else { Stage::Partitions };
        let balance = operation.get_purse();
        let (kind, purses) = match operation {
            Operation::Transfer(transfer, _) | Operation::Redeem(transfer, _) | Operation::Issue(transfer, ..) => {
                (CallKind::Ordinary, (balance, Some(transfer.destination)))
            }
            Operation::Pull(..) => (CallKind::Pull, (balance, None)),
            Operation::Deposit(request, ..) => (
                CallKind::from_remote_source(request.source_object),
                (Some(request.destination), Some(request.get_source_record())),
            ),
            Operation::ReplacePolicy(..) => {
                return Scope {
                    stage,
                    sender: POLICY_REPLACEMENTS,
                    purses: (Some(TREASURY), None),
                    ..Scope::default()
                };
            }
            _ => (CallKind::Ordinary, (balance, None)),
        };
        Scope { stage, kind, balance, purses, ..Scope::default() }
    }

    #[inline(never)]
    pub fn execute_approved(&mut self, caller: Caller, operation: Operation) {
        self.execute_operation(caller, operation);
    }

    #[inline(never)]
    pub fn enqueue_operation(&mut self, caller: Caller, mut operation: Operation, scope: Scope) {
        let operation_id = self.pending.last_id + 1;
        let request = self.options.policy.as_ref().and_then(|_| create_policy_request(caller.account, &operation));
        if request.is_none() && !self.must_wait(operation_id, &scope, operation.get_dependency()) {
            return self.execute_approved(caller, operation);
        }
        // Moving items can grow the heap, in a later turn that the kernel does not limit to a token's half.
        if caller.is_delegated
            && operation.get_debit().is_some_and(|(_, amount)| !amount.items().is_empty())
            && let Err(error) = check_ledger_bytes(caller)
        {
            return operation.send_error(error);
        }
        let (pool, weight) = (self.get_pending_pool(&operation), operation.get_weight());
        if let Err(error) = self.budget.reserve_usage(caller, pool, weight) {
            return operation.send_error(error);
        }
        let deadline_us = match request.map(|request| self.call_policy(operation_id, &request)).transpose() {
            Ok(deadline_us) => deadline_us,
            Err(error) => {
                self.budget.release_usage(caller.account, pool, weight);
                return operation.send_error(error);
            }
        };
        if let Operation::Offer(request, _) = &mut operation {
            trim_restriction(&mut request.agent, &["handle_offer", "handle_offer_closed", "handle_settlement_refused"]);
            trim_restriction(&mut request.destination.0, &["deposit"]);
            self.purses[request.source.purse].offers.insert(request.offer_key, OfferEntry::Pending(operation_id));
        }
        self.push_pending(caller, operation, scope, deadline_us);
    }

    /// Returns the deadline of the policy's answer.
    fn call_policy(&self, operation_id: u64, request: &PolicyRequest) -> Result<u64> {
        let policy = self.options.policy.as_ref().expect("only a ledger with a policy has requests");
        policy.approve(request).send_with_id(operation_id)?;
        let deadline_us = get_time_us().saturating_add(self.get_policy_timeout_us());
        set_required_timer(operation_id, deadline_us);
        Ok(deadline_us)
    }

    /// A reply for an operation that was cancelled or timed out is ignored.
    pub fn handle_policy_reply(&mut self, operation_id: u64, verdict: Result) {
        let Some(pending) = self.pending.operations.get(operation_id) else { return };
        let is_replacement = matches!(pending.operation, Operation::ReplacePolicy(..));
        if let Err(error) = if is_replacement { check_deletion(verdict) } else { verdict } {
            return self.fail_pending(operation_id, convert_policy_error(error));
        }
        if let Some(purse) = pending.operation.get_purse() {
            self.pending.wake_purse(purse);
        }
        self.pending.end_policy_wait(operation_id);
        self.pending.wake_operation(operation_id);
        self.drain_queue();
    }

    /// The timer of an operation that awaits the policy is its deadline. Any other wakes its operation.
    pub fn handle_operation_timer(&mut self, operation_id: u64) {
        if self.pending.operations.get(operation_id).is_some_and(|pending| pending.deadline_us.is_none()) {
            return self.handle_policy_reply(operation_id, Ok(()));
        }
        let timeout_us = self.get_policy_timeout_us();
        let error = FinalFailure::PolicyTimeout.create_error(format_args!("policy_timeout_us {timeout_us}"));
        self.fail_pending(operation_id, error);
    }
}
