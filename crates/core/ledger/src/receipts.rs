//! Sends each receipt once, after every purse that it mentions was credited.
//!
//! The receipt of an offer with change, a key, several fills, a journal or a fee on a third shard leaves from the shard of its hold. Each
//! shard that credits a part of it sends a [`Notice`] there. A notice can precede the release, so the hold counts both, and stays until
//! nothing is missing. Every other receipt leaves from the shard of its payout.

use std::sync::Arc;

use kenvat_interface::{Amount, Outcome, PurseId, Receipt};
use kenvat_protocol::codec::{Reader, encode_value, write_value};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Role, ShardId, VatId};
use serde::{Deserialize, Serialize};

use crate::call::{Call, Key, Method};
use crate::encoding::AmountEncoding;
use crate::ids::{HoldKey, PurseKey};
use crate::journal::Details;
use crate::messages::PeerMessage;
use crate::operation::{Answer, Operation, create_first_reference, create_handle, create_reply};
use crate::payouts::SettlementId;
use crate::settlement::{AwaitedReceipt, HoldId, ReceiptRoute};
use crate::store::{Hold, KeyedResult, StoredReceipt};

const OVERFLOW_REASON: &str = "the destination is unusable and the account is at its purse quota; use recover_purses";
const UNAPPROVED_REASON: &str = "the destination is unusable and the issuer's policy has not approved a new purse; \
    recover_purses asks it again, and lists the purse once it has";

const WITHHELD_REASON: &str =
    "the destination is unusable, and only the account of the new purse can get it; use recover_purses";

/// Which purse has got a payout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PayoutResult {
    #[default]
    Named,
    NewPurse(PurseKey),
    Overflow,
    Unapproved,
    /// A new purse that the receiver of the receipt is not entitled to. Format version 4 has [`Self::Overflow`] in its place.
    Withheld,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// The offer's payout was credited.
    Payout(PayoutResult),
    /// The fees of one shard were credited.
    Fee,
    /// The hold has paid this purse, which its journal entry names.
    Payee(Option<PurseId>),
    /// This shard has [recorded](crate::diversions) the new purse of the offer.
    Diversion(ShardId),
    /// From the hold to that shard: the offer has no further payout.
    DiversionEnded,
}

/// An offer whose payout this shard has credited.
#[derive(Serialize, Deserialize)]
pub struct PaidOffer {
    /// The ledger of the payout.
    pub ledger: VatId,
    pub account: AccountId,
    #[serde(with = "AmountEncoding")]
    pub amount: Amount,
    pub route: ReceiptRoute,
    pub settlement: Option<SettlementId>,
}

/// The [`Hold::extension`] of a hold whose offer is paid in whole or in part.
#[derive(Default, Serialize, Deserialize)]
struct Settling {
    /// The next three fields come with the release. The last two are cleared once they are done.
    settlement: Option<SettlementId>,
    receipt: Option<AwaitedReceipt>,
    awaits_payee: bool,
    notice_count: u64,
    payout_result: PayoutResult,
    payee: Option<Option<PurseId>>,
    /// The shard that has sent [`Notice::Diversion`]. It follows the other fields, and only if it is present.
    #[serde(skip)]
    diversion_shard: Option<ShardId>,
}

impl Settling {
    fn from_hold(hold: &Hold) -> Result<Self, StateError> {
        if hold.extension.is_empty() {
            return Ok(Self::default());
        }
        let mut reader = Reader::new(&hold.extension);
        let settling: Self = reader.read_value()?;
        let diversion_shard = (!reader.remaining().is_empty()).then(|| reader.read_value()).transpose()?;
        Ok(Self { diversion_shard, ..settling })
    }

    fn encode(&self) -> Vec<u8> {
        let mut output = encode_value(self);
        self.diversion_shard.inspect(|shard| write_value(&mut output, shard));
        output
    }
}

/// Returns the settlement of the last fill of `hold`, if it has had one.
pub fn find_fill_settlement(hold: &Hold) -> Result<Option<SettlementId>, StateError> {
    Ok(Settling::from_hold(hold)?.settlement)
}

/// Among the methods that an offer's destination permits, says that its receipt must not have a new purse. A ledger removes this
/// name from the destinations of its callers, and version 0.4.0 passes it on.
const WITHHOLDING_MARKER: &str = "";

/// As the `retention_us` of a `wait_for_receipt`, which has no other use, says the same. No valid retention reaches it.
const WITHHOLDING_RETENTION_US: u64 = 1 << 47;

/// Returns whether the reference that `message` calls does not permit `withdraw`.
#[inline]
fn forbids_withdrawal(message: &Message) -> bool {
    let MessageKind::Call { target, .. } = &message.kind else { return false };
    let methods = target.restriction.as_ref().and_then(|restriction| restriction.methods.as_ref());
    methods.is_some_and(|methods| !methods.iter().any(|method| method == "withdraw"))
}

