//! What the operator and the holders of purses learn about open offers, and the operator's refund.

use kenvat_interface::limits::MAX_PAGE_ENTRY_COUNT;
use kenvat_interface::{AccountUsage, CloseReason, OfferFilter, OfferId, OfferInfo, OfferState, Page};
use kenvat_protocol::message::Message;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::VatStatus;

use crate::arguments::decode_arguments;
use crate::offer::Offer;
use crate::operation::{MethodResult, Operation, create_method_error};
use crate::store::StoredOffer;

/// A page ends after this much work, so a filter that matches few offers gives short or empty pages.
const MAX_PAGE_FUEL: u64 = 20_000_000;
/// The archived offers that one read takes.
const READ_OFFER_COUNT: usize = 64;
const SORTED_ID_FUEL: u64 = 200;

/// `owner` is the account of `offer`, or the heir of a deleted one.
fn is_selected(offer: &Offer, owner: AccountId, filter: &OfferFilter) -> bool {
    let ledgers = [offer.get_give_ledger().0, offer.get_want_ledger().0];
    filter.ledger.is_none_or(|ledger| ledgers.contains(&VatId(ledger).get_ledger_vat().0))
        && filter.account.is_none_or(|account| account == offer.account.0 || account == owner.0)
        && filter.agent.is_none_or(|agent| agent == offer.agent.vat.0)
}

impl Operation<'_> {
    pub fn call_operator_method(&mut self, method: &[u8], message: &Message) -> MethodResult {
        match method {
            b"list_offers" => {
                decode_arguments!(message, "list_offers", cursor: Option<u64>, filter: Option<OfferFilter>);
                let page = self.list_offers(cursor.unwrap_or(0), &filter.unwrap_or_default())?;
                self.send_result(message, &page);
            }
            b"inspect_offer" => {
                decode_arguments!(message, "inspect_offer", offer_id: OfferId);
                let info = match self.find_listed_offer(offer_id)? {
                    Some((offer, _)) => Some(OfferInfo { data: offer.data.clone(), ..self.create_info(offer)? }),
                    None => None,
                };
                self.send_result(message, &info);
            }
            b"refund_offer" => {
                decode_arguments!(message, "refund_offer", offer_id: OfferId);
                let (found, reason) = (self.find_offer(offer_id)?, "declined: the operator refunded the offer");
                if let Some(stored) = &found {
                    self.close_offer(stored, reason, CloseReason::Cancelled);
                }
                let is_refunded = found.is_some() || self.decline_postponed_offer(offer_id, reason);
                self.send_result(message, &is_refunded);
            }
            b"get_usage" => {
                decode_arguments!(message, "get_usage", account: u64);
                let offer_weight = self.escrow.offers.get_usage(AccountId(account)).try_into().unwrap_or(u32::MAX);
                self.send_result(message, &AccountUsage { offer_weight, ..AccountUsage::default() });
            }
            b"read_settlements" => self.read_settlements(message)?,
            _ => {
                return Err(create_method_error(
                    method,
                    "list_offers, inspect_offer, refund_offer, get_usage, read_settlements",
                ));
            }
        }
        Ok(())
    }

    /// Answers a ledger's caller with the offer, or with the ledger's `fallback` if it is already decided.
    pub fn describe_offer(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "describe_offer", id: OfferId, fallback: OfferInfo);
        if self.postpone_behind_source(message, id)? {
            return Ok(());
        }
        let info = match self.find_offer(id)?.filter(|stored| stored.offer.hold_vat == message.sender) {
            Some(stored) => OfferInfo { is_cancellable: fallback.is_cancellable, ..self.create_info(stored.offer)? },
            None if self.escrow.postponed.contains_offer(id) => {
                OfferInfo { state: OfferState::AwaitingPolicy, ..fallback }
            }
            None => fallback,
        };
        self.send_result(message, &info);
        Ok(())
    }

    /// Returns an open or postponed offer, and its weight.
    pub fn find_listed_offer(&mut self, id: OfferId) -> Result<Option<(Offer, u64)>, StateError> {
        match self.find_offer(id)? {
            Some(stored) => Ok(Some(stored.into_weighed_offer())),
            None => self.find_postponed_offer(id),
        }
    }

    pub fn create_info(&mut self, offer: Offer) -> Result<OfferInfo, StateError> {
        let (state, waiting_for) = match self.escrow.postponed.contains_offer(offer.id) {
            true => (OfferState::AwaitingPolicy, offer.get_give_ledger().0),
            false => (OfferState::Open, offer.agent.vat.0),
        };
        Ok(OfferInfo {
            state,
            waiting_for,
            give_ledger: offer.get_give_ledger().0,
            purse: offer.hold.0,
            offer_key: offer.hold.1,
            id: Some(offer.id),
            want_ledger: Some(offer.get_want_ledger().0),
            deadline_us: Some(offer.deadline_us),
            account: Some(offer.account.0),
            is_agent_suspended: Some(self.host.get_vat_status(offer.agent.vat)? == VatStatus::Suspended),
            subject: offer.get_subject().map(Into::into),
            min_fill: offer.get_fills().map(|fills| fills.min_fill),
            received: offer.get_fills().map(|fills| fills.received.clone()),
            group: offer.get_group(),
            is_cancellable: None,
            data: Default::default(),
            give: offer.give,
            want: Some(offer.want),
        })
    }

    /// Lists the offers from `first_id` on, in the order of their ids.
    fn list_offers(&mut self, first_id: OfferId, filter: &OfferFilter) -> Result<Page<OfferInfo>, StateError> {
        let mut resident_ids = self.escrow.offers.resident.list_ids(first_id);
        resident_ids.extend(self.escrow.postponed.iterate_offers().map(|(id, _)| id).filter(|&id| id >= first_id));
        resident_ids.sort_unstable();
        self.fuel_used += resident_ids.len() as u64 * SORTED_ID_FUEL;
        let mut resident_ids = resident_ids.into_iter().peekable();
        let (mut archived_offers, mut next_archived_id) = (Vec::new().into_iter().peekable(), Some(first_id));
        let (mut page, mut weight) = (Page { entries: Vec::new(), next: None }, 0);
        loop {
            if let Some(id) = next_archived_id.filter(|_| archived_offers.peek().is_none()) {
                let offers = self.escrow.offers.archive.read_offers(id, READ_OFFER_COUNT, self.host)?;
                offers.iter().for_each(|stored| self.charge_offer(stored));
                next_archived_id = offers.get(READ_OFFER_COUNT - 1).and_then(|stored| stored.offer.id.checked_add(1));
                archived_offers = offers.into_iter().peekable();
            }
            let archived_id = archived_offers.peek().map(|stored: &StoredOffer| stored.offer.id);
            let found = match resident_ids.next_if(|&id| archived_id.is_none_or(|archived_id| id < archived_id)) {
                Some(id) => self.find_listed_offer(id)?,
                None => archived_offers.next().map(StoredOffer::into_weighed_offer),
            };
            let Some((offer, offer_weight)) = found else { return Ok(page) };
            let is_exhausted = self.fuel_used >= MAX_PAGE_FUEL && offer.id > first_id;
            if weight >= MAX_PAGE_ENTRY_COUNT || is_exhausted {
                return Ok(Page { next: Some(offer.id), ..page });
            }
            if is_selected(&offer, self.host.resolve_heir(offer.account)?, filter) {
                weight += offer_weight as usize;
                page.entries.push(self.create_info(offer)?);
            }
        }
    }
}
