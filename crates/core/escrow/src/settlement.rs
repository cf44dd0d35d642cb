//! The settlements that agents propose. Each method checks everything first, and only then removes offers.

use std::collections::BTreeMap;

use kenvat_interface::limits::{MAX_ITEM_COUNT, MAX_SETTLEMENT_ENTRY_COUNT};
use kenvat_interface::{Allocation, Amount, Fee, Fill, OfferId, format_error};
use kenvat_ledger::ids::is_purse_object;
use kenvat_ledger::settlement::{FeeShare, OfferShare, build_settlement};
use kenvat_protocol::VatId;
use kenvat_protocol::abi::is_delegated_session_id;
use kenvat_protocol::message::{Message, ObjectReference};
use kenvat_protocol::state::StateError;
use kenvat_shard_state::outgoing::Call;

use crate::arguments::{decode_arguments, list_proposed_offer_ids, peek_offer_ids, resolve_object};
use crate::fills::{FillEffect, PartialFill, check_fill, resolve_fill};
use crate::groups::check_groups;
use crate::offer::Offer;
use crate::operation::{Failure, MethodResult, Operation, get_reply_target, require};
use crate::store::StoredOffer;

const REFUSAL_METHOD: &str = "handle_settlement_refused";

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

/// One ledger's part of a settlement.
#[derive(Default)]
struct Balance {
    given: Total,
    allocated: Total,
}

impl Balance {
    /// Holds never share an item, so equal sorted lists also exclude an item that is allocated twice.
    fn is_balanced(&mut self) -> bool {
        self.given.items.sort_unstable();
        self.allocated.items.sort_unstable();
        self.given.unit_count == self.allocated.unit_count && self.given.items == self.allocated.items
    }
}

/// A settlement that has passed every check.
#[derive(Default)]
pub struct Settlement {
    /// The offers that end, one for each allocation.
    pub offers: Vec<StoredOffer>,
    partial_fills: Vec<PartialFill>,
    /// Each with its destination.
    pub fees: Vec<(ObjectReference, Amount)>,
    /// By the attested id of the ledger.
    balances: BTreeMap<VatId, Balance>,
    given_item_count: usize,
    /// Of the original `want` of the offers with `min_fill`, all of which each fill reads.
    wanted_item_count: usize,
}

#[cold]
pub fn create_offer_error(offer_id: OfferId, cause: &str) -> Failure {
    format_error!(InvalidArgument, "offer {offer_id} {cause}").into()
}

#[inline]
fn decode_swap(message: &Message) -> MethodResult<(OfferId, OfferId)> {
    decode_arguments!(message, "swap", left_id: OfferId, right_id: OfferId);
    Ok((left_id, right_id))
}

#[inline]
fn decode_proposal(message: &Message) -> MethodResult<(Vec<Allocation>, Vec<Fee>, Vec<Fill>)> {
    decode_arguments!(message, "settle", allocations: Vec<Allocation>, fees: Vec<Fee>, fills: Option<Vec<Fill>>);
    Ok((allocations, fees, fills.unwrap_or_default()))
}

/// Succeeds if `offer` may end with `payout` from `ledger`, and pay `spent_count` for it.
#[inline]
fn check_payout(offer: &Offer, (ledger, payout): (VatId, &Amount), spent_count: u64) -> MethodResult {
    match offer.get_fills() {
        None if ledger == offer.get_want_ledger() && payout.covers(&offer.want) => Ok(()),
        Some(fills) if ledger == offer.get_want_ledger() => check_fill(offer, fills, (payout, spent_count), true),
        _ => Err(create_offer_error(offer.id, "would not receive what it wants")),
    }
}

