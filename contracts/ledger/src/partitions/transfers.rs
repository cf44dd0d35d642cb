//! Transfers between purses of different partitions.
//!
//! The source debits and sends the units, and the destination credits or returns them. Until the source knows which, its
//! balance is uncertain, so the calls whose result depends on it wait in the [queue](crate::queue).

use alloc::string::String;

use kenvat::rights::{Amount, EntryKind, PurseId, PurseRef};
use kenvat::{Decode, Encode, Error, Reply, Result, Status, get_sender_vat};

use super::{PartitionPeerRef, Purpose, send_notice};
use crate::LedgerState;
use crate::budget::{Caller, Pool};
use crate::facets::{Access, Epoch, create_full_facet, get_record_id};
use crate::journal::Details;
use crate::operations::{Operation, Transfer};
use crate::protocol::send_required;
use crate::queue::{ALL_CALLS, CallKind, Lock, PurseGroup, Scope, Stage};

/// The transfers of one purse whose outcome its partition does not know yet.
#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
#[value(positional)]
pub struct InFlightCounts {
    pub outgoing_count: u32,
    /// The calls of `deposit` or `redeem` that the code of 0.2.0 passed to the partition of their source.
    pub deposit_count: u32,
}

/// A transfer that was requested at its destination, from a source in another partition.
#[derive(Encode, Decode)]
#[value(positional)]
pub struct DepositRequest {
    /// The object id of the source's facet, which only its own partition can resolve.
    pub source_object: u64,
    pub destination: PurseId,
    pub destination_epoch: Epoch,
    pub amount: Amount,
    pub needs_approval: bool,
    pub memo: Option<String>,
    /// [`Caller::is_delegated`], which the code of 0.2.0 neither sends nor takes.
    pub is_delegated: Option<bool>,
    /// The remote call of a redemption, if its partition must hear that it awaits the policy. The code of 0.2.0 lacks it too.
    pub call_id: Option<u64>,
}

impl DepositRequest {
    /// Returns the id of the source's purse or spending facet.
    pub fn get_source_record(&self) -> PurseId {
        get_record_id(self.source_object)
    }
}

/// Where a transfer goes in the receiving partition.
#[derive(Clone, Copy, Encode, Decode)]
pub enum Destination {
    Purse(PurseId, Epoch),
    /// A new purse of the caller, with [`Caller::is_delegated`].
    NewPurse(bool),
}

fn encode_error(error: &Error) -> (u32, String) {
    (error.status() as u32, error.message().into())
}

pub fn decode_error((code, message): (u32, String)) -> Error {
    Error::new(Status::from_code(code).unwrap_or(Status::Application), message)
}

impl LedgerState {
    /// Debits `source` and sends the units to `partition`.
    pub fn send_transfer<T>(
        &mut self,
        (source, amount, memo): (Access, &Amount, Option<&str>),
        (partition, destination): (u32, Destination),
        reply: &mut Reply<T>,
    ) -> Result {
        self.check_debit(source, amount)?;
        let (peer, cut_number) = (self.partitions.get_peer(partition), self.record_departure(partition));
        let arguments = (cut_number, source, destination, amount, memo);
        peer.create_request("receive", arguments).admit_once().forward(reply)?;
        self.apply_debit(source, amount);
        let counterparty = if let Destination::Purse(purse, _) = destination { Some(purse) } else { None };
        self.record_entry(EntryKind::Debit, source.purse, amount, Details::from_transfer(counterparty, memo));
        self.partition.in_flight.get_or_insert_with(source.purse, Default::default).outgoing_count += 1;
        Ok(())
    }

    pub(super) fn receive_transfer(
        &mut self,
        source: Access,
        destination: Destination,
        amount: Amount,
        mut memo: Option<String>,
        reply: &mut Reply<Option<PurseRef>>,
    ) {
        let result = match destination {
            Destination::Purse(purse, epoch) => {
                let transfer = Transfer::new(source, (purse, epoch), amount.clone(), memo);
                let result = self.announce_deposit(&transfer).map(|()| purse);
                memo = transfer.memo;
                result
            }
            Destination::NewPurse(is_delegated) => self.insert_purse(Caller { is_delegated, ..Caller::from_sender() }),
        };
        let peer = PartitionPeerRef::from_vat(get_sender_vat());
        match result {
            Ok(purse) => {
                self.apply_credit(purse, &amount);
                self.partition.remote_calls.record_credit(reply);
                let details = Details::from_transfer(Some(source.purse), memo.as_deref());
                self.record_entry(EntryKind::Credit, purse, &amount, details);
                reply.send_value(matches!(destination, Destination::NewPurse(_)).then(|| create_full_facet(purse)));
                send_notice(peer.confirm(source.purse));
            }
            Err(error) => {
                let cut_number = self.record_departure(self.partitions.find_index(get_sender_vat()));
                send_required(peer.reverse(cut_number, source, amount, encode_error(&error)), &mut reply.take().cast());
            }
        }
    }

    /// Decrements one count of `purse`, and executes the operations that waited for it.
    pub(super) fn end_in_flight(&mut self, purse: PurseId, select_count: fn(&mut InFlightCounts) -> &mut u32) {
        let Some(counts) = self.partition.in_flight.get_mut(purse) else { return };
        *select_count(counts) = select_count(counts).saturating_sub(1);
        if *counts == InFlightCounts::default() {
            self.partition.in_flight.remove(purse);
        }
        self.pending.wake_purse(purse);
        self.drain_queue();
    }

