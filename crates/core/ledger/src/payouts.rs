//! Carries out the escrows' decisions. Nothing here waits or can be refused, whatever a third party does.

use kenvat_interface::{Amount, EntryKind, OfferId};
use kenvat_protocol::message::ReplyTarget;
use kenvat_protocol::operator::OrphanedPayout;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::LEDGER_ORPHANED_PAYOUTS;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{Role, ShardId, Status, VatId};
use kenvat_shard_state::Refusal;
use serde::Serialize;

use crate::conversion::read_revocation_time;
use crate::ids::{Epoch, Facet, HoldKey, Owner, PurseKey, PurseObject};
use crate::journal::Details;
use crate::operation::{Operation, create_reply};
use crate::receipts::{Notice, PaidOffer, PayoutResult, find_fill_settlement, is_receipt_limited};
use crate::settlement::{Apply, Credit, CreditPurpose, Payout, ReceiptRoute, Release, ReleaseOutcome};
use crate::store::records::put_record;
use crate::store::{Hold, NewPurse};

/// The shard of a settlement's escrow, and its number there.
pub type SettlementId = (ShardId, u64);

/// Where a credit goes.
enum Payee {
    /// The destination, or the new purse of an earlier fill.
    Named(PurseKey),
    /// The destination is unusable, and the amount is empty.
    Nobody,
    NewPurse(PurseKey),
    /// A new purse that the receipt must not have, because it is an heir's, or because the offer's source permitted less.
    Withheld(PurseKey),
    /// The account is at its quota. The purse is not put in a receipt, because it may hold the payouts of the account's other vats.
    Overflow(PurseKey),
}

