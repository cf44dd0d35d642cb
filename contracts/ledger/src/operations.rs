//! The operations that keep their order per purse and that a policy may delay.

use alloc::string::String;

use kenvat::rights::{Amount, Deposit, PurseId, PurseRef, Receipt};
use kenvat::{Decode, Encode, Error, Reply, Result, Status};
use system_common::{weigh_amount, weigh_bytes, weigh_terms};

use crate::LedgerState;
use crate::facets::{Access, Facet, create_closed_error};
use crate::offers::OfferRequest;

#[derive(Encode, Decode)]
#[value(positional)]
pub struct Transfer {
    pub source: Access,
    pub destination: PurseId,
    pub amount: Amount,
    pub memo: Option<String>,
}

/// A request whose arguments were checked, with the right to answer it.
#[derive(Encode, Decode)]
pub enum Operation {
    ReadBalance(PurseId, Reply<Amount>),
    CreatePurse(Reply<PurseRef>),
    Withdraw(Access, Amount, Reply<PurseRef>),
    Transfer(Transfer, Reply),
    /// A transfer into the treasury, which needs no approval.
    Redeem(Transfer, Reply),
    Offer(OfferRequest, Reply<Receipt>),
}

impl Operation {
    /// Returns the source and the amount of a debit.
    pub fn get_debit(&self) -> Option<(Access, &Amount)> {
        match self {
            Self::ReadBalance(..) | Self::CreatePurse(_) => None,
            Self::Withdraw(source, amount, _) => Some((*source, amount)),
            Self::Transfer(transfer, _) | Self::Redeem(transfer, _) => Some((transfer.source, &transfer.amount)),
            Self::Offer(request, _) => Some((request.source, &request.terms.give)),
        }
    }

    /// Returns the purse among whose operations this one is ordered.
    pub fn get_purse(&self) -> Option<PurseId> {
        match self {
            Self::ReadBalance(purse, _) => Some(*purse),
            _ => self.get_debit().map(|(source, _)| source.purse),
        }
    }

    pub fn get_weight(&self) -> u32 {
        match self {
            Self::Offer(request, _) => weigh_terms(&request.terms),
            Self::Transfer(Transfer { amount, memo: Some(memo), .. }, _) => {
                1 + weigh_amount(amount) + weigh_bytes(memo.as_bytes())
            }
            _ => 1 + self.get_debit().map_or(0, |(_, amount)| weigh_amount(amount)),
        }
    }

    pub fn send_error(self, error: Error) {
        match self {
            Self::ReadBalance(_, mut reply) => reply.send_error(error),
            Self::CreatePurse(mut reply) | Self::Withdraw(_, _, mut reply) => reply.send_error(error),
            Self::Transfer(_, mut reply) | Self::Redeem(_, mut reply) => reply.send_error(error),
            Self::Offer(_, mut reply) => reply.send_error(error),
        }
    }
}

impl LedgerState {
    /// Performs an operation of `account` and answers it.
    #[inline(always)]
    pub fn execute_operation(&mut self, account: u64, operation: Operation) {
        match operation {
            Operation::ReadBalance(purse, mut reply) => reply.send_result(self.read_balance(purse)),
            Operation::CreatePurse(mut reply) => {
                reply.send_result(self.purses.insert_purse(account).map(|purse| Facet::Full.create_reference(purse)));
            }
            Operation::Withdraw(source, amount, mut reply) => {
                reply.send_result(self.execute_withdrawal(account, source, &amount));
            }
            Operation::Transfer(transfer, mut reply) | Operation::Redeem(transfer, mut reply) => {
                reply.send_result(self.execute_transfer(&transfer));
            }
            Operation::Offer(request, mut reply) => {
                let result = self.create_hold(account, request, &mut reply);
                reply.send_if_error(result);
            }
        }
    }

    fn execute_withdrawal(&mut self, account: u64, source: Access, amount: &Amount) -> Result<PurseRef> {
        self.check_debit(source, amount)?;
        let purse = self.purses.insert_purse(account)?;
        self.apply_debit(source, amount);
        self.apply_credit(purse, amount);
        Ok(Facet::Full.create_reference(purse))
    }

    pub fn execute_transfer(&mut self, transfer: &Transfer) -> Result {
        let Transfer { source, destination, ref amount, ref memo } = *transfer;
        self.check_debit(source, amount)?;
        // The destination may have been closed while the policy was consulted.
        if !self.purses.contains_purse(destination) {
            return Err(create_closed_error().add_context("`destination`"));
        }
        if let Some(listener) = self.listeners.get(destination) {
            let deposit = Deposit { source: source.purse, destination, amount: amount.clone(), memo: memo.clone() };
            // The payee relies on hearing of every transfer, unless it restricted the listener itself.
            match listener.handle_deposit(deposit).admit_once().send() {
                Err(error) if error.status() != Status::Forbidden => return Err(error),
                _ => {}
            }
        }
        self.apply_debit(source, amount);
        self.apply_credit(destination, amount);
        Ok(())
    }
}