impl Operation<'_> {
    /// Returns an offer that `agent` may decide. One whose refund is merely late is not open any more.
    #[inline]
    pub fn find_decidable_offer(&mut self, id: OfferId, agent: VatId) -> Result<Option<StoredOffer>, StateError> {
        let found = self.find_offer(id)?;
        Ok(found.filter(|StoredOffer { offer, .. }| offer.agent.vat == agent && self.time_us < offer.deadline_us))
    }

    #[inline]
    fn get_decidable_offer(&mut self, id: OfferId, agent: VatId) -> MethodResult<StoredOffer> {
        self.find_decidable_offer(id, agent)?
            .ok_or_else(|| create_offer_error(id, "has ended or was not made to this agent"))
    }

    #[inline]
    pub fn swap_offers(&mut self, message: &Message) -> MethodResult {
        let (left_id, right_id) = match decode_swap(message) {
            Ok(offer_ids) => offer_ids,
            Err(failure) => {
                return self.refuse_settlement(
                    message,
                    peek_offer_ids(message).into_iter().flatten().flatten(),
                    failure,
                );
            }
        };
        let (left, right) = match self.check_swap(left_id, right_id, message) {
            Ok(offers) => offers,
            Err(failure) => return self.refuse_settlement(message, [left_id, right_id], failure),
        };
        self.remove_offer(&left);
        self.remove_offer(&right);
        if self.escrow.is_ledger_native {
            let shares = [(&left, &right, 1), (&right, &left, 0)].map(|(payee, payer, payer_index)| OfferShare {
                offer: payee.offer.to_decided_offer(),
                payout: &payer.offer.give,
                change: None,
                payer_index: Some(payer_index),
                remainder_count: None,
            });
            self.send_settlement(message, &shares, &[]);
        } else {
            self.send_payout(&left.offer, &right.offer);
            self.send_payout(&right.offer, &left.offer);
        }
        self.send_result(message, &());
        Ok(())
    }

    #[inline]
    fn check_swap(
        &mut self,
        left_id: OfferId,
        right_id: OfferId,
        &Message { sender: agent, account, .. }: &Message,
    ) -> MethodResult<(StoredOffer, StoredOffer)> {
        require!(left_id != right_id, InvalidArgument, "a swap needs two different offers");
        let (left, right) = (self.get_decidable_offer(left_id, agent)?, self.get_decidable_offer(right_id, agent)?);
        check_payout(&left.offer, (right.offer.get_give_ledger(), &right.offer.give), left.offer.give.count())?;
        check_payout(&right.offer, (left.offer.get_give_ledger(), &left.offer.give), right.offer.give.count())?;
        check_groups([&left.offer, &right.offer].into_iter())?;
        self.charge_surplus_items(account, [(&left.offer, &right.offer.give), (&right.offer, &left.offer.give)])?;
        Ok((left, right))
    }

    /// Records the settlement that the agent's `message` has proposed, and sends it to the shards of its holds and purses.
    #[inline]
    fn send_settlement(&mut self, message: &Message, shares: &[OfferShare<'_>], fees: &[FeeShare<'_>]) {
        // Without an offer, every fee is empty.
        if shares.is_empty() {
            return;
        }
        let (id_epoch, agent) = (self.host.get_id_epoch(), (message.sender, message.account));
        let number = self.escrow.feed.append_settlement(agent, shares, fees, (self.time_us, id_epoch));
        for (shard, apply) in build_settlement(self.escrow.id.shard(), number, shares, fees) {
            self.send_apply(shard, apply);
        }
    }

    pub fn settle_offers(&mut self, message: &Message) -> MethodResult {
        let (mut allocations, fees, fills) = match decode_proposal(message) {
            Ok(proposal) => proposal,
            Err(failure) => return self.refuse_settlement(message, list_proposed_offer_ids(&message.payload), failure),
        };
        let allocation_count = allocations.len();
        let settlement = match self.check_settlement(message, &mut allocations, &fills, &fees) {
            Ok(settlement) => settlement,
            Err(failure) => {
                let offer_ids = allocations[..allocation_count].iter().map(|allocation| allocation.offer_id);
                return self.refuse_settlement(
                    message,
                    offer_ids.chain(fills.iter().map(|fill| fill.offer_id)),
                    failure,
                );
            }
        };
        settlement.offers.iter().for_each(|stored| self.remove_offer(stored));
        if self.escrow.is_ledger_native {
            let shares = settlement.offers.iter().zip(&allocations).map(|(stored, allocation)| OfferShare {
                offer: stored.offer.to_decided_offer(),
                payout: &allocation.payout,
                change: allocation.change.as_ref(),
                payer_index: None,
                remainder_count: None,
            });
            let shares = Vec::from_iter(shares.chain(settlement.partial_fills.iter().map(PartialFill::to_share)));
            let (account, is_delegated) = (message.account, is_delegated_session_id(message.sender.0));
            let fees = settlement.fees.iter().map(|(destination, amount)| FeeShare {
                destination,
                amount,
                account,
                is_delegated,
            });
            self.send_settlement(message, &shares, &Vec::from_iter(fees));
        } else {
            self.send_distributions(message, &settlement, &allocations);
        }
        settlement.partial_fills.into_iter().for_each(|fill| self.record_fill(fill));
        self.send_result(message, &());
        Ok(())
    }

    /// Appends an allocation for each of `fills` that ends its offer.
    fn check_settlement(
        &mut self,
        message: &Message,
        allocations: &mut Vec<Allocation>,
        fills: &[Fill],
        fees: &[Fee],
    ) -> MethodResult<Settlement> {
        let (offer_count, fee_count, limit) = (allocations.len() + fills.len(), fees.len(), MAX_SETTLEMENT_ENTRY_COUNT);
        require!(
            offer_count <= limit && fee_count <= limit,
            LimitExceeded,
            "a settlement of {offer_count} offers and {fee_count} fees exceeds the limit of {limit} of each"
        );
        let mut settlement = Settlement::default();
        for allocation in &*allocations {
            let stored = self.get_decidable_offer(allocation.offer_id, message.sender)?;
            settlement.admit_offer(&stored.offer)?;
            settlement.add_allocation(stored, allocation)?;
        }
        for fill in fills {
            let stored = self.get_decidable_offer(fill.offer_id, message.sender)?;
            settlement.admit_offer(&stored.offer)?;
            match resolve_fill(stored, fill)? {
                FillEffect::Last(stored, allocation) => {
                    settlement.add_allocation(stored, &allocation)?;
                    allocations.push(allocation);
                }
                FillEffect::Partial(fill) => settlement.add_partial_fill(fill),
            }
        }
        // Each settlement thus uses up an admitted offer, which bounds the messages that an agent can cause.
        require!(
            fills.is_empty() || !allocations.is_empty(),
            InvalidArgument,
            "a settlement must end at least one offer"
        );
        check_groups(settlement.offers.iter().map(|stored| &stored.offer))?;
        for Fee { destination, amount } in fees {
            // Only attested ledgers have a balance, so this also refuses a fake purse.
            let destination = resolve_object(message, *destination)?;
            let ledger = destination.vat.get_ledger_vat();
            let create_error = || format_error!(InvalidArgument, "a fee goes to vat {ledger}, which no offer names");
            let balance = settlement.balances.get_mut(&ledger).ok_or_else(create_error)?;
            let is_purse = is_purse_object(destination.object_id);
            require!(
                is_purse,
                InvalidArgument,
                "a fee's `destination` is an object of ledger {ledger}, but not a purse"
            );
            balance.allocated.add_amount(amount);
            settlement.fees.push((destination, amount.clone()));
        }
        for (ledger, balance) in &mut settlement.balances {
            require!(balance.is_balanced(), InvalidArgument, "the amounts of ledger {ledger} do not balance");
        }
        let payouts = settlement.offers.iter().zip(&*allocations);
        self.charge_surplus_items(
            message.account,
            payouts.map(|(stored, allocation)| (&stored.offer, &allocation.payout)),
        )?;
        Ok(settlement)
    }

    /// Returns `failure` for the reply, or tells an agent that requested none which of `offer_ids` it still has to decide.
    #[cold]
    fn refuse_settlement(
        &mut self,
        message: &Message,
        offer_ids: impl IntoIterator<Item = OfferId>,
        failure: Failure,
    ) -> MethodResult {
        let (Failure::Refused(error), None) = (&failure, get_reply_target(message)) else { return Err(failure) };
        // For each agent object, its first offer and the ids that it gets. The first object gets all, but it may be retired.
        let mut refusals = Vec::<(StoredOffer, Vec<OfferId>)>::new();
        for id in offer_ids.into_iter().take(4 * MAX_SETTLEMENT_ENTRY_COUNT) {
            let Some(stored) = self.find_decidable_offer(id, message.sender)? else { continue };
            let index =
                refusals.iter().position(|(first, _)| first.offer.agent.object_id == stored.offer.agent.object_id);
            if let Some((_, all_offer_ids)) = refusals.first_mut().filter(|_| index != Some(0)) {
                all_offer_ids.push(id);
            }
            match index {
                Some(index) => refusals[index].1.push(id),
                None => refusals.push((stored, vec![id])),
            }
        }
        for (stored, open_offer_ids) in refusals {
            // Otherwise an agent could fill its own inbox without bound, by repeating a bad proposal.
            let is_pre_admitted = !stored.offer.is_refusal_sent;
            if is_pre_admitted || self.can_call_agent(message.account, message.sender) {
                let call =
                    Call::new(stored.offer.get_agent_target(), REFUSAL_METHOD, &(open_offer_ids, error.message()));
                self.send_call(message.account, Call { is_pre_admitted, ..call });
            }
            if is_pre_admitted {
                self.escrow.offers.modify_offer(stored, |offer| offer.is_refusal_sent = true, self.host);
            }
        }
        Ok(())
    }
}

