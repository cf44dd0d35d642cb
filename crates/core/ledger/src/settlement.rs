//! Turns an escrow's decision into one [`Apply`] for each shard that it concerns.
//!
//! A hold and the purses that it pays can be on different shards, so conservation depends on these messages. Nothing else
//! builds one.

mod encoding;

use kenvat_interface::{Amount, OfferId};
use kenvat_protocol::message::{Message, ObjectReference, ReplyTarget};
use kenvat_protocol::{AccountId, Role, ShardId, VatId};
use kenvat_shard_state::Host;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::call_times::CallTime;
use crate::encoding::AmountEncoding;
use crate::ids::{HoldKey, is_local_purse, locate_object};
use crate::messages::{Envelope, PeerMessage};
use crate::offer_extension::{Fills, OfferExtension};

/// An offer as its escrow has recorded it.
#[derive(Clone, Copy, Debug)]
pub struct DecidedOffer<'a> {
    pub id: OfferId,
    pub hold: HoldKey,
    pub account: AccountId,
    pub is_delegated: bool,
    /// Whether the ledger of the hold had a journal when it funded the offer.
    pub has_journal: bool,
    pub give: &'a Amount,
    pub destination: &'a ObjectReference,
    /// When a Wasm ledger of 0.3.0 created the hold, by its shard.
    pub funding_time_us: Option<u64>,
    /// The right to reply that came with `add`.
    pub reply: Option<ReplyTarget>,
    pub extension: Option<&'a OfferExtension>,
}

/// One offer's part of a settlement.
#[derive(Clone, Copy, Debug)]
pub struct OfferShare<'a> {
    pub offer: DecidedOffer<'a>,
    pub payout: &'a Amount,
    pub change: Option<&'a Amount>,
    /// In a swap, the index of the share whose whole hold is `payout`.
    pub payer_index: Option<usize>,
    /// The units or items that stay in the hold, if the offer stays open. `offer.give` is then the part that it spends.
    pub remainder_count: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub struct FeeShare<'a> {
    pub destination: &'a ObjectReference,
    pub amount: &'a Amount,
    /// The agent's.
    pub account: AccountId,
    pub is_delegated: bool,
}

/// One shard's part of a decision. It has at least one release or credit.
#[derive(Debug)]
pub struct Apply {
    /// Counts the settlements of the sending escrow. A refund has none.
    pub(crate) settlement_number: Option<u64>,
    pub(crate) releases: SmallVec<[Release; 1]>,
    /// The fees come first, so that no receipt of this shard precedes them.
    pub(crate) credits: SmallVec<[Credit; 1]>,
    /// The account whose flow the message counts against.
    account: AccountId,
}

