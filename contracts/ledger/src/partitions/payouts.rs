//! Payouts from the holds of one partition to the purses of another.

use alloc::vec::Vec;

use kenvat::rights::{Amount, PurseId, Receipt};
use kenvat::system::{get_sender_account, run_as_account};
use kenvat::{Decode, Encode, Reply, get_own_vat, get_sender_vat};

use super::{Purpose, send_notice};
use crate::LedgerState;
use crate::facets::get_payee;
use crate::payouts::PayoutOrigin;
use crate::protocol::{Credit, EscrowPeerRef, SettlementPool, send_required};

/// The way of a receipt that must arrive after its change: through `escrow` to the vat that returns that change.
#[derive(Encode, Decode)]
#[value(positional)]
pub struct ChangeRoute {
    pub escrow: u64,
    pub ledger: u64,
    pub amount: Amount,
}

/// A settlement with holds in several partitions, at the one that pays it out.
#[derive(Default, Encode, Decode)]
#[value(positional)]
pub struct PooledSettlement {
    /// What the released holds have contributed so far.
    pub unit_count: u64,
    /// The escrow and its credits, once they have arrived.
    credits: Option<(u64, Vec<Credit>)>,
}

impl LedgerState {
    #[inline]
    pub fn send_remote_payout(
        &mut self,
        (partition, destination): (u32, PurseId),
        (account, amount, change): (u64, Amount, Option<ChangeRoute>),
        mut origin: PayoutOrigin,
        receipt: &mut Reply<Receipt>,
    ) {
        origin.payee.take_if(|_| !self.partition.peers.is_current(partition));
        let (peer, cut_number) = (self.partitions.get_peer(partition), self.record_departure(partition));
        match (change, (self.journal.capacity > 0 || origin.payee.is_some()).then_some(origin)) {
            (None, None) => {
                send_required(peer.create_request("pay", (cut_number, destination, account, amount)), receipt)
            }
            (change, origin) => {
                send_required(peer.pay(cut_number, destination, account, amount, change, origin), receipt)
            }
        }
    }

    #[inline]
    pub(super) fn credit_remote_payout(
        &mut self,
        destination: PurseId,
        (account, amount, change): (u64, Amount, Option<ChangeRoute>),
        origin: PayoutOrigin,
        reply: &mut Reply<Receipt>,
    ) {
        let receipt = self.credit_payout(Some(destination), account, amount, origin);
        match change.filter(|_| reply.is_expected()) {
            None => reply.send_value(receipt),
            // Even this partition may not have returned the change yet.
            Some(ChangeRoute { escrow, ledger, amount }) => run_as_account(account, || {
                let receipt = Receipt { change: Some(amount), ..receipt };
                send_required(EscrowPeerRef::from_vat(escrow).relay_receipt(ledger, receipt), reply);
            }),
        }
    }

    /// A credit without a receipt, such as a fee, must be in its purse before a receipt of `credits` is sent. If one goes to
    /// another partition, all their rights to reply are replaced by ones that lead back here.
    pub fn order_fees_before_receipts(&mut self, credits: &mut [Credit]) {
        let is_remote_fee = |ledger: &Self, credit: &Credit| {
            let is_remote = |(purse, _)| ledger.partitions.find_remote_partition(purse).is_some();
            !credit.receipt.is_expected() && get_payee(&credit.destination).is_some_and(is_remote)
        };
        if !self.partitions.is_partitioned() || !credits.iter().any(|credit| credit.receipt.is_expected()) {
            return;
        }
        let fee_count = credits.iter().filter(|credit| is_remote_fee(self, credit)).count() as u32;
        if fee_count == 0 {
            return;
        }
        let purpose = (get_sender_account(), Purpose::Fees(Vec::new()));
        let call_id = self.start_remote_call(purpose, fee_count, Vec::new(), Reply::default());
        for credit in credits {
            if is_remote_fee(self, credit) {
                credit.receipt = call_id.create_reply();
            } else if credit.receipt.is_expected() {
                self.hold_receipt(call_id, credit.account, &mut credit.receipt);
            }
        }
    }

    /// Passes on the `unit_count` that this partition's holds contribute to `pool`.
    pub fn pool_units(
        &mut self,
        SettlementPool(key, collector): SettlementPool,
        unit_count: u64,
        credits: Vec<Credit>,
    ) {
        if collector == get_own_vat() {
            return self.extend_settlement(key, unit_count, Some((get_sender_vat(), credits)));
        }
        assert!(credits.is_empty(), "only the collector of a settlement gets credits");
        // The collector pays as soon as it has all units, so it expects no empty contribution.
        if unit_count > 0 {
            let partition = self.partitions.find_index(collector);
            let cut_number = self.record_departure(partition);
            send_notice(self.partitions.get_peer(partition).contribute(cut_number, key, unit_count));
        }
    }

    pub(super) fn extend_settlement(&mut self, key: u64, unit_count: u64, credits: Option<(u64, Vec<Credit>)>) {
        let mut settlement = self.partition.settlements.remove(key).unwrap_or_default();
        settlement.unit_count += unit_count;
        let sum_credits = |credits: &[Credit]| credits.iter().map(|credit| credit.amount.count()).sum::<u64>();
        match credits.or(settlement.credits) {
            Some((escrow, credits)) if sum_credits(&credits) <= settlement.unit_count => {
                self.pay_credits(escrow, settlement.unit_count, credits);
            }
            credits => _ = self.partition.settlements.insert(key, PooledSettlement { credits, ..settlement }),
        }
    }
}
