//! The settlements that agents propose. Each method checks everything first, and only then removes offers.

use std::collections::BTreeMap;

use kenvat_interface::limits::{MAX_ITEM_COUNT, MAX_SETTLEMENT_ENTRY_COUNT};
use kenvat_interface::{Allocation, Amount, Encode, Fee, Handle, OfferId, format_error};
use kenvat_protocol::abi::{is_delegated_session_id, is_purse_object};
use kenvat_protocol::message::{Message, ObjectReference, Reference};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::outgoing::{Call, NEXT_REFERENCE};
use smallvec::SmallVec;

use crate::arguments::{decode_arguments, resolve_object};
use crate::offer::{HoldKey, Offer, PayoutOrigin, ShardTimes};
use crate::operation::{Failure, MethodResult, Operation, get_reply_target, require};
use crate::store::StoredOffer;

const REFUSAL_METHOD: &str = "handle_settlement_refused";

type HoldWithChange = (HoldKey, Option<Amount>);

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

/// A purse that receives part of a settlement, as `distribute` carries it.
#[derive(Encode)]
#[value(crate = kenvat_interface, positional)]
struct Credit {
    destination: Handle,
    /// The account that receives the amount if `destination` is unusable.
    account: u64,
    amount: Amount,
    /// Null for a fee.
    receipt: NullableHandle,
    /// The vat that returns the payee's change, and that change.
    change: Option<(u64, Amount)>,
    /// The key of the payee's offer. Only a ledger with a journal gets it.
    offer_key: Option<u64>,
    /// Only a ledger that sends origins gets it.
    origin: Option<PayoutOrigin>,
}

/// The arguments of `pay`. The optional ones are as in [`Credit`].
#[derive(Encode)]
#[value(crate = kenvat_interface, positional)]
struct Payout {
    hold: HoldKey,
    destination: Handle,
    account: u64,
    offer_key: Option<u64>,
    origin: Option<PayoutOrigin>,
}

/// Unlike an `Option`, it is never omitted from the end of an array.
struct NullableHandle(Option<Handle>);

impl Encode for NullableHandle {
    fn encode(&self, encoder: &mut kenvat_interface::Encoder<'_>) {
        self.0.encode(encoder);
    }
}

/// One ledger's part of a settlement.
#[derive(Default)]
struct Distribution {
    given: Total,
    allocated: Total,
    /// The holds in each of the ledger's vats, with their change. The first vat collects the units and pays the credits.
    holds: Vec<(VatId, Vec<HoldWithChange>)>,
    credits: Vec<Credit>,
    /// The references of `credits`, in order.
    references: SmallVec<[Reference; 2]>,
    /// The agent's if it has added a fee, and otherwise that of the first offer.
    account: Option<AccountId>,
    has_journal: bool,
    /// Whether the first vat of `holds` takes origins.
    has_origins: bool,
}

impl Distribution {
    fn add_hold(&mut self, offer: &Offer, change: Option<&Amount>) {
        self.account.get_or_insert(offer.account);
        self.has_journal |= offer.has_journal;
        self.given.add_amount(&offer.give);
        change.into_iter().for_each(|change| self.allocated.add_amount(change));
        let hold = (offer.hold, change.cloned());
        match self.holds.iter_mut().find(|(vat, _)| *vat == offer.hold_vat) {
            Some((_, holds)) => holds.push(hold),
            None => self.holds.push((offer.hold_vat, vec![hold])),
        }
        self.has_origins |= offer.origin.is_some() && self.holds[0].0 == offer.hold_vat;
    }

    fn add_credit(&mut self, destination: ObjectReference, receipt: Option<Reference>, credit: Credit) {
        self.allocated.add_amount(&credit.amount);
        self.references.extend([Reference::Object(destination)].into_iter().chain(receipt));
        self.credits.push(credit);
    }

    /// Holds never share an item, so equal sorted lists also exclude an item that is allocated twice.
    fn is_balanced(&mut self) -> bool {
        self.given.items.sort_unstable();
        self.allocated.items.sort_unstable();
        self.given.unit_count == self.allocated.unit_count && self.given.items == self.allocated.items
    }
}

/// A settlement that has passed every check.
struct Settlement {
    offers: Vec<StoredOffer>,
    /// By the attested id of the ledger.
    distributions: BTreeMap<VatId, Distribution>,
}

#[cold]
fn create_offer_error(offer_id: OfferId, cause: &str) -> Failure {
    format_error!(InvalidArgument, "offer {offer_id} {cause}").into()
}

