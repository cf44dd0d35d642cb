//! Transfers between purses of different partitions.
//!
//! The source debits and sends the units, and the destination credits or returns them. Until the source knows which, its
//! balance is uncertain, so the operations whose result depends on it wait in the purse's queue.

use alloc::string::String;

use kenvat::rights::{Amount, EntryKind, PurseId, PurseRef};
use kenvat::{Decode, Encode, Error, Reply, Result, Status, get_sender_vat};

use super::{PartitionPeerRef, send_notice};
use crate::LedgerState;
use crate::budget::Caller;
use crate::facets::{Access, Epoch, create_full_facet};
use crate::journal::Details;
use crate::operations::{Operation, Transfer};
use crate::protocol::send_required;

/// The transfers of one purse whose outcome its partition does not know yet.
#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
#[value(positional)]
pub struct InFlightCounts {
    pub outgoing_count: u32,
    /// The calls of `deposit` or `redeem` that went to the partition of their source.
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
}

/// Where a transfer goes in the receiving partition.
#[derive(Clone, Copy, Encode, Decode)]
pub enum Destination {
    Purse(PurseId, Epoch),
    /// A new purse of the caller, with [`Caller::is_delegated`].
    NewPurse(bool),
}

pub fn decode_error((code, message): (u32, String)) -> Error {
    Error::new(Status::from_code(code).unwrap_or(Status::Application), message)
}

impl LedgerState {
    /// Returns whether the result of `operation` depends on a transfer that is in flight.
    pub fn must_wait(&self, operation: &Operation) -> bool {
        let Some(counts) = operation.get_purse().and_then(|purse| self.partition.in_flight.get(purse)) else {
            return false;
        };
        match (operation, operation.get_debit()) {
            // Two purses can pull from each other, so a pull never waits for a deposit.
            (Operation::Pull(..), _) if counts.outgoing_count == 0 => false,
            (Operation::Deposit(..), _) => false,
            (_, Some((source, amount))) => self.check_debit(source, amount).is_err(),
            (_, None) => true,
        }
    }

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
                let details = Details::from_transfer(Some(source.purse), memo.as_deref());
                self.record_entry(EntryKind::Credit, purse, &amount, details);
                reply.send_value(matches!(destination, Destination::NewPurse(_)).then(|| create_full_facet(purse)));
                send_notice(peer.confirm(source.purse));
            }
            Err(error) => {
                let cut_number = self.record_departure(self.partitions.find_index(get_sender_vat()));
                let error = (error.status() as u32, String::from(error.message()));
                send_required(peer.reverse(cut_number, source, amount, error), &mut reply.take().cast());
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
        if !self.pending.operations.is_empty() {
            self.drain_queue(purse);
        }
    }

    /// Without a policy, a deposit is ordered among the operations of its destination. With one, as in an ordinary
    /// ledger, it is ordered only among those of its source.
    pub fn submit_deposit(&mut self, request: DepositRequest, reply: &mut Reply) -> Result {
        if self.options.policy.is_some() {
            return self.send_pull(&request, reply);
        }
        self.submit_operation(Operation::Deposit(request, reply.take()));
        Ok(())
    }

    pub fn execute_deposit(&mut self, request: &DepositRequest, reply: &mut Reply) -> Result {
        self.send_pull(request, reply)?;
        self.partition.in_flight.get_or_insert_with(request.destination, Default::default).deposit_count += 1;
        Ok(())
    }

    fn send_pull(&self, request: &DepositRequest, reply: &mut Reply) -> Result {
        let partition = self.find_remote_source(request.source_object).expect("a local source needs no request");
        self.partitions.get_peer(partition).pull(request).admit_once().forward(reply)
    }

    pub(super) fn start_pull(&mut self, request: DepositRequest, reply: &mut Reply) {
        let DepositRequest { source_object, destination, destination_epoch, amount, needs_approval, memo } = request;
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
        self.submit_operation(match (is_awaited, needs_approval) {
            (true, _) => Operation::Pull(transfer, destination_vat, reply.take()),
            (false, true) => Operation::Transfer(transfer, reply.take()),
            (false, false) => Operation::Redeem(transfer, reply.take()),
        });
    }
}
