//! What agents propose. Each method checks everything first, and only then removes offers.

use alloc::format;
use alloc::vec::Vec;

use kenvat::rights::limits::{MAX_ITEM_COUNT, MAX_SETTLEMENT_ENTRY_COUNT};
use kenvat::rights::{Allocation, Amount, Escrow, Fee, OfferId};
use kenvat::system::get_sender_account;
use kenvat::{Error, IdMap, Reply, Result, ensure, format_error, get_sender_vat, get_time_us};
use system_common::protocol::{Credit, HoldKey, LedgerPeerRef, send_required};
use system_common::truncate_reason;

use crate::EscrowState;
use crate::offer::OpenOffer;

/// A sum of amounts of one ledger.
#[derive(Default)]
struct Total {
    unit_count: u128,
    items: Vec<u64>,
}

impl Total {
    fn add_amount(&mut self, amount: &Amount) {
        match amount {
            Amount::Units(unit_count) => self.unit_count += u128::from(*unit_count),
            Amount::Items(items) => self.items.extend_from_slice(items),
        }
    }
}

/// What a settlement takes from the holds of one ledger, and what it allocates in that ledger.
#[derive(Default)]
struct LedgerTotals {
    given: Total,
    allocated: Total,
}

impl LedgerTotals {
    /// Holds never share an item, so equal counts and equal sets also exclude an item that is allocated twice.
    fn is_balanced(&self) -> bool {
        let Self { given, allocated } = self;
        given.unit_count == allocated.unit_count
            && given.items.len() == allocated.items.len()
            && Amount::from(given.items.clone()) == Amount::from(allocated.items.clone())
    }
}

/// The `distribute` message for one ledger.
#[derive(Default)]
struct Distribution {
    holds: Vec<(HoldKey, Option<Amount>)>,
    credits: Vec<Credit>,
}

#[cold]
#[inline(never)]
fn create_offer_error(offer_id: OfferId, cause: &str) -> Error {
    format_error!(InvalidArgument, "offer {offer_id} {cause}")
}

#[inline]
fn check_payout(offer_id: OfferId, offer: &OpenOffer, ledger: u64, payout: &Amount) -> Result {
    let is_satisfied = ledger == offer.destination.get_vat() && payout.covers(&offer.want);
    if is_satisfied { Ok(()) } else { Err(create_offer_error(offer_id, "would not receive what it wants")) }
}

impl EscrowState {
    /// Returns an offer that the calling agent may decide. One whose timer is merely late is not open any more.
    #[inline]
    fn get_open_offer(&self, offer_id: OfferId) -> Result<&OpenOffer> {
        let is_open =
            |offer: &&OpenOffer| offer.agent.get_vat() == get_sender_vat() && get_time_us() < offer.deadline_us;
        let offer = self.offers.get(offer_id).filter(is_open);
        offer.ok_or_else(|| create_offer_error(offer_id, "has ended or was not made to this agent"))
    }

    #[inline]
    fn remove_checked_offer(&mut self, offer_id: OfferId) -> OpenOffer {
        self.remove_offer(offer_id).expect("the offer was checked in this turn")
    }

    #[inline]
    fn check_swap(&self, left_id: OfferId, right_id: OfferId) -> Result {
        ensure!(left_id != right_id, InvalidArgument, "a swap needs two different offers");
        let (left, right) = (self.get_open_offer(left_id)?, self.get_open_offer(right_id)?);
        check_payout(left_id, left, right.ledger, &right.give)?;
        check_payout(right_id, right, left.ledger, &left.give)
    }

    /// Checks one offer's share, adds it to `totals`, and returns the number of items that the offer gives.
    fn check_allocation(&self, allocation: &Allocation, totals: &mut IdMap<LedgerTotals>) -> Result<usize> {
        let Allocation { offer_id, payout, change } = allocation;
        let offer = self.get_open_offer(*offer_id)?;
        let payout_ledger = offer.destination.get_vat();
        check_payout(*offer_id, offer, payout_ledger, payout)?;
        totals.get_or_insert_with(payout_ledger, Default::default).allocated.add_amount(payout);
        let source_totals = totals.get_or_insert_with(offer.ledger, Default::default);
        source_totals.given.add_amount(&offer.give);
        if let Some(change) = change {
            ensure!(offer.give.covers(change), InvalidArgument, "the change of offer {offer_id} exceeds what it gives");
            source_totals.allocated.add_amount(change);
        }
        Ok(offer.give.items().len())
    }

