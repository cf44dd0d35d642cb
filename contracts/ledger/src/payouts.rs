//! Carries out the escrows' decisions.
//!
//! No third party can make these turns fail. The assertions hold unless an escrow is defective, in which case the
//! kernel keeps the message and raises an alarm.

use alloc::vec::Vec;

use kenvat::rights::{Amount, EntryKind, OfferId, Outcome, PurseId, PurseRef, Receipt};
use kenvat::system::run_as_account;
use kenvat::{Decode, Encode, Reply, get_own_vat, get_sender_vat};

use crate::LedgerState;
use crate::budget::{Caller, Pool};
use crate::facets::{Access, Epoch, create_full_facet, get_payee};
use crate::journal::Details;
use crate::offers::OfferEntry;
use crate::partitions::ChangeRoute;
use crate::protocol::{Credit, EscrowPeerRef, HoldKey, LedgerPeer, OfferOrigin, SettlementPool, send_required};

const OVERFLOW_REASON: &str = "the destination is unusable and the account is at its purse quota; use recover_purses";

/// What a payout's partition needs to know about it.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[value(positional)]
pub struct PayoutOrigin {
    /// The purse of the hold, if a single one is paid out.
    pub payer: Option<PurseId>,
    /// The key of the payee's offer, at the purse that funded it.
    pub offer_key: Option<u64>,
    /// The epoch of the destination's reference, and the origin of the payee's offer.
    pub payee: Option<(Epoch, OfferOrigin)>,
}

/// Returns the purse that `destination` names, and the field `payee` of a [`PayoutOrigin`].
#[inline(always)]
fn resolve_payee(
    destination: &PurseRef,
    origin: Option<OfferOrigin>,
) -> (Option<PurseId>, Option<(Epoch, OfferOrigin)>) {
    let (purse, epoch) = get_payee(destination).unzip();
    (purse, origin.map(|origin| (epoch.unwrap_or(0), origin)))
}

pub fn create_refund_receipt(amount: Amount, reason: &str) -> Receipt {
    Receipt { outcome: Outcome::Refunded, amount, change: None, reason: Some(reason.into()), purse: None }
}

/// A receipt with items can be large, and must then count against the flow of the offer's `account`, not the agent's.
#[inline(always)]
fn send_receipt(reply: &mut Reply<Receipt>, account: u64, receipt: Receipt) {
    if receipt.amount.items().is_empty() {
        reply.send_value(receipt);
    } else {
        run_as_account(account, || reply.send_value(receipt));
    }
}

impl LedgerState {
    /// Removes a hold of the calling escrow, and returns its source, account and amount. The caller must credit all of it.
    #[inline(always)]
    fn release_hold(&mut self, HoldKey(purse, offer_key): HoldKey) -> (Access, u64, Amount) {
        match self.purses[purse].offers.remove(offer_key) {
            Some(OfferEntry::Held(hold)) if hold.escrow == get_sender_vat() => {
                self.budget.release_usage(hold.account, Pool::weigh_hold(&hold.amount).0, hold.weight);
                self.audit.record_hold_change(purse, offer_key, hold.amount.count(), -1);
                (Access { purse, spending_facet: hold.spending_facet }, hold.account, hold.amount)
            }
            _ => panic!("the calling escrow has no hold for offer {} of purse {}", { offer_key }, { purse }),
        }
    }

    /// Credits a payout to `destination`, or to another purse of `account` if that is unusable.
    #[inline(always)]
    pub fn credit_payout(
        &mut self,
        destination: Option<PurseId>,
        account: u64,
        amount: Amount,
        origin: PayoutOrigin,
    ) -> Receipt {
        let (purse, receipt) = self.prepare_payout(destination, account, amount, origin);
        self.apply_payout(purse, &receipt.amount, origin);
        receipt
    }

    /// Returns the purse that gets a payout, and its receipt. An empty payout with an unusable `destination` has no purse.
    #[inline(always)]
    fn prepare_payout(
        &mut self,
        destination: Option<PurseId>,
        account: u64,
        amount: Amount,
        PayoutOrigin { payee, .. }: PayoutOrigin,
    ) -> (Option<PurseId>, Receipt) {
        let mut receipt = Receipt { outcome: Outcome::Paid, amount, change: None, reason: None, purse: None };
        // Revocation leaves the offers intact that were open then.
        let was_valid = |purse| payee.is_none_or(|(epoch, origin)| self.revocations.was_valid(purse, epoch, &origin));
        let is_delegated = payee.is_some_and(|(_, origin)| origin.is_delegated);
        let purse = match destination.filter(|&purse| self.purses.contains_purse(purse) && was_valid(purse)) {
            None if !receipt.amount.is_empty() => {
                Some(self.create_fallback_purse(Caller { account, is_delegated }, &mut receipt))
            }
            purse => purse,
        };
        (purse, receipt)
    }

    #[inline(always)]
    fn apply_payout(
        &mut self,
        purse: Option<PurseId>,
        amount: &Amount,
        PayoutOrigin { payer, offer_key, .. }: PayoutOrigin,
    ) {
        if let Some(purse) = purse {
            self.apply_credit(purse, amount);
            self.record_entry(EntryKind::Payout, purse, amount, Details { counterparty: payer, offer_key, memo: None });
        }
    }