impl Settlement {
    /// Succeeds if the settlement does not have `offer` yet, and has room for its items.
    fn admit_offer(&mut self, offer: &Offer) -> MethodResult {
        let mut offers = self.offers.iter().chain(self.partial_fills.iter().map(|fill| &fill.stored));
        require!(
            offers.all(|earlier| earlier.offer.id != offer.id),
            InvalidArgument,
            "offer {} is listed twice",
            offer.id
        );
        self.given_item_count += offer.give.items().len();
        self.wanted_item_count +=
            offer.get_fills().map_or(0, |fills| offer.want.items().len() + fills.received.items().len());
        let item_count = self.given_item_count.max(self.wanted_item_count);
        require!(item_count <= MAX_ITEM_COUNT, LimitExceeded, "a settlement is limited to {MAX_ITEM_COUNT} items");
        Ok(())
    }

    fn add_partial_fill(&mut self, fill: PartialFill) {
        let offer = &fill.stored.offer;
        self.balances.entry(offer.get_give_ledger()).or_default().given.add_amount(&fill.spent);
        self.balances.entry(offer.get_want_ledger()).or_default().allocated.add_amount(&fill.payout);
        self.partial_fills.push(fill);
    }

    /// Checks one offer's share, and adds it to the balances of its two ledgers.
    fn add_allocation(&mut self, stored: StoredOffer, Allocation { payout, change, .. }: &Allocation) -> MethodResult {
        let offer = &stored.offer;
        let spent_count = offer.give.count().saturating_sub(change.as_ref().map_or(0, Amount::count));
        check_payout(offer, (offer.get_want_ledger(), payout), spent_count)?;
        let is_covered = change.as_ref().is_none_or(|change| offer.give.covers(change));
        require!(is_covered, InvalidArgument, "the change of offer {} exceeds what it gives", offer.id);
        let balance = self.balances.entry(offer.get_give_ledger()).or_default();
        balance.given.add_amount(&offer.give);
        change.iter().for_each(|change| balance.allocated.add_amount(change));
        self.balances.entry(offer.get_want_ledger()).or_default().allocated.add_amount(payout);
        self.offers.push(stored);
        Ok(())
    }
}