    fn check_settlement(&self, allocations: &[Allocation], fees: &[Fee]) -> Result {
        let (offer_count, fee_count, limit) = (allocations.len(), fees.len(), MAX_SETTLEMENT_ENTRY_COUNT);
        ensure!(
            offer_count <= limit && fee_count <= limit,
            LimitExceeded,
            "a settlement of {offer_count} offers and {fee_count} fees exceeds the limit of {limit} of each"
        );
        let (mut totals, mut item_count) = (IdMap::new(), 0);
        for (index, allocation) in allocations.iter().enumerate() {
            let is_first = allocations[..index].iter().all(|earlier| earlier.offer_id != allocation.offer_id);
            ensure!(is_first, InvalidArgument, "offer {} is listed twice", allocation.offer_id);
            item_count += self.check_allocation(allocation, &mut totals)?;
            ensure!(item_count <= MAX_ITEM_COUNT, LimitExceeded, "a settlement is limited to {MAX_ITEM_COUNT} items");
        }
        for fee in fees {
            // Only attested ledgers have totals, so this also refuses a fake purse.
            let ledger = fee.destination.get_vat();
            let create_error = || format_error!(InvalidArgument, "a fee goes to vat {ledger}, which no offer names");
            totals.get_mut(ledger).ok_or_else(create_error)?.allocated.add_amount(&fee.amount);
        }
        for (ledger, totals) in totals.iter() {
            ensure!(totals.is_balanced(), InvalidArgument, "the amounts of ledger {ledger} do not balance");
        }
        Ok(())
    }

    fn pay_settlement(&mut self, allocations: Vec<Allocation>, fees: Vec<Fee>) {
        let mut distributions = IdMap::<Distribution>::new();
        let mut credits = Vec::new();
        for Allocation { offer_id, payout, change } in allocations {
            let OpenOffer { ledger, hold, account, destination, receipt, .. } = self.remove_checked_offer(offer_id);
            let change = change.filter(|change| !change.is_empty());
            distributions.get_or_insert_with(ledger, Default::default).holds.push((hold, change.clone()));
            let change = change.map(|change| (ledger, change));
            credits.push(Credit { destination, account, amount: payout, receipt, change });
        }
        for Fee { destination, amount } in fees {
            let (account, receipt) = (get_sender_account(), Reply::default());
            credits.push(Credit { destination, account, amount, receipt, change: None });
        }
        for credit in credits {
            distributions.get_or_insert_with(credit.destination.get_vat(), Default::default).credits.push(credit);
        }
        for (ledger, Distribution { holds, credits }) in distributions.iter() {
            send_required(LedgerPeerRef::from_vat(ledger).distribute(holds, credits), &mut Reply::default());
        }
    }

    /// Answers with `error`, or tells an agent that requested no reply which of `offer_ids` it still has to decide.
    #[cold]
    fn refuse_settlement(&mut self, offer_ids: &[OfferId], error: Error, reply: &mut Reply) {
        if reply.is_expected() {
            return reply.send_error(error);
        }
        let offer_ids = offer_ids.iter().copied().take(4 * MAX_SETTLEMENT_ENTRY_COUNT);
        let open_offer_ids = Vec::from_iter(offer_ids.filter(|&offer_id| self.get_open_offer(offer_id).is_ok()));
        if let Some(offer) = open_offer_ids.first().and_then(|&offer_id| self.offers.get_mut(offer_id)) {
            let arguments = (&open_offer_ids, error.message());
            let request = offer.agent.create_request::<_, ()>("handle_settlement_refused", arguments);
            // Otherwise an agent could fill its own inbox without bound, by repeating a bad proposal.
            let is_repeated = core::mem::replace(&mut offer.is_refusal_sent, true);
            _ = if is_repeated { request } else { request.skip_admission() }.send();
        }
    }
}

#[inline(never)]
fn pay_hold(payer: &OpenOffer, payee: &mut OpenOffer) {
    let ledger = LedgerPeerRef::from_vat(payer.ledger);
    send_required(ledger.pay(payer.hold, &payee.destination, payee.account), &mut payee.receipt);
}

#[kenvat::object]
impl Escrow for EscrowState {
    #[inline]
    fn swap(&mut self, left_id: OfferId, right_id: OfferId, reply: &mut Reply) {
        if let Err(error) = self.check_swap(left_id, right_id) {
            return self.refuse_settlement(&[left_id, right_id], error, reply);
        }
        let (mut left, mut right) = (self.remove_checked_offer(left_id), self.remove_checked_offer(right_id));
        pay_hold(&left, &mut right);
        pay_hold(&right, &mut left);
        reply.send_value(());
    }

    fn settle(&mut self, allocations: Vec<Allocation>, fees: Vec<Fee>, reply: &mut Reply) {
        if let Err(error) = self.check_settlement(&allocations, &fees) {
            let offer_ids = Vec::from_iter(allocations.iter().map(|allocation| allocation.offer_id));
            return self.refuse_settlement(&offer_ids, error, reply);
        }
        self.pay_settlement(allocations, fees);
        reply.send_value(());
    }

    fn reject(&mut self, offer_id: OfferId, reason: &str) {
        if self.get_open_offer(offer_id).is_ok() {
            self.remove_checked_offer(offer_id).send_refund(&format!("rejected: {}", truncate_reason(reason)));
        }
    }
}