#[inline]
fn check_payout(offer: &Offer, ledger: VatId, payout: &Amount) -> MethodResult {
    let is_satisfied = ledger == offer.get_want_ledger() && payout.covers(&offer.want);
    if is_satisfied { Ok(()) } else { Err(create_offer_error(offer.id, "would not receive what it wants")) }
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
        decode_arguments!(message, "swap", left_id: OfferId, right_id: OfferId);
        let (left, right) = match self.check_swap(left_id, right_id, message.sender) {
            Ok(offers) => offers,
            Err(failure) => return self.refuse_settlement(message, [left_id, right_id], failure),
        };
        self.remove_offer(&left);
        self.remove_offer(&right);
        self.send_payout(&left.offer, &right.offer);
        self.send_payout(&right.offer, &left.offer);
        self.send_result(message, &());
        Ok(())
    }

    #[inline]
    fn check_swap(
        &mut self,
        left_id: OfferId,
        right_id: OfferId,
        agent: VatId,
    ) -> MethodResult<(StoredOffer, StoredOffer)> {
        require!(left_id != right_id, InvalidArgument, "a swap needs two different offers");
        let (left, right) = (self.get_decidable_offer(left_id, agent)?, self.get_decidable_offer(right_id, agent)?);
        check_payout(&left.offer, right.offer.get_give_ledger(), &right.offer.give)?;
        check_payout(&right.offer, left.offer.get_give_ledger(), &left.offer.give)?;
        Ok((left, right))
    }

    /// The payee is charged, because it chose the destination and gets the receipt.
    #[inline]
    fn send_payout(&mut self, payer: &Offer, payee: &Offer) {
        let offer_key = payer.has_journal.then_some(payee.hold.1);
        let origin = payer.origin.and(payee.origin).map(|origin| origin.to_payout_origin(self.get_times()));
        let arguments =
            Payout { hold: payer.hold, destination: NEXT_REFERENCE, account: payee.account.0, offer_key, origin };
        let call = Call::to_peer(payer.hold_vat, "pay", &arguments);
        self.send_call(payee.account, call.with_object(payee.destination.clone()).with_reply(payee.receipt));
    }

    pub fn settle_offers(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "settle", allocations: Vec<Allocation>, fees: Vec<Fee>);
        let Settlement { offers, distributions } = match self.check_settlement(message, &allocations, &fees) {
            Ok(settlement) => settlement,
            Err(failure) => {
                return self.refuse_settlement(
                    message,
                    allocations.iter().map(|allocation| allocation.offer_id),
                    failure,
                );
            }
        };
        offers.iter().for_each(|stored| self.remove_offer(stored));
        let pool_key = offers.first().map_or(0, |stored| stored.offer.id);
        for distribution in distributions.into_values() {
            self.send_distribution(distribution, pool_key);
        }
        self.send_result(message, &());
        Ok(())
    }

    fn check_settlement(
        &mut self,
        message: &Message,
        allocations: &[Allocation],
        fees: &[Fee],
    ) -> MethodResult<Settlement> {
        let (offer_count, fee_count, limit) = (allocations.len(), fees.len(), MAX_SETTLEMENT_ENTRY_COUNT);
        require!(
            offer_count <= limit && fee_count <= limit,
            LimitExceeded,
            "a settlement of {offer_count} offers and {fee_count} fees exceeds the limit of {limit} of each"
        );
        let (mut settlement, mut item_count) = (Settlement { offers: Vec::new(), distributions: BTreeMap::new() }, 0);
        for allocation @ Allocation { offer_id, .. } in allocations {
            let is_first = settlement.offers.iter().all(|earlier| earlier.offer.id != *offer_id);
            require!(is_first, InvalidArgument, "offer {offer_id} is listed twice");
            let stored = self.get_decidable_offer(*offer_id, message.sender)?;
            item_count += stored.offer.give.items().len();
            settlement.add_allocation(stored, allocation, self.get_times())?;
            require!(item_count <= MAX_ITEM_COUNT, LimitExceeded, "a settlement is limited to {MAX_ITEM_COUNT} items");
        }
        for Fee { destination, amount } in fees {
            // Only attested ledgers have a distribution, so this also refuses a fake purse.
            let destination = resolve_object(message, *destination)?;
            let ledger = destination.vat.get_ledger_vat();
            let create_error = || format_error!(InvalidArgument, "a fee goes to vat {ledger}, which no offer names");
            let distribution = settlement.distributions.get_mut(&ledger).ok_or_else(create_error)?;
            let is_purse = is_purse_object(destination.object_id);
            require!(
                is_purse,
                InvalidArgument,
                "a fee's `destination` is an object of ledger {ledger}, but not a purse"
            );
            let (account, amount, receipt) = (message.account.0, amount.clone(), NullableHandle(None));
            let origin = Some((self.time_us, is_delegated_session_id(message.sender.0), 0));
            distribution.account = Some(message.account);
            distribution.add_credit(
                destination,
                None,
                Credit { destination: NEXT_REFERENCE, account, amount, receipt, change: None, offer_key: None, origin },
            );
        }
        for (ledger, distribution) in &mut settlement.distributions {
            require!(distribution.is_balanced(), InvalidArgument, "the amounts of ledger {ledger} do not balance");
        }
        Ok(settlement)
    }

    /// Sends one `distribute` to each vat with holds. If there are several, all name a pool in the first.
    fn send_distribution(&mut self, distribution: Distribution, pool_key: OfferId) {
        let Distribution { mut holds, mut credits, mut references, account, has_journal, has_origins, .. } =
            distribution;
        for credit in &mut credits {
            credit.offer_key.take_if(|_| !has_journal);
            credit.origin.take_if(|_| !has_origins);
        }
        if holds.is_empty() {
            holds.extend(references.first().map(|destination| (destination.vat(), Vec::new())));
        }
        let pool = holds.first().filter(|_| holds.len() > 1).map(|(collector, _)| (pool_key, collector.0));
        for (vat, holds) in holds {
            let credits = std::mem::take(&mut credits);
            let call = match pool {
                Some(pool) => Call::to_peer(vat, "distribute", &(holds, credits, pool)),
                None => Call::to_peer(vat, "distribute", &(holds, credits)),
            };
            self.send_call(account.unwrap_or_default(), Call { references: std::mem::take(&mut references), ..call });
        }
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
        let (mut open_offer_ids, mut first_offer) = (Vec::new(), None);
        for id in offer_ids.into_iter().take(4 * MAX_SETTLEMENT_ENTRY_COUNT) {
            if let Some(stored) = self.find_decidable_offer(id, message.sender)? {
                open_offer_ids.push(id);
                first_offer.get_or_insert(stored);
            }
        }
        let Some(stored) = first_offer else { return Ok(()) };
        // Otherwise an agent could fill its own inbox without bound, by repeating a bad proposal.
        let is_pre_admitted = !stored.offer.is_refusal_sent;
        if is_pre_admitted || self.can_call_agent(message.account, message.sender) {
            let call = Call::new(stored.offer.get_agent_target(), REFUSAL_METHOD, &(open_offer_ids, error.message()));
            self.send_call(message.account, Call { is_pre_admitted, ..call });
        }
        if is_pre_admitted {
            self.escrow.offers.modify_offer(stored, |offer| offer.is_refusal_sent = true, self.host);
        }
        Ok(())
    }
}

