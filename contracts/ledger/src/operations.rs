//! The operations that keep their order per purse and that a policy or another partition may delay.

use alloc::string::String;

use kenvat::rights::{Amount, Deposit, EntryKind, PurseId, PurseRef, Receipt};
use kenvat::system::get_own_call_id;
use kenvat::{Decode, Encode, Error, Reply, Result, Status};

use crate::LedgerState;
use crate::budget::{Caller, weigh_amount, weigh_bytes};
use crate::facets::{Access, Epoch, create_closed_error, create_full_facet};
use crate::journal::Details;
use crate::offers::OfferRequest;
use crate::partitions::{DepositRequest, Destination, PartitionPeerRef, send_notice};
use crate::policy_replacement::PolicyReplacement;
use crate::queue::{ANY_SENDER, DeferredCall, Dependency};

#[derive(Encode, Decode)]
#[value(positional)]
pub struct Transfer {
    pub source: Access,
    pub destination: PurseId,
    pub amount: Amount,
    pub memo: Option<String>,
    /// The epoch in the reference to `destination`. Absent stands for 0.
    pub destination_epoch: Option<Epoch>,
}

impl Transfer {
    pub fn new(source: Access, (destination, epoch): (PurseId, Epoch), amount: Amount, memo: Option<String>) -> Self {
        Self { source, destination, amount, memo, destination_epoch: Some(epoch) }
    }
}

/// A request, with the right to answer it.
#[derive(Encode, Decode)]
pub enum Operation {
    ReadBalance(PurseId, Reply<Amount>),
    CreatePurse(Reply<PurseRef>),
    /// The last field is the partition of the new purse, unless that is this one.
    Withdraw(Access, Amount, Reply<PurseRef>, Option<u32>),
    Transfer(Transfer, Reply),
    /// A transfer by the mint, which needs no approval.
    Redeem(Transfer, Reply),
    Offer(OfferRequest, Reply<Receipt>),
    CreateRemotePurse(u32, Reply<PurseRef>),
    /// Only a state up to version 4 has it.
    Close(PurseId, Reply),
    /// Asks another partition for a transfer into a purse of this one. The last field is the sender of the call, which a state
    /// up to version 4 lacks.
    Deposit(DepositRequest, Reply, Option<u64>),
    /// The transfer of a `Deposit`, with the vat that waits for its end.
    Pull(Transfer, u64, Reply),
    /// Waits for the proof that the policy is deleted, not for its approval.
    ReplacePolicy(PolicyReplacement, Reply),
    /// A call whose arguments are checked once it has stopped waiting.
    Call(DeferredCall),
    /// With the metadata of its items. It needs no approval.
    Issue(Transfer, Reply, Option<String>),
}

impl Operation {
    /// Returns the source and the amount of a debit.
    pub fn get_debit(&self) -> Option<(Access, &Amount)> {
        match self {
            Self::ReadBalance(..)
            | Self::CreatePurse(_)
            | Self::CreateRemotePurse(..)
            | Self::Close(..)
            | Self::Deposit(..)
            | Self::ReplacePolicy(..)
            | Self::Call(_) => None,
            Self::Withdraw(source, amount, ..) => Some((*source, amount)),
            Self::Transfer(transfer, _)
            | Self::Redeem(transfer, _)
            | Self::Pull(transfer, ..)
            | Self::Issue(transfer, ..) => Some((transfer.source, &transfer.amount)),
            Self::Offer(request, _) => Some((request.source, &request.terms.give)),
        }
    }

    pub fn asks_policy(&self) -> bool {
        let creates_purse = matches!(self, Self::CreatePurse(_) | Self::CreateRemotePurse(..) | Self::Withdraw(..));
        creates_purse || matches!(self, Self::Transfer(..) | Self::Offer(..) | Self::ReplacePolicy(..))
    }