    /// The overflow purse is not put in the receipt, because it may hold the payouts of the account's other vats.
    #[cold]
    #[inline(never)]
    fn create_fallback_purse(&mut self, caller @ Caller { account, .. }: Caller, receipt: &mut Receipt) -> PurseId {
        if let Ok(purse) = self.insert_payout_purse(caller) {
            receipt.purse = Some(create_full_facet(purse));
            return purse;
        }
        receipt.reason = Some(OVERFLOW_REASON.into());
        let purse = self.purses.find_overflow_purse(account).unwrap_or_else(|| self.insert_purse_over_quota(account));
        self.purses.set_overflow_purse(account, purse);
        purse
    }

    /// Returns the partition and the id of a `destination` that is in another partition.
    #[inline(always)]
    fn locate_remote_purse(&self, destination: Option<PurseId>) -> Option<(u32, PurseId)> {
        destination.and_then(|purse| Some((self.partitions.find_remote_partition(purse)?, purse)))
    }

    /// Pays `credits` of `escrow` from `unpaid_count` units or items that have left their holds.
    pub fn pay_credits(&mut self, escrow: u64, mut unpaid_count: u64, mut credits: Vec<Credit>) {
        self.order_fees_before_receipts(&mut credits);
        for Credit { destination, account, amount, receipt: mut reply, change, offer_key, origin } in credits {
            let (destination, payee) = resolve_payee(&destination, origin);
            let origin = PayoutOrigin { payer: None, offer_key, payee };
            unpaid_count -= amount.count();
            if let Some(location) = self.locate_remote_purse(destination) {
                let change = change.map(|(ledger, amount)| ChangeRoute { escrow, ledger, amount });
                self.send_remote_payout(location, (account, amount, change), origin, &mut reply);
                continue;
            }
            let (change_ledger, change) = change.unzip();
            let receipt = Receipt { change, ..self.credit_payout(destination, account, amount, origin) };
            run_as_account(account, || {
                match change_ledger.filter(|&ledger| ledger != get_own_vat() && reply.is_expected()) {
                    Some(ledger) => {
                        send_required(EscrowPeerRef::from_vat(escrow).relay_receipt(ledger, receipt), &mut reply)
                    }
                    None => reply.send_value(receipt),
                }
            });
        }
        assert!(unpaid_count == 0, "a distribution leaves {unpaid_count} units or items unpaid");
    }
}

impl LedgerPeer for LedgerState {
    #[inline]
    fn pay(
        &mut self,
        hold: HoldKey,
        destination: PurseRef,
        account: u64,
        offer_key: Option<u64>,
        origin: Option<OfferOrigin>,
        receipt: &mut Reply<Receipt>,
    ) {
        let (_, _, amount) = self.release_hold(hold);
        let (destination, payee) = resolve_payee(&destination, origin);
        let create_details = |counterparty| Details { counterparty, ..Details::from_offer(hold.1) };
        let origin = PayoutOrigin { payer: Some(hold.0), offer_key, payee };
        match self.locate_remote_purse(destination) {
            None => {
                let (purse, paid_receipt) = self.prepare_payout(destination, account, amount, origin);
                self.record_entry(EntryKind::Release, hold.0, &paid_receipt.amount, create_details(purse));
                self.apply_payout(purse, &paid_receipt.amount, origin);
                send_receipt(receipt, account, paid_receipt);
            }
            Some(location) => {
                self.record_entry(EntryKind::Release, hold.0, &amount, create_details(destination));
                self.send_remote_payout(location, (account, amount, None), origin, receipt);
            }
        }
    }

    fn refund(&mut self, hold: HoldKey, reason: &str, receipt: &mut Reply<Receipt>) {
        let (source, account, amount) = self.release_hold(hold);
        self.reverse_debit(source, &amount);
        let details = Details { memo: Some(reason), ..Details::from_offer(hold.1) };
        self.record_entry(EntryKind::Refund, source.purse, &amount, details);
        send_receipt(receipt, account, create_refund_receipt(amount, reason));
    }

    fn distribute(
        &mut self,
        holds: Vec<(HoldKey, Option<Amount>)>,
        credits: Vec<Credit>,
        pool: Option<SettlementPool>,
    ) {
        let mut unpaid_count = 0;
        for (hold, change) in holds {
            let (source, _, amount) = self.release_hold(hold);
            unpaid_count += amount.count();
            self.record_entry(EntryKind::Release, source.purse, &amount, Details::from_offer(hold.1));
            if let Some(change) = change {
                unpaid_count -= change.count();
                self.reverse_debit(source, &change);
                self.record_entry(EntryKind::Change, source.purse, &change, Details::from_offer(hold.1));
            }
        }
        match pool {
            None => self.pay_credits(get_sender_vat(), unpaid_count, credits),
            Some(pool) => self.pool_units(pool, unpaid_count, credits),
        }
    }

    fn deliver_receipt(&self, receipt: Receipt) -> Receipt {
        receipt
    }

    fn refund_unknown_holds(&mut self, holds: Vec<(OfferId, HoldKey)>) {
        holds.into_iter().for_each(|(offer_id, hold)| self.refund_unknown_hold(offer_id, hold));
    }
}
