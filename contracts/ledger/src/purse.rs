//! The methods of a purse and its facets.

use kenvat::rights::limits::MAX_MEMO_BYTES;
use kenvat::rights::{
    Amount, DepositListenerRef, HoldInfo, IdempotencyKey, ItemRange, LedgerRef, OfferInfo, OutcomeSearch, Purse,
    PurseId, PurseRef, Receipt, Statement, SubmittedOffer, Terms,
};
use kenvat::{Page, Reference, Reply, Result, ensure, get_target_object};

use crate::budget::{Caller, require_ledger_bytes};
use crate::facets::{
    Access, Epoch, Facet, SpendingLimit, create_public_reference, get_epoch, get_source_object, trim_restriction,
};
use crate::offers::OfferRequest;
use crate::operations::{Operation, Transfer};
use crate::partitions::DepositRequest;
use crate::payouts::create_refund_receipt;
use crate::{LedgerState, TREASURY, check_text_size};

impl LedgerState {
    fn submit_transfer(
        &mut self,
        (source, destination): (Access, (PurseId, Epoch)),
        amount: Amount,
        memo: Option<&str>,
        reply: &mut Reply,
    ) -> Result {
        let transfer = Transfer::new(source, destination, amount, memo.map(Into::into));
        self.submit_operation(Operation::Transfer(transfer, reply.take()));
        Ok(())
    }

    pub fn submit_withdrawal(&mut self, amount: Amount, partition: Option<u32>, reply: &mut Reply<PurseRef>) -> Result {
        let source = self.resolve_target(Facet::Spending)?;
        let partition = self.partitions.choose_remote_partition(partition)?;
        self.submit_operation(Operation::Withdraw(source, amount, reply.take(), partition));
        Ok(())
    }

    pub fn close_purse(&mut self, purse: PurseId) -> Result {
        ensure!(purse != TREASURY, Forbidden, "the treasury cannot be closed");
        ensure!(!self.has_balance(purse), Forbidden, "the purse is not empty");
        // Refunds and queued operations rely on their purse.
        let is_idle = self.purses[purse].offers.is_empty() && !self.pending.has_operations(purse);
        ensure!(is_idle, Forbidden, "the purse has open offers or pending operations");
        self.keep_final_epoch(purse)?;
        self.listeners.remove(purse);
        self.revocations.remove_purse(purse);
        self.journal.last_number_by_purse.remove(purse);
        self.remove_purse(purse);
        Ok(())
    }
}

#[kenvat::facet]
impl Purse for LedgerState {
    fn get_id(&self) -> Result<PurseId> {
        Ok(self.resolve_target(Facet::from_object(get_target_object()))?.purse)
    }

    fn get_ledger(&self) -> Result<LedgerRef> {
        self.get_id().map(|_| create_public_reference())
    }

    fn get_balance(&mut self, reply: &mut Reply<Amount>) -> Result {
        let purse = self.resolve_target(Facet::ReadOnly)?.purse;
        self.submit_operation(Operation::ReadBalance(purse, reply.take()));
        Ok(())
    }

    fn list_items(&self, cursor: Option<u64>) -> Result<Page<ItemRange>> {
        let ranges = self.items.iterate_purse(self.resolve_target(Facet::ReadOnly)?.purse, cursor.unwrap_or(0));
        Ok(Page::from_entries(ranges.map(|range| (range.first, range, 1))))
    }

    fn list_holds(&self, cursor: Option<u64>) -> Result<Page<HoldInfo>> {
        Ok(self.create_hold_page(self.resolve_target(Facet::ReadOnly)?.purse, cursor))
    }

    fn inspect_offer(&self, offer_key: u64, reply: &mut Reply<Option<OfferInfo>>) -> Result {
        self.describe_offer(self.resolve_target(Facet::ReadOnly)?.purse, offer_key, reply)
    }

    fn transfer(&mut self, destination: PurseRef, amount: Amount, memo: Option<&str>, reply: &mut Reply) -> Result {
        let source = self.resolve_target(Facet::Spending)?;
        check_text_size("memo", memo, MAX_MEMO_BYTES)?;
        self.submit_transfer((source, self.resolve_destination(&destination)?), amount, memo, reply)
    }

    fn deposit(&mut self, source: PurseRef, amount: Amount, memo: Option<&str>, reply: &mut Reply) -> Result {
        let (source_object, destination) = (get_source_object(&source)?, self.resolve_target(Facet::Deposit)?.purse);
        let destination_epoch = get_epoch(get_target_object());
        check_text_size("memo", memo, MAX_MEMO_BYTES)?;
        if self.find_remote_source(source_object).is_none() {
            return self.submit_transfer(
                (self.resolve_source(source_object)?, (destination, destination_epoch)),
                amount,
                memo,
                reply,
            );
        }
        let memo = memo.map(Into::into);
        self.submit_deposit(
            DepositRequest {
                source_object,
                destination,
                destination_epoch,
                amount,
                needs_approval: true,
                memo,
                is_delegated: None,
                call_id: None,
            },
            reply,
        )
    }