    pub fn get_dependency(&self) -> Dependency<'_> {
        match self {
            Self::Call(call) => call.get_dependency(),
            Self::ReadBalance(..) | Self::Close(..) | Self::Deposit(.., None) => Dependency::Balance,
            _ => self.get_debit().map_or(Dependency::None, |(source, amount)| Dependency::Funds(source, amount)),
        }
    }

    /// Returns the purse whose balance a decoded operation reads or debits.
    pub fn get_purse(&self) -> Option<PurseId> {
        match self {
            Self::ReadBalance(purse, _) | Self::Close(purse, _) => Some(*purse),
            // Without a sender, only the lane of the balance keeps its order.
            Self::Deposit(request, _, None) => Some(request.destination),
            _ => self.get_debit().map(|(source, _)| source.purse),
        }
    }

    /// Returns the weight of the operation while it waits.
    ///
    /// A large one weighs far more than its memory, because the allocator keeps the peak of each size class.
    pub fn get_weight(&self) -> u32 {
        1 + match self {
            Self::Offer(OfferRequest { terms, .. }, _) => {
                weigh_amount(&terms.give) + weigh_amount(&terms.want) + weigh_bytes(terms.data.as_bytes())
            }
            Self::Transfer(Transfer { amount, memo, .. }, _)
            | Self::Pull(Transfer { amount, memo, .. }, ..)
            | Self::Issue(Transfer { amount, .. }, _, memo)
            | Self::Deposit(DepositRequest { amount, memo, .. }, ..) => {
                weigh_amount(amount) + weigh_bytes(memo.as_deref().unwrap_or_default().as_bytes())
            }
            Self::Call(call) => call.get_weight(),
            _ => self.get_debit().map_or(0, |(_, amount)| weigh_amount(amount)),
        }
    }

    pub fn send_error(self, error: Error) {
        match self {
            Self::ReadBalance(_, mut reply) => reply.send_error(error),
            Self::CreatePurse(mut reply)
            | Self::CreateRemotePurse(_, mut reply)
            | Self::Withdraw(_, _, mut reply, _) => {
                reply.send_error(error);
            }
            Self::Transfer(_, mut reply)
            | Self::Redeem(_, mut reply)
            | Self::Issue(_, mut reply, _)
            | Self::Close(_, mut reply)
            | Self::Deposit(_, mut reply, _)
            | Self::ReplacePolicy(_, mut reply) => reply.send_error(error),
            Self::Offer(_, mut reply) => reply.send_error(error),
            Self::Call(call) => call.into_call().take_reply().send_error(error),
            Self::Pull(transfer, destination_vat, mut reply) => {
                reply.send_error(error);
                send_notice(PartitionPeerRef::from_vat(destination_vat).end_deposit(transfer.destination));
            }
        }
    }
}

impl LedgerState {
    /// Performs an operation of `caller`, and answers it or passes its right to reply on.
    #[inline(always)]
    pub fn execute_operation(&mut self, caller: Caller, operation: Operation) {
        match operation {
            Operation::ReadBalance(purse, mut reply) => reply.send_result(self.read_balance(purse)),
            Operation::CreatePurse(mut reply) => reply.send_result(self.insert_purse(caller).map(create_full_facet)),
            Operation::CreateRemotePurse(partition, mut reply) => {
                let result = self
                    .partitions
                    .get_peer(partition)
                    .create_purse(caller.is_delegated)
                    .admit_once()
                    .forward(&mut reply);
                reply.send_if_error(result);
            }
            Operation::Withdraw(source, amount, mut reply, None) => {
                reply.send_result(self.execute_withdrawal(caller, source, &amount));
            }
            Operation::Withdraw(source, amount, mut reply, Some(partition)) => {
                let result = self.send_transfer(
                    (source, &amount, None),
                    (partition, Destination::NewPurse(caller.is_delegated)),
                    &mut reply,
                );
                reply.send_if_error(result);
            }
            Operation::Transfer(transfer, reply)
            | Operation::Redeem(transfer, reply)
            | Operation::Issue(transfer, reply, None) => self.execute_transfer(&transfer, reply),
            // Only items have metadata, and their ledger has no other partition.
            Operation::Issue(transfer, mut reply, Some(text)) => {
                let result = self.metadata.check_insertion(transfer.amount.items(), &text);
                reply.send_result(result.and_then(|()| self.execute_issue(&transfer, Some(&text))));
            }
            Operation::Offer(request, mut reply) => {
                let (purse, offer_key, call_id) = (request.source.purse, request.offer_key, get_own_call_id(&reply));
                let result = self.create_hold(caller, request, &mut reply);
                if let (Ok(()), Some(call_id)) = (&result, call_id) {
                    self.request_acceptance(call_id, purse, offer_key);
                }
                reply.send_if_error(result);
            }
            Operation::Close(purse, mut reply) => reply.send_result(self.close_purse(purse)),
            Operation::Deposit(request, mut reply, sender) => {
                let result = self.execute_deposit(caller, sender.unwrap_or(ANY_SENDER), request, &mut reply);
                reply.send_if_error(result);
            }
            Operation::Call(_) => unreachable!("a deferred call is served by its method"),
            Operation::ReplacePolicy(replacement, mut reply) => self.execute_replacement(replacement, &mut reply),
            Operation::Pull(transfer, destination_vat, reply) => {
                self.execute_transfer(&transfer, reply);
                send_notice(PartitionPeerRef::from_vat(destination_vat).end_deposit(transfer.destination));
            }
        }
    }