    /// Answers a transfer that has failed at its source. An ordinary ledger would have refused a closed or revoked
    /// destination first, so the partition of the destination chooses the error.
    #[cold]
    pub fn fail_transfer(&self, transfer: &Transfer, error: Error, reply: &mut Reply) {
        let (destination, epoch) = (transfer.destination, transfer.destination_epoch.unwrap_or(0));
        if let Some(partition) = self.partitions.find_remote_partition(destination)
            && self.partition.peers.is_current(partition)
            && matches!(error.status(), Status::InvalidArgument | Status::Forbidden)
            && reply.is_expected()
        {
            let (peer, error) = (self.partitions.get_peer(partition), encode_error(&error));
            if peer.refuse_transfer(destination, epoch, error).admit_once().forward(reply).is_ok() {
                return;
            }
        }
        reply.send_error(error);
    }

    pub fn submit_deposit(&mut self, request: DepositRequest, reply: &mut Reply) -> Result {
        self.submit_operation(Operation::Deposit(request, reply.take(), Some(get_sender_vat())));
        Ok(())
    }

    /// Asks the partition of the source for the transfer. Until it has ended, the later calls of `sender` that name one of
    /// its purses wait. For [`crate::queue::ANY_SENDER`], those are the calls that need the balance of the destination.
    pub fn execute_deposit(
        &mut self,
        caller: Caller,
        sender: u64,
        mut request: DepositRequest,
        reply: &mut Reply,
    ) -> Result {
        let partition = self.find_remote_source(request.source_object).expect("a local source needs no request");
        request.is_delegated = (caller.is_delegated && self.partition.peers.is_current(partition)).then_some(true);
        let has_policy = self.options.policy.is_some();
        // As in an ordinary ledger, only the operations that a policy can delay wait for its approval. The policy's own
        // redemption can wait at its source for a verdict that needs the policy's later calls.
        let may_await_policy = has_policy && request.needs_approval || self.get_policy_vat() == Some(sender);
        let call_id = self.partition.remote_calls.get_next_id();
        request.call_id =
            (has_policy && !may_await_policy && self.partition.peers.is_current(partition)).then_some(call_id.0);
        self.budget.check_usage(caller, Pool::DeferredCalls, 1)?;
        self.partitions.get_peer(partition).pull(&request).admit_once().forward(&mut call_id.create_reply::<()>())?;
        let is_order_visible = self.journal.capacity > 0 || self.listeners.contains_key(request.destination);
        let stages = [(Stage::Partitions, !may_await_policy), (Stage::Policy, has_policy)];
        let source = match CallKind::from_remote_source(request.source_object) {
            CallKind::FacetDeposit(tag) => PurseGroup(partition, tag).get_facet_deposits(),
            _ => request.get_source_record(),
        };
        let purses = [(request.destination, is_order_visible), (source, false), (ALL_CALLS, false)];
        // Only a ledger change waits in this lane, and it has a timeout.
        let change_lock = (may_await_policy && !request.needs_approval)
            .then_some(Lock { lane: (Stage::Partitions, ALL_CALLS, sender), is_exclusive: false });
        let locks = stages.into_iter().filter(|&(_, is_locked)| is_locked).flat_map(|(stage, _)| {
            purses.map(|(purse, is_exclusive)| Lock { lane: (stage, purse, sender), is_exclusive })
        });
        let locks = locks.chain(change_lock);
        let purpose = Purpose::Deposit(Some((request.destination, request.destination_epoch)));
        self.start_remote_call((caller.account, purpose), 1, locks.collect(), reply.take());
        Ok(())
    }

    pub(super) fn start_pull(&mut self, request: DepositRequest, reply: &mut Reply) {
        let DepositRequest {
            source_object,
            destination,
            destination_epoch,
            amount,
            needs_approval,
            memo,
            is_delegated,
            call_id,
        } = request;
        let (destination_vat, is_awaited) = (get_sender_vat(), self.options.policy.is_none());
        let transfer = match self.resolve_source(source_object) {
            Ok(source) => Transfer::new(source, (destination, destination_epoch), amount, memo),
            Err(error) => {
                if is_awaited {
                    send_notice(PartitionPeerRef::from_vat(destination_vat).end_deposit(destination));
                }
                return reply.send_error(error);
            }
        };
        let operation = match (is_awaited, needs_approval) {
            (true, _) => Operation::Pull(transfer, destination_vat, reply.take()),
            (false, true) => Operation::Transfer(transfer, reply.take()),
            (false, false) => Operation::Redeem(transfer, reply.take()),
        };
        let scope = Scope { kind: CallKind::Pull, ..self.create_scope(&operation) };
        if let Some(call_id) = call_id
            && self.partition.peers.is_current(self.partitions.find_index(destination_vat))
            && scope.balance.is_some_and(|purse| self.pending.awaits_verdict(purse))
            && self.must_wait(self.pending.last_id + 1, &scope, operation.get_dependency())
        {
            send_notice(PartitionPeerRef::from_vat(destination_vat).report_policy_wait(call_id));
        }
        self.enqueue_operation(
            Caller { is_delegated: is_delegated == Some(true), ..Caller::from_sender() },
            operation,
            scope,
        );
    }
}