    fn withdraw(&mut self, amount: Amount, reply: &mut Reply<PurseRef>) -> Result {
        self.submit_withdrawal(amount, None, reply)
    }

    #[inline]
    fn make_offer(
        &mut self,
        offer_key: u64,
        agent: Reference,
        destination: PurseRef,
        terms: Terms,
        reply: &mut Reply<Receipt>,
    ) -> Result {
        let source = self.resolve_target(Facet::Spending)?;
        let is_unused = !self.purses[source.purse].offers.contains_key(offer_key);
        ensure!(is_unused, InvalidArgument, "the purse already has an open offer with offer_key {}", { offer_key });
        let request = OfferRequest { source, offer_key, agent, destination, terms };
        request.check_arguments()?;
        if self.pending.served_call.is_some_and(|call| call.is_cancelled) {
            reply.send_value(create_refund_receipt(request.terms.give, "cancelled"));
            return Ok(());
        }
        // Building an `Operation` would copy the request twice.
        if self.options.policy.is_none() {
            return self.create_hold(Caller::from_sender(), request, reply);
        }
        self.submit_operation(Operation::Offer(request, reply.take()));
        Ok(())
    }

    fn cancel_offer(&mut self, offer_key: u64) -> Result {
        self.request_cancel(self.resolve_target(Facet::Spending)?, offer_key)
    }

    fn get_deposit_facet(&self) -> Result<PurseRef> {
        Ok(self.create_facet(Facet::Deposit, self.resolve_target(Facet::Deposit)?.purse))
    }

    fn get_read_only_facet(&self) -> Result<PurseRef> {
        Ok(self.create_facet(Facet::ReadOnly, self.resolve_target(Facet::ReadOnly)?.purse))
    }

    fn create_spending_facet(&mut self, limit: u64) -> Result<PurseRef> {
        let purse = self.resolve_target(Facet::Full)?.purse;
        let facet = self.insert_purse(Caller::from_sender())?;
        self.spending_limits.insert(
            facet,
            SpendingLimit { purse, remaining_count: limit, epoch: Some(self.revocations.get_epoch(purse)) },
        );
        Ok(self.create_spending_reference(facet, purse))
    }

    fn get_spending_limit(&self) -> Result<u64> {
        let limit =
            self.resolve_target(Facet::Spending)?.spending_facet.and_then(|facet| self.spending_limits.get(facet));
        Ok(limit.ok_or_else(|| kenvat::format_error!(Forbidden, "only a spending facet has a limit"))?.remaining_count)
    }

    fn set_listener(&mut self, listener: Option<DepositListenerRef>) -> Result {
        let purse = self.resolve_target(Facet::Full)?.purse;
        match listener {
            Some(mut listener) => {
                require_ledger_bytes();
                trim_restriction(&mut listener.0, &["handle_deposit"]);
                self.listeners.insert(purse, listener)
            }
            None => self.listeners.remove(purse),
        };
        Ok(())
    }

    fn get_statement(&self, cursor: Option<u64>, reply: &mut Reply<Statement>) -> Result {
        self.journal.send_statement(self.resolve_target(Facet::ReadOnly)?.purse, cursor, reply)
    }

    fn find_outcome(&self, offer_key: u64, cursor: Option<u64>) -> Result<OutcomeSearch> {
        self.search_outcome(self.resolve_target(Facet::ReadOnly)?.purse, offer_key, cursor)
    }

    fn submit_offer(
        &mut self,
        idempotency_key: IdempotencyKey<'_>,
        agent: Reference,
        destination: PurseRef,
        terms: Terms,
        reply: &mut Reply<SubmittedOffer>,
    ) -> Result {
        self.submit_keyed_offer(idempotency_key, (agent, destination, terms), reply)
    }

    fn wait_for_receipt(&mut self, idempotency_key: IdempotencyKey<'_>, reply: &mut Reply<Receipt>) -> Result {
        self.request_keyed_receipt(idempotency_key, reply)
    }

    fn close(&mut self) -> Result {
        match Facet::from_object(get_target_object()) {
            Facet::Spending => self.revoke_spending_facet(get_target_object()),
            _ => self.close_purse(self.resolve_target(Facet::Full)?.purse),
        }
    }
}