    fn execute_withdrawal(&mut self, caller: Caller, source: Access, amount: &Amount) -> Result<PurseRef> {
        self.check_debit(source, amount)?;
        let purse = self.insert_purse(caller)?;
        self.move_amount(source, purse, amount, None);
        Ok(create_full_facet(purse))
    }

    /// Moves an amount that [`Self::check_debit`] accepted to a purse of this partition.
    #[inline(always)]
    fn move_amount(&mut self, source: Access, destination: PurseId, amount: &Amount, memo: Option<&str>) {
        self.apply_debit(source, amount);
        self.record_entry(EntryKind::Debit, source.purse, amount, Details::from_transfer(Some(destination), memo));
        self.apply_credit(destination, amount);
        self.record_entry(EntryKind::Credit, destination, amount, Details::from_transfer(Some(source.purse), memo));
    }

    fn execute_transfer(&mut self, transfer: &Transfer, mut reply: Reply) {
        let Transfer { source, destination, ref amount, ref memo, destination_epoch } = *transfer;
        match self.partitions.find_remote_partition(destination) {
            None => reply.send_result(self.execute_local_transfer(transfer)),
            Some(partition) => {
                let result = self.send_transfer(
                    (source, amount, memo.as_deref()),
                    (partition, Destination::Purse(destination, destination_epoch.unwrap_or(0))),
                    &mut reply,
                );
                if let Err(error) = result {
                    self.fail_transfer(transfer, error, &mut reply);
                }
            }
        }
    }

    /// Answers an operation that has had no effect.
    pub fn fail_operation(&self, operation: Operation, error: Error) {
        match operation {
            Operation::Transfer(transfer, mut reply) => self.fail_transfer(&transfer, error, &mut reply),
            operation => operation.send_error(error),
        }
    }

    pub fn execute_local_transfer(&mut self, transfer: &Transfer) -> Result {
        self.check_debit(transfer.source, &transfer.amount)?;
        self.announce_deposit(transfer)?;
        self.move_amount(transfer.source, transfer.destination, &transfer.amount, transfer.memo.as_deref());
        Ok(())
    }

    #[inline(always)]
    pub fn check_destination(&self, purse: PurseId, epoch: Epoch) -> Result {
        let is_open = self.purses.contains_purse(purse);
        let result = if is_open { self.revocations.check_epoch(purse, epoch) } else { Err(create_closed_error()) };
        result.map_err(|error| error.add_context("`destination`"))
    }

    /// Tells the listener of the destination. If this succeeds, the caller must credit the transfer in this turn.
    pub fn announce_deposit(&self, transfer: &Transfer) -> Result {
        let Transfer { source, destination, ref amount, ref memo, destination_epoch } = *transfer;
        // The destination may have been closed while the transfer waited.
        self.check_destination(destination, destination_epoch.unwrap_or(0))?;
        let Some(listener) = self.listeners.get(destination) else { return Ok(()) };
        let deposit = Deposit { source: source.purse, destination, amount: amount.clone(), memo: memo.clone() };
        // The payee relies on hearing of every transfer, unless it restricted the listener itself.
        match listener.handle_deposit(deposit).admit_once().send() {
            Err(error) if error.status() != Status::Forbidden => Err(error),
            _ => Ok(()),
        }
    }
}