/// As [`limit_receipt`], for the `key` of the `wait_for_receipt` in `message`.
pub fn limit_awaited_receipt(message: &Message, key: Key) -> Key {
    if forbids_withdrawal(message) { Key { retention_us: WITHHOLDING_RETENTION_US, ..key } } else { key }
}

/// Returns whether a stored receipt must not give its new purse to `call`, whichever reference has made the offer.
pub fn is_reader_limited(call: &Call) -> bool {
    match &call.method {
        Method::Offer(offer) => is_receipt_limited(&offer.destination),
        Method::WaitForReceipt(key) => key.retention_us == WITHHOLDING_RETENTION_US,
        _ => false,
    }
}

/// Replaces the new purse of a receipt by a reason.
pub fn withhold_purse(mut result: KeyedResult) -> KeyedResult {
    if let KeyedResult::Receipt(StoredReceipt { purse: purse @ Some(_), reason, .. }) = &mut result {
        (*purse, *reason) = (None, join_reasons(reason.take(), Some(WITHHELD_REASON.into())));
    }
    result
}

fn join_reasons(first: Option<String>, second: Option<String>) -> Option<String> {
    [first, second].into_iter().flatten().reduce(|first, second| first + "; " + &second)
}

/// Keeps a new purse out of the receipt of the offer in `message`, unless the reference that it calls also permits `withdraw`.
/// `destination` must permit no other method than `deposit`, or all.
#[inline]
pub fn limit_receipt(message: &Message, destination: &mut ObjectReference) {
    if forbids_withdrawal(message) {
        let restriction = Arc::make_mut(destination.restriction.get_or_insert_default());
        restriction.methods.get_or_insert_with(|| vec!["deposit".into()]).insert(0, WITHHOLDING_MARKER.into());
    }
}

/// Returns whether [`limit_receipt`] has marked `destination`.
pub fn is_receipt_limited(destination: &ObjectReference) -> bool {
    let methods = destination.restriction.as_ref().and_then(|restriction| restriction.methods.as_ref());
    methods.and_then(|methods| methods.first()).is_some_and(|method| method == WITHHOLDING_MARKER)
}

#[inline]
fn create_paid_receipt(
    amount: Amount,
    change: Option<Amount>,
    result: PayoutResult,
    settlement: Option<SettlementId>,
) -> Receipt<PurseKey> {
    let (purse, reason) = match result {
        PayoutResult::Named => (None, None),
        PayoutResult::NewPurse(purse) => (Some(purse), None),
        PayoutResult::Overflow => (None, Some(OVERFLOW_REASON.into())),
        PayoutResult::Unapproved => (None, Some(UNAPPROVED_REASON.into())),
        PayoutResult::Withheld => (None, Some(WITHHELD_REASON.into())),
    };
    let settlement = settlement.map(|(shard, number)| kenvat_interface::SettlementId { shard: shard.0, number });
    Receipt { outcome: Outcome::Paid, amount, change, reason, purse, settlement }
}