impl Operation<'_> {
    /// Applies this shard's part of a decision of the escrow on `escrow`.
    #[inline]
    pub fn apply_decision(&mut self, escrow: ShardId, apply: Apply) -> Result<(), StateError> {
        let Apply { settlement_number, releases, credits, .. } = apply;
        let (settlement, mut orphaned_offers) = (settlement_number.map(|number| (escrow, number)), Vec::new());
        for (index, release) in releases.iter().enumerate() {
            if !self.release_hold(escrow, settlement, release)? {
                self.record_orphan(escrow, (release.hold.offer_id, 0), release);
                self.report_orphaned_release(escrow, release);
                orphaned_offers.push((index, release.hold.offer_id));
            }
        }
        for credit in credits {
            // A repeated decision thus pays no purse twice that is on the shard of its offer's hold.
            let release_index =
                if let CreditPurpose::Payout(payout) = &credit.purpose { payout.release_index } else { None };
            match orphaned_offers.iter().find(|&&(index, _)| Some(index) == release_index.map(usize::from)) {
                Some(&(_, offer_id)) => {
                    self.record_orphan(escrow, (offer_id, 1), &credit);
                    self.report_orphaned_credit(escrow, &credit, "the hold of the payee's own offer does not exist");
                }
                None => self.apply_credit(escrow, settlement, credit)?,
            }
        }
        Ok(())
    }

    /// Returns false, and changes nothing, unless `release` names an unreleased hold of `escrow` and accounts for all of it.
    #[inline]
    fn release_hold(
        &mut self,
        escrow: ShardId,
        settlement: Option<SettlementId>,
        release: &Release,
    ) -> Result<bool, StateError> {
        let Release { hold: id, outcome } = release;
        let is_releasable = |hold: &Hold| {
            let is_accounted = match outcome {
                ReleaseOutcome::Refunded { .. } => true,
                ReleaseOutcome::Paid { paid_count, receipt, .. } => {
                    let change = receipt.as_ref().map_or(&Amount::Units(0), |receipt| &receipt.change);
                    hold.amount.covers(change) && hold.amount.count() - change.count() == *paid_count
                }
                ReleaseOutcome::Filled { spent, remainder_count } => {
                    hold.amount.covers(spent) && hold.amount.count() - spent.count() == *remainder_count
                }
            };
            hold.escrow == escrow && hold.offer_id == id.offer_id && !hold.is_released && is_accounted
        };
        let details = Details { offer_key: Some(id.key.offer_key), settlement, ..Details::default() };
        match outcome {
            ReleaseOutcome::Refunded { reason, reply } => {
                let Some(hold) = self.service.store.remove_hold_if(id.key, is_releasable, self.host)? else {
                    return Ok(false);
                };
                self.return_to_source(
                    &hold,
                    EntryKind::Refund,
                    &hold.amount,
                    Details { memo: Some(reason), ..details },
                )?;
                self.send_refund_receipt(hold, reason, *reply)?;
            }
            ReleaseOutcome::Paid { awaits_payee: false, receipt: None, .. } => {
                let Some(hold) = self.service.store.remove_hold_if(id.key, is_releasable, self.host)? else {
                    return Ok(false);
                };
                self.record_release(&hold, details)?;
            }
            ReleaseOutcome::Paid { awaits_payee, receipt, .. } => {
                let Some(hold) = self.service.store.find_hold(id.key, self.host)?.filter(is_releasable) else {
                    return Ok(false);
                };
                // The rest of a partly filled offer can return without a settlement of its own.
                let settlement = if settlement.is_some() { settlement } else { find_fill_settlement(&hold)? };
                let memo = receipt.as_ref().and_then(|receipt| receipt.reason.as_deref());
                let details = Details { memo, settlement, ..details };
                if !awaits_payee {
                    self.record_release(&hold, details)?;
                }
                if let Some(receipt) = receipt.as_ref().filter(|receipt| !receipt.change.is_empty()) {
                    self.fail_guarded_steps(hold.key.purse, &receipt.change)?;
                    self.return_to_source(&hold, EntryKind::Change, &receipt.change, details)?;
                }
                self.start_settling(hold, settlement, *awaits_payee, receipt.as_deref().cloned())?;
            }
            ReleaseOutcome::Filled { spent, .. } => {
                let Some(hold) = self.service.store.remove_hold_if(id.key, is_releasable, self.host)? else {
                    return Ok(false);
                };
                let settings = self.get_settings(id.key.purse.ledger())?;
                self.record_entry(&settings, EntryKind::Release, id.key.purse, spent, details)?;
                self.store_remainder(hold, spent, settlement)?;
            }
        }
        Ok(true)
    }

    #[inline]
    pub fn record_release(&mut self, hold: &Hold, details: Details<'_>) -> Result<(), StateError> {
        self.record_movement(EntryKind::Release, hold.key.purse, &hold.amount, details)
    }

    /// Like [`Self::record_entry`], for a caller that has no other use for the settings.
    #[inline]
    fn record_movement(
        &mut self,
        kind: EntryKind,
        purse: PurseKey,
        amount: &Amount,
        details: Details<'_>,
    ) -> Result<(), StateError> {
        if self.service.settings.lacks_journal(purse.ledger()) {
            return Ok(());
        }
        let settings = self.get_settings(purse.ledger())?;
        self.record_entry(&settings, kind, purse, amount, details)
    }

    fn return_to_source(
        &mut self,
        hold: &Hold,
        kind: EntryKind,
        amount: &Amount,
        details: Details<'_>,
    ) -> Result<(), StateError> {
        let HoldKey { purse, .. } = hold.key;
        self.service.store.reverse_debit(hold.get_source(), amount, self.host)?;
        self.record_movement(kind, purse, amount, details)
    }

    #[inline]
    fn apply_credit(
        &mut self,
        escrow: ShardId,
        settlement: Option<SettlementId>,
        credit: Credit,
    ) -> Result<(), StateError> {
        let ledger = credit.destination.vat.get_ledger_vat();
        let Some(payee) = self.choose_payee(&credit)? else {
            self.record_orphan(
                escrow,
                (settlement.map_or(0, |(_, number)| number), 2 + self.service.counters.orphaned_payout_count),
                &credit,
            );
            self.report_orphaned_credit(escrow, &credit, "the shard has no purse of the ledger that can receive it");
            return Ok(());
        };
        let Credit { account, amount, purpose, .. } = credit;
        let purse = match payee {
            Payee::Named(purse) | Payee::NewPurse(purse) | Payee::Withheld(purse) | Payee::Overflow(purse) => {
                Some(purse)
            }
            Payee::Nobody => None,
        };
        let mut details = Details { settlement, ..Details::default() };
        if let CreditPurpose::Payout(payout) = &purpose {
            (details.counterparty, details.offer_key) = (payout.payer, Some(payout.offer_key));
            if let Some(payer) = &payout.awaiting_payer {
                self.send_notice(**payer, account, Notice::Payee(purse.map(|purse| purse.id)))?;
            }
        }
        if let Some(purse) = purse {
            self.fail_guarded_steps(purse, &amount)?;
            self.service.store.credit(purse, &amount, self.host)?;
            self.record_movement(EntryKind::Payout, purse, &amount, details)?;
        }
        let offer = match purpose {
            CreditPurpose::Payout(payout) => {
                Some(PaidOffer { ledger, account, amount, route: payout.receipt, settlement })
            }
            CreditPurpose::Fee(holds) | CreditPurpose::DatedFee(holds, _) => {
                holds.into_iter().try_for_each(|hold| self.send_notice(hold, account, Notice::Fee))?;
                None
            }
        };
        let result = match payee {
            Payee::NewPurse(purse) => {
                let settings = self.get_settings(ledger)?;
                if settings.policy.is_some() {
                    return self.request_purse_approval(purse, account, offer, &settings);
                }
                PayoutResult::NewPurse(purse)
            }
            Payee::Withheld(purse) => {
                let (settings, account) = (self.get_settings(ledger)?, self.host.resolve_heir(account)?);
                self.request_purse_approval(purse, account, None, &settings)?;
                if self.host.get_format_version() >= FORMAT_VERSION_5 {
                    PayoutResult::Withheld
                } else {
                    PayoutResult::Overflow
                }
            }
            Payee::Named(_) | Payee::Nobody => PayoutResult::Named,
            Payee::Overflow(_) => PayoutResult::Overflow,
        };
        offer.map_or(Ok(()), |offer| self.report_payout(offer, result))
    }

    /// Returns `None` if the destination is unusable, and the shard has no row left even for an overflow purse.
    ///
    /// The destination of an offer was checked for a revocation before the offer opened. That of a fee is checked now.
    #[inline]
    fn choose_payee(&mut self, credit: &Credit) -> Result<Option<Payee>, StateError> {
        let Credit { destination, amount, purpose, .. } = credit;
        let object = PurseObject::parse(destination.vat, destination.object_id);
        if let Some(PurseObject { key, epoch, facet: Facet::Full | Facet::Deposit }) = object
            && destination.permits(b"deposit", self.host.get_time())
            && let Some(purse) = self.service.store.find_purse(key, self.host)?
            && (purse.epoch == epoch || self.precedes_revocation(purpose, key, epoch)?)
        {
            return Ok(Some(Payee::Named(key)));
        }
        let Some(settings) = self.find_settings(destination.vat.get_ledger_vat())? else { return Ok(None) };
        if amount.is_empty() {
            return Ok(Some(Payee::Nobody));
        }
        if let Some(purse) = self.find_diversion(credit)? {
            return Ok(Some(Payee::Named(purse)));
        }
        let partition = object.map_or(0, |object| object.key.get_partition(settings.partition_count()));
        self.create_fallback_purse(
            credit,
            NewPurse { is_approved: settings.policy.is_none(), ..settings.describe_new_purse(partition) },
        )
    }

    /// Returns whether a credit pays an offer that was funded, or a fee that was settled, when `epoch` of `purse` ended. This service checks the destination of
    /// an offer before it opens.
    #[cold]
    fn precedes_revocation(
        &mut self,
        purpose: &CreditPurpose,
        purse: PurseKey,
        epoch: Epoch,
    ) -> Result<bool, StateError> {
        let payout = match purpose {
            CreditPurpose::Payout(payout) => payout,
            CreditPurpose::Fee(_) => return Ok(false),
            &CreditPurpose::DatedFee(_, time) => {
                let end = self.service.store.find_revocation_time(purse, epoch, self.host)?;
                return Ok(end.is_some_and(|end| time.precedes_revocation(end)));
            }
        };
        let end_time_us = read_revocation_time(purse, epoch, self.host)?;
        Ok(payout
            .funding_time_us
            .zip(end_time_us)
            .is_none_or(|(funding_time_us, end_time_us)| funding_time_us <= end_time_us))
    }

    #[cold]
    fn create_fallback_purse(&mut self, credit: &Credit, new_purse: NewPurse) -> Result<Option<Payee>, StateError> {
        let (ledger, account): (VatId, _) = (new_purse.ledger, self.host.resolve_heir(credit.account)?);
        self.mark_registered(ledger, account)?;
        let owner = Owner { account, token: if credit.is_delegated { Owner::UNKNOWN_TOKEN } else { 0 } };
        match self.service.store.create_purse(new_purse, owner, self.host) {
            Ok(purse) => {
                self.record_diversion(credit, purse)?;
                let is_withheld = account != credit.account || is_receipt_limited(&credit.destination);
                Ok(Some(if is_withheld { Payee::Withheld(purse) } else { Payee::NewPurse(purse) }))
            }
            Err(failure) => {
                failure.into_refusal()?;
                Ok(self.service.store.open_overflow_purse(new_purse, account, self.host)?.map(Payee::Overflow))
            }
        }
    }

    #[cold]
    fn report_orphaned_release(&mut self, escrow: ShardId, Release { hold, outcome }: &Release) {
        let (method, reply) = match outcome {
            ReleaseOutcome::Refunded { reply, .. } => ("refund", *reply),
            ReleaseOutcome::Paid { receipt, .. } => ("release", receipt.as_ref().and_then(|receipt| receipt.reply)),
            ReleaseOutcome::Filled { .. } => ("fill", None),
        };
        let HoldKey { purse, offer_key } = hold.key;
        self.report_orphan(
            (escrow, purse.ledger()),
            method,
            vec![(purse.id, offer_key)],
            reply,
            "the hold does not exist",
        );
    }

    #[cold]
    fn report_orphaned_credit(&mut self, escrow: ShardId, credit: &Credit, cause: &str) {
        let reply = match credit.purpose {
            CreditPurpose::Payout(Payout { receipt: ReceiptRoute::Direct(reply), .. }) => reply,
            _ => None,
        };
        let cause = format!("{:?} was not paid to account {}: {cause}", credit.amount, credit.account);
        self.report_orphan((escrow, credit.destination.vat.get_ledger_vat()), "credit", Vec::new(), reply, &cause);
    }

    /// Tells the operator, and the caller that awaits the offer's receipt.
    fn report_orphan(
        &mut self,
        (escrow, ledger): (ShardId, VatId),
        method: &str,
        holds: Vec<(u64, u64)>,
        reply: Option<ReplyTarget>,
        cause: &str,
    ) {
        let (sender, time_us) = (VatId::new(escrow, Role::Escrow, 0), self.host.get_time_us());
        self.host.record_orphaned_payout(OrphanedPayout {
            ledger,
            sender,
            method: method.into(),
            holds,
            time_us,
            cause: cause.into(),
        });
        // The right to reply of a keyed offer leads to its key.
        if let Some(reply) = reply.filter(|reply| reply.vat.role() != Some(Role::Ledger)) {
            let reason =
                format!("ledger {ledger} discarded the offer's {method}, because a shard has lost committed state");
            self.send_message(create_reply(ledger, reply.account, reply, Err(Refusal::new(Status::Abandoned, reason))));
        }
    }

    /// Keeps a part of a decision that cannot be applied, for the operator.
    #[cold]
    fn record_orphan(&mut self, escrow: ShardId, (id, index): (OfferId, u64), part: &impl Serialize) {
        put_record(StateKey::new(LEDGER_ORPHANED_PAYOUTS, [escrow.0.into(), id, index]), part, self.host);
        self.service.counters.orphaned_payout_count += 1;
    }
}