impl Settlement {
    /// Checks one offer's share, and adds it to the distributions of its two ledgers.
    fn add_allocation(
        &mut self,
        stored: StoredOffer,
        Allocation { payout, change, .. }: &Allocation,
        times: ShardTimes,
    ) -> MethodResult {
        let offer = &stored.offer;
        check_payout(offer, offer.get_want_ledger(), payout)?;
        let is_covered = change.as_ref().is_none_or(|change| offer.give.covers(change));
        require!(is_covered, InvalidArgument, "the change of offer {} exceeds what it gives", offer.id);
        let change = change.as_ref().filter(|change| !change.is_empty());
        self.distributions.entry(offer.get_give_ledger()).or_default().add_hold(offer, change);
        let credit = Credit {
            destination: NEXT_REFERENCE,
            account: offer.account.0,
            amount: payout.clone(),
            receipt: NullableHandle(offer.receipt.map(|_| NEXT_REFERENCE)),
            change: change.map(|change| (offer.hold_vat.0, change.clone())),
            offer_key: Some(offer.hold.1),
            origin: offer.origin.map(|origin| origin.to_payout_origin(times)),
        };
        let distribution = self.distributions.entry(offer.get_want_ledger()).or_default();
        distribution.account.get_or_insert(offer.account);
        distribution.add_credit(offer.destination.clone(), offer.receipt.map(Reference::Reply), credit);
        self.offers.push(stored);
        Ok(())
    }
}