/// Names a hold, and no later one that has its `offer_key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldId {
    pub key: HoldKey,
    pub offer_id: OfferId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Release {
    pub hold: HoldId,
    pub outcome: ReleaseOutcome,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ReleaseOutcome {
    Refunded {
        reason: String,
        reply: Option<ReplyTarget>,
    },
    Paid {
        /// The units or items that other purses get.
        paid_count: u64,
        /// Whether the hold's journal entry waits for the notice that names the purse which it has paid.
        awaits_payee: bool,
        /// Absent if there is no change, and the payout's shard sends the receipt.
        receipt: Option<Box<AwaitedReceipt>>,
    },
    /// Other purses get a part of the hold, and the offer stays open.
    Filled {
        #[serde(with = "AmountEncoding")]
        spent: Amount,
        /// It decreases with each fill, so a repeated one matches no hold.
        remainder_count: u64,
    },
}

/// A receipt that the hold's shard sends, once it has `notice_count` notices of credits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitedReceipt {
    pub reply: Option<ReplyTarget>,
    #[serde(with = "AmountEncoding")]
    pub payout: Amount,
    /// Empty if there is none.
    #[serde(with = "AmountEncoding")]
    pub change: Amount,
    /// One for each payout, and one for each shard with a fee that must precede the receipt.
    pub notice_count: u64,
    /// Why `change` has returned, if the offer has ended without a settlement after a fill.
    pub reason: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Credit {
    pub destination: ObjectReference,
    /// Gets the amount if `destination` is unusable.
    pub account: AccountId,
    pub is_delegated: bool,
    #[serde(with = "AmountEncoding")]
    pub amount: Amount,
    pub purpose: CreditPurpose,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum CreditPurpose {
    /// With the holds whose receipts wait for it.
    Fee(Vec<HoldId>),
    Payout(Payout),
    /// As [`Self::Fee`], with the time of its settlement.
    DatedFee(Vec<HoldId>, CallTime),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Payout {
    /// The key of the payee's offer.
    pub offer_key: u64,
    /// The index of the payee's release, if that is in the same message.
    pub release_index: Option<u8>,
    /// In a swap, the purse of the other offer.
    pub payer: Option<u64>,
    /// The other offer's hold, if that has `awaits_payee`.
    pub awaiting_payer: Option<Box<HoldId>>,
    pub receipt: ReceiptRoute,
    /// Present if a Wasm ledger may have funded the offer. That did not check the destination until the payout.
    pub funding_time_us: Option<u64>,
}

/// Where the result of a payout goes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReceiptRoute {
    /// To the caller, as the receipt.
    Direct(Option<ReplyTarget>),
    /// To the payee's hold, which has an [`AwaitedReceipt`].
    Hold(HoldId),
}

impl DecidedOffer<'_> {
    fn get_hold_id(&self) -> HoldId {
        HoldId { key: self.hold, offer_id: self.id }
    }

    /// Returns nothing before the first fill.
    #[inline]
    pub fn get_past_fills(&self) -> Option<&Fills> {
        self.extension?.get_fills().filter(|fills| fills.fill_count > 0)
    }

    /// The right to reply of a keyed offer leads to the key, which is on the hold's shard.
    pub fn is_keyed(&self) -> bool {
        self.reply.is_some_and(|reply| reply.vat.role() == Some(Role::Ledger))
    }
}

/// The messages of one decision, each with its shard.
pub type ShardMessages = SmallVec<[(ShardId, Apply); 2]>;

impl Apply {
    fn new(settlement_number: Option<u64>, account: AccountId) -> Self {
        Self { settlement_number, releases: SmallVec::new(), credits: SmallVec::new(), account }
    }

    /// Adds the time to the fees for shard `receiver`, so that a later revocation does not divert them.
    #[inline]
    pub fn date_fees(&mut self, host: &dyn Host, receiver: ShardId) {
        for credit in &mut self.credits {
            if let CreditPurpose::Fee(holds) = &mut credit.purpose
                && let Some(time) = CallTime::date_payment(host, receiver)
            {
                credit.purpose = CreditPurpose::DatedFee(std::mem::take(holds), time);
            }
        }
    }

    /// `cut_number` is that of the service on the shard of `escrow`.
    #[inline]
    pub fn into_message(self, escrow: VatId, receiver: ShardId, cut_number: u64) -> Message {
        let account = self.account;
        Envelope { cut_number, message: PeerMessage::Apply(self) }.to_message(escrow, account, receiver)
    }

    pub(crate) fn iterate_paid_holds(&self) -> impl Iterator<Item = HoldKey> {
        let releases = self.releases.iter().filter(|release| matches!(release.outcome, ReleaseOutcome::Paid { .. }));
        releases.map(|release| release.hold.key)
    }

    /// Calls `visit` with each ledger and each amount by which the message changes the sum of its purses and holds.
    pub fn visit_unit_effects(&self, mut visit: impl FnMut(VatId, i128)) {
        for Release { hold, outcome } in &self.releases {
            let paid_count = match outcome {
                ReleaseOutcome::Paid { paid_count, .. } => *paid_count,
                ReleaseOutcome::Filled { spent, .. } => spent.count(),
                ReleaseOutcome::Refunded { .. } => continue,
            };
            visit(hold.key.purse.ledger(), -i128::from(paid_count));
        }
        for credit in &self.credits {
            visit(credit.destination.vat.get_ledger_vat(), credit.amount.count().into());
        }
    }
}

/// Returns the message for the shard of `hold` that returns the whole hold to its purse.
pub fn build_refund(hold: HoldId, account: AccountId, reply: Option<ReplyTarget>, reason: &str) -> (ShardId, Apply) {
    let mut apply = Apply::new(None, account);
    apply.releases.push(Release { hold, outcome: ReleaseOutcome::Refunded { reason: reason.into(), reply } });
    (hold.key.purse.shard(), apply)
}

/// As [`build_refund`], for an offer that has had `fills`. Its receipt is that of a paid offer, with the rest as change.
pub fn build_remainder_refund(offer: &DecidedOffer<'_>, fills: &Fills, reason: &str) -> (ShardId, Apply) {
    let receipt = AwaitedReceipt {
        reply: offer.reply,
        payout: fills.received.clone(),
        change: offer.give.clone(),
        notice_count: fills.fill_count,
        reason: Some(reason.into()),
    };
    let outcome = ReleaseOutcome::Paid { paid_count: 0, awaits_payee: false, receipt: Some(Box::new(receipt)) };
    let mut apply = Apply::new(None, offer.account);
    apply.releases.push(Release { hold: offer.get_hold_id(), outcome });
    (offer.hold.purse.shard(), apply)
}

/// Returns the message that tells the shard of an accepted offer's hold that the offer is open, if it is a keyed one.
pub fn create_opening_notice(offer: &DecidedOffer<'_>, escrow: VatId, cut_number: u64) -> Option<Message> {
    let message = PeerMessage::OfferOpened(offer.reply.filter(|_| offer.is_keyed())?);
    Some(Envelope { cut_number, message }.to_message(escrow, offer.account, offer.hold.purse.shard()))
}

/// Returns the messages of settlement `number` of the escrow on `escrow_shard`.
///
/// # Panics
///
/// If the payouts, change and fees of a ledger do not add up to what the offers give, or if one amount cannot hold the payouts
/// of an offer. The escrow has checked that.
pub fn build_settlement(
    escrow_shard: ShardId,
    number: u64,
    shares: &[OfferShare<'_>],
    fees: &[FeeShare<'_>],
) -> ShardMessages {
    let (mut messages, mut fee_notice_counts) =
        (ShardMessages::new(), SmallVec::<[u64; 2]>::from_elem(0, shares.len()));
    let locate_fee = |fee: &FeeShare<'_>| (fee.destination.vat.get_ledger_vat(), locate_object(fee.destination));
    for (index, fee) in fees.iter().enumerate() {
        let ((ledger, shard), mut holds) = (locate_fee(fee), Vec::new());
        // The escrow's shard credits its fees in the batch of the decision, and the payout's shard before the payout.
        if shard != escrow_shard && fees[index + 1..].iter().all(|later| locate_fee(later) != (ledger, shard)) {
            for (OfferShare { offer, remainder_count, .. }, notice_count) in shares.iter().zip(&mut fee_notice_counts) {
                if remainder_count.is_none()
                    && offer.destination.vat.get_ledger_vat() == ledger
                    && locate_object(offer.destination) != shard
                {
                    holds.push(offer.get_hold_id());
                    *notice_count += 1;
                }
            }
        }
        let FeeShare { destination, amount, account, is_delegated } = *fee;
        let (destination, amount, purpose) = (destination.clone(), amount.clone(), CreditPurpose::Fee(holds));
        let credit = Credit { destination, account, is_delegated, amount, purpose };
        open_message(&mut messages, shard, number, account).credits.push(credit);
    }
    for (share, fee_notice_count) in shares.iter().zip(fee_notice_counts) {
        let payer = share.payer_index.map(|index| &shares[index].offer);
        add_share(&mut messages, number, share, payer, fee_notice_count);
    }
    assert_conservation(&messages, number);
    messages
}

#[inline]
fn open_message(messages: &mut ShardMessages, shard: ShardId, number: u64, account: AccountId) -> &mut Apply {
    let index = messages.iter().position(|(candidate, _)| *candidate == shard).unwrap_or_else(|| {
        messages.push((shard, Apply::new(Some(number), account)));
        messages.len() - 1
    });
    &mut messages[index].1
}

#[inline]
fn add_share(
    messages: &mut ShardMessages,
    number: u64,
    &OfferShare { ref offer, payout, change, remainder_count, .. }: &OfferShare<'_>,
    payer: Option<&DecidedOffer<'_>>,
    fee_notice_count: u64,
) {
    let (hold, change) = (offer.get_hold_id(), change.filter(|change| !change.is_empty()));
    let past_fills = offer.get_past_fills();
    let is_whole = change.is_none() && past_fills.is_none() && remainder_count.is_none();
    let (hold_shard, payout_shard) = (offer.hold.purse.shard(), locate_object(offer.destination));
    // The receipt must follow the journal's entry of the release, from which `find_outcome` answers.
    let awaits_entry = offer.has_journal
        && (hold_shard != payout_shard || payer.is_some_and(|payer| locate_object(payer.destination) != hold_shard));
    let is_direct = is_whole && fee_notice_count == 0 && !offer.is_keyed() && !awaits_entry;
    let create_receipt = || {
        let total = past_fills.map_or_else(|| Some(payout.clone()), |fills| fills.received.checked_add(payout));
        Box::new(AwaitedReceipt {
            reply: offer.reply,
            payout: total.expect("the escrow has checked the sum of the offer's payouts"),
            change: change.cloned().unwrap_or(Amount::Units(0)),
            notice_count: 1 + fee_notice_count + past_fills.map_or(0, |fills| fills.fill_count),
            reason: None,
        })
    };
    let outcome = match remainder_count {
        Some(remainder_count) => ReleaseOutcome::Filled { spent: offer.give.clone(), remainder_count },
        None => ReleaseOutcome::Paid {
            paid_count: offer.give.count() - change.map_or(0, Amount::count),
            awaits_payee: offer.has_journal && payer.is_some(),
            receipt: (!is_direct).then(create_receipt),
        },
    };
    let releases = &mut open_message(messages, hold_shard, number, offer.account).releases;
    let release_index = (hold_shard == payout_shard).then_some(releases.len() as u8);
    releases.push(Release { hold, outcome });

    let purpose = CreditPurpose::Payout(Payout {
        offer_key: offer.hold.offer_key,
        release_index,
        payer: payer.map(|payer| payer.hold.purse.id),
        awaiting_payer: payer.filter(|payer| payer.has_journal).map(|payer| Box::new(payer.get_hold_id())),
        receipt: if is_direct { ReceiptRoute::Direct(offer.reply) } else { ReceiptRoute::Hold(hold) },
        funding_time_us: offer.funding_time_us.filter(|_| !is_local_purse(offer.hold.purse.id)),
    });
    let (destination, account, is_delegated) = (offer.destination.clone(), offer.account, offer.is_delegated);
    let credit = Credit { destination, account, is_delegated, amount: payout.clone(), purpose };
    open_message(messages, payout_shard, number, account).credits.push(credit);
}

#[inline]
fn assert_conservation(messages: &ShardMessages, number: u64) {
    let mut totals = SmallVec::<[(VatId, i128); 2]>::new();
    for (_, apply) in messages {
        apply.visit_unit_effects(|ledger, effect| match totals.iter_mut().find(|total| total.0 == ledger) {
            Some(total) => total.1 += effect,
            None => totals.push((ledger, effect)),
        });
    }
    for (ledger, total) in totals {
        assert!(total == 0, "settlement {number} would change the supply of ledger {ledger} by {total}");
    }
}
