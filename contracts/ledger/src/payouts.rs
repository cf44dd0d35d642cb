//! Carries out the escrows' decisions.
//!
//! No third party can make these turns fail. The assertions hold unless an escrow is defective, in which case the
//! kernel keeps the message and raises an alarm.

use alloc::vec::Vec;

use kenvat::rights::{Amount, Outcome, PurseId, PurseRef, Receipt};
use kenvat::system::run_as_account;
use kenvat::{Reply, get_own_vat, get_sender_vat};
use system_common::protocol::{Credit, EscrowPeerRef, HoldKey, LedgerPeer, send_required};

use crate::LedgerState;
use crate::facets::{Access, Facet};
use crate::offers::OfferEntry;

const OVERFLOW_REASON: &str = "the destination is unusable and the account is at its purse quota; use recover_purses";

pub fn create_refund_receipt(amount: Amount, reason: &str) -> Receipt {
    Receipt { outcome: Outcome::Refunded, amount, change: None, reason: Some(reason.into()), purse: None }
}

/// A receipt with items can be large, and must then use the reply window of the offer's `account`, not the agent's.
#[inline]
fn send_receipt(reply: &mut Reply<Receipt>, account: u64, receipt: Receipt) {
    if receipt.amount.items().is_empty() {
        reply.send_value(receipt);
    } else {
        run_as_account(account, || reply.send_value(receipt));
    }
}

impl LedgerState {
    /// Removes a hold of the calling escrow, and returns its source, account and amount. The caller must credit all of it.
    #[inline]
    fn release_hold(&mut self, HoldKey(purse, offer_key): HoldKey) -> (Access, u64, Amount) {
        match self.purses[purse].offers.remove(offer_key) {
            Some(OfferEntry::Held(hold)) if hold.escrow == get_sender_vat() => {
                self.offer_budget.release_usage(hold.account, hold.weight);
                self.audit.record_hold_change(purse, offer_key, hold.amount.count(), -1);
                (Access { purse, spending_facet: hold.spending_facet }, hold.account, hold.amount)
            }
            _ => panic!("the calling escrow has no hold for offer {} of purse {}", { offer_key }, { purse }),
        }
    }

    /// Credits a payout to `destination`, or to another purse of `account` if that is unusable.
    #[inline]
    fn credit_payout(&mut self, destination: &PurseRef, account: u64, amount: Amount) -> Receipt {
        let mut receipt = Receipt { outcome: Outcome::Paid, amount, change: None, reason: None, purse: None };
        let purse = match self.resolve_destination(destination) {
            Ok(purse) => purse,
            Err(_) if receipt.amount.is_empty() => return receipt,
            Err(_) => self.create_fallback_purse(account, &mut receipt),
        };
        self.apply_credit(purse, &receipt.amount);
        receipt
    }

    /// The overflow purse is not put in the receipt, because it may hold the payouts of the account's other vats.
    #[cold]
    #[inline(never)]
    fn create_fallback_purse(&mut self, account: u64, receipt: &mut Receipt) -> PurseId {
        if let Ok(purse) = self.purses.insert_purse(account) {
            receipt.purse = Some(Facet::Full.create_reference(purse));
            return purse;
        }
        receipt.reason = Some(OVERFLOW_REASON.into());
        self.purses.get_or_insert_overflow_purse(account)
    }
}

impl LedgerPeer for LedgerState {
    #[inline]
    fn pay(&mut self, hold: HoldKey, destination: PurseRef, account: u64, receipt: &mut Reply<Receipt>) {
        let (_, _, amount) = self.release_hold(hold);
        send_receipt(receipt, account, self.credit_payout(&destination, account, amount));
    }

    fn refund(&mut self, hold: HoldKey, reason: &str, receipt: &mut Reply<Receipt>) {
        let (source, account, amount) = self.release_hold(hold);
        self.reverse_debit(source, &amount);
        send_receipt(receipt, account, create_refund_receipt(amount, reason));
    }

    fn distribute(&mut self, holds: Vec<(HoldKey, Option<Amount>)>, credits: Vec<Credit>) {
        let mut unpaid_count = 0;
        for (hold, change) in holds {
            let (source, _, amount) = self.release_hold(hold);
            unpaid_count += amount.count();
            if let Some(change) = change {
                unpaid_count -= change.count();
                self.reverse_debit(source, &change);
            }
        }
        for Credit { destination, account, amount, receipt: mut reply, change } in credits {
            unpaid_count -= amount.count();
            let (change_ledger, change) = change.unzip();
            let receipt = Receipt { change, ..self.credit_payout(&destination, account, amount) };
            run_as_account(account, || {
                match change_ledger.filter(|&ledger| ledger != get_own_vat() && reply.is_expected()) {
                    Some(ledger) => {
                        send_required(
                            EscrowPeerRef::from_vat(get_sender_vat()).relay_receipt(ledger, receipt),
                            &mut reply,
                        );
                    }
                    None => reply.send_value(receipt),
                }
            });
        }
        assert!(unpaid_count == 0, "a distribution leaves {unpaid_count} units or items unpaid");
    }

    fn deliver_receipt(&self, receipt: Receipt) -> Receipt {
        receipt
    }
}