impl Operation<'_> {
    #[inline]
    pub fn report_payout(&mut self, offer: PaidOffer, result: PayoutResult) -> Result<(), StateError> {
        match offer.route {
            ReceiptRoute::Direct(None) => {}
            ReceiptRoute::Direct(Some(reply)) => {
                self.send_receipt(
                    (offer.ledger, offer.account),
                    reply,
                    create_paid_receipt(offer.amount, None, result, offer.settlement),
                );
            }
            ReceiptRoute::Hold(hold) => self.send_notice(hold, offer.account, Notice::Payout(result))?,
        }
        Ok(())
    }

    pub fn report_approval(&mut self, offer: PaidOffer, purse: PurseKey, is_approved: bool) -> Result<(), StateError> {
        self.report_payout(offer, if is_approved { PayoutResult::NewPurse(purse) } else { PayoutResult::Unapproved })
    }

    /// A hold of this shard gets the notice at once, which keeps the journal's entries in the order of the settlement.
    pub fn send_notice(&mut self, hold: HoldId, account: AccountId, notice: Notice) -> Result<(), StateError> {
        if hold.key.purse.shard() == self.shard() {
            return self.handle_notice(hold, notice);
        }
        self.send_peer(hold.key.purse.shard(), account, PeerMessage::Notice(hold, notice));
        Ok(())
    }

    /// A notice without its hold belongs to a release that is recorded as orphaned.
    pub fn handle_notice(&mut self, id: HoldId, notice: Notice) -> Result<(), StateError> {
        if let Notice::DiversionEnded = notice {
            self.delete_diversion(id);
            return Ok(());
        }
        let hold = self.service.store.find_hold(id.key, self.host)?;
        let Some(hold) = hold.filter(|hold| hold.offer_id == id.offer_id) else { return Ok(()) };
        let mut settling = Settling::from_hold(&hold)?;
        match notice {
            Notice::Fee | Notice::Payout(PayoutResult::Named) => settling.notice_count += 1,
            Notice::Payout(result) => {
                (settling.payout_result, settling.notice_count) = (result, settling.notice_count + 1)
            }
            Notice::Payee(purse) => settling.payee = Some(purse),
            Notice::Diversion(shard) => settling.diversion_shard = Some(shard),
            Notice::DiversionEnded => unreachable!("that notice needs no hold"),
        }
        self.advance_settling(hold, settling)
    }

    /// Releases a hold whose receipt or journal entry may have to wait for notices.
    pub fn start_settling(
        &mut self,
        hold: Hold,
        settlement: Option<SettlementId>,
        awaits_payee: bool,
        receipt: Option<AwaitedReceipt>,
    ) -> Result<(), StateError> {
        let settling = Settling { settlement, receipt, awaits_payee, ..Settling::from_hold(&hold)? };
        self.advance_settling(Hold { is_released: true, ..hold }, settling)
    }

    /// Stores what a fill has left of a hold that is not in the store.
    pub fn store_remainder(
        &mut self,
        hold: Hold,
        spent: &Amount,
        settlement: Option<SettlementId>,
    ) -> Result<(), StateError> {
        let extension = Settling { settlement, ..Settling::from_hold(&hold)? }.encode();
        self.service.store.insert_hold(Hold { amount: hold.amount.saturating_sub(spent), extension, ..hold }, self.host)
    }

    fn advance_settling(&mut self, hold: Hold, mut settling: Settling) -> Result<(), StateError> {
        if let Some(counterparty) = settling.payee.filter(|_| settling.awaits_payee) {
            let (offer_key, settlement) = (Some(hold.key.offer_key), settling.settlement);
            self.record_release(&hold, Details { counterparty, offer_key, settlement, ..Details::default() })?;
            settling.awaits_payee = false;
        }
        let receipt =
            settling.receipt.take_if(|receipt| receipt.notice_count <= settling.notice_count && !settling.awaits_payee);
        if hold.is_released && !settling.awaits_payee && settling.receipt.is_none() {
            self.service.store.remove_hold_if(hold.key, |_| true, self.host)?;
            if let Some(shard) = settling.diversion_shard {
                let id = HoldId { key: hold.key, offer_id: hold.offer_id };
                self.send_peer(shard, hold.owner.account, PeerMessage::Notice(id, Notice::DiversionEnded));
            }
        } else {
            let (is_released, extension) = (hold.is_released, settling.encode());
            self.service.store.modify_hold(
                hold.key,
                |hold| (hold.is_released, hold.extension) = (is_released, extension),
                self.host,
            )?;
        }
        let Some(AwaitedReceipt { reply, payout, change, reason, .. }) = receipt else { return Ok(()) };
        let change = Some(change).filter(|change| !change.is_empty());
        let mut receipt = create_paid_receipt(payout, change, settling.payout_result, settling.settlement);
        receipt.reason = join_reasons(reason, receipt.reason);
        self.deliver_receipt((hold.key, hold.owner.account), reply, receipt)
    }

    pub fn send_refund_receipt(
        &mut self,
        hold: Hold,
        reason: &str,
        reply: Option<ReplyTarget>,
    ) -> Result<(), StateError> {
        let receipt = Receipt {
            outcome: Outcome::Refunded,
            amount: hold.amount,
            change: None,
            reason: Some(reason.into()),
            purse: None,
            settlement: None,
        };
        self.deliver_receipt((hold.key, hold.owner.account), reply, receipt)
    }

    /// On the shard of the offer's hold, gives its receipt to its caller or to its key.
    fn deliver_receipt(
        &mut self,
        (HoldKey { purse: source, offer_key }, account): (HoldKey, AccountId),
        reply: Option<ReplyTarget>,
        receipt: Receipt<PurseKey>,
    ) -> Result<(), StateError> {
        match reply {
            Some(reply) if reply.vat.role() == Some(Role::Ledger) => {
                let Receipt { outcome, amount, change, reason, purse, settlement } = receipt;
                let purse = purse.map(create_first_reference).map(|purse| (purse.vat.0, purse.object_id));
                self.store_receipt(
                    reply,
                    source,
                    StoredReceipt { offer_key, outcome, amount, change, reason, purse, settlement },
                )?;
            }
            Some(reply) => self.send_receipt((source.ledger(), account), reply, receipt),
            None => {}
        }
        Ok(())
    }

    /// A receipt that names no other purse than the offer's own reveals only the decision, so it need not wait for this batch.
    #[inline]
    fn send_receipt(&mut self, (ledger, account): (VatId, AccountId), reply: ReplyTarget, receipt: Receipt<PurseKey>) {
        let Receipt { outcome, amount, change, reason, purse, settlement } = receipt;
        let reveals_only_decision = outcome == Outcome::Refunded || (purse.is_none() && reason.is_none());
        let receipt = Receipt { outcome, amount, change, reason, purse: create_handle(&purse), settlement };
        let answer = Answer::from_references(&receipt, purse.map(create_first_reference));
        let message = create_reply(ledger, account, reply, Ok(answer));
        if reveals_only_decision { self.host.send_receipt(message) } else { self.send_message(message) }
    }
}
