//! The settlement of an offer in parts.
//!
//! Each fill is checked alone against the price of the original terms, so no rounding accumulates, and the offer is safe after any
//! number of them. An offer that has spent all of its `give` has therefore received all of its `want`.

use kenvat_interface::{Allocation, Amount, Fill};
use kenvat_ledger::offer_extension::{Fills, SettlementRule};
use kenvat_ledger::settlement::{DecidedOffer, OfferShare};

use crate::offer::Offer;
use crate::operation::{MethodResult, Operation, require};
use crate::settlement::create_offer_error;
use crate::store::StoredOffer;

/// A checked fill that leaves its offer open.
pub struct PartialFill {
    pub stored: StoredOffer,
    pub payout: Amount,
    pub spent: Amount,
}

/// What a [`Fill`] does to its offer.
pub enum FillEffect {
    /// Its payout is not checked yet.
    Last(StoredOffer, Allocation),
    Partial(PartialFill),
}

/// Returns how many units or items of `payout` the offer has asked for. It asks for an item once, and for any number of units.
fn count_wanted_part(offer: &Offer, payout: &Amount) -> u64 {
    match (&offer.want, payout) {
        (Amount::Units(_), Amount::Units(unit_count)) => *unit_count,
        (want, _) => want.count() - want.saturating_sub(payout).count(),
    }
}

/// Succeeds if `offer` may pay `spent_count` for `payout`. Only its last fill can be smaller than `min_fill`.
pub fn check_fill(offer: &Offer, fills: &Fills, (payout, spent_count): (&Amount, u64), is_last: bool) -> MethodResult {
    let (id, &Fills { min_fill, give_count, want_count, .. }) = (offer.id, fills);
    let payout_count = count_wanted_part(offer, payout);
    require!(
        u128::from(spent_count) * u128::from(want_count) <= u128::from(payout_count) * u128::from(give_count),
        InvalidArgument,
        "offer {id} gives {give_count} for {want_count}, so it does not give {spent_count} for {payout_count}"
    );
    require!(
        payout_count >= min_fill || (is_last && payout.covers(&offer.want)),
        InvalidArgument,
        "offer {id} would receive {payout_count}, which is less than its `min_fill` of {min_fill}"
    );
    // Its record would grow with any other item.
    require!(
        is_last || payout_count == payout.count(),
        InvalidArgument,
        "offer {id} would receive an item that it does not want"
    );
    let is_representable = fills.received.checked_add(payout).is_some();
    require!(is_representable, LimitExceeded, "one amount cannot hold all payouts of offer {id}");
    Ok(())
}

/// Checks `fill` against the rest of its offer's `give`.
pub fn resolve_fill(stored: StoredOffer, fill: &Fill) -> MethodResult<FillEffect> {
    let (offer, Fill { offer_id, payout, spent, is_last }) = (&stored.offer, fill.clone());
    require!(offer.give.covers(&spent), InvalidArgument, "offer {offer_id} would spend more than it gives");
    if is_last == Some(true) || spent.count() == offer.give.count() {
        let change = Some(offer.give.saturating_sub(&spent));
        return Ok(FillEffect::Last(stored, Allocation { offer_id, payout, change }));
    }
    let Some(fills) = offer.get_fills() else {
        return Err(create_offer_error(offer_id, "has no `min_fill`, so its fill must be the last"));
    };
    require!(!spent.is_empty(), InvalidArgument, "offer {offer_id} would stay open without spending anything");
    check_fill(offer, fills, (&payout, spent.count()), false)?;
    Ok(FillEffect::Partial(PartialFill { stored, payout, spent }))
}

impl PartialFill {
    pub fn to_share(&self) -> OfferShare<'_> {
        let Self { stored: StoredOffer { offer, .. }, payout, spent } = self;
        OfferShare {
            offer: DecidedOffer { give: spent, ..offer.to_decided_offer() },
            payout,
            change: None,
            payer_index: None,
            remainder_count: Some(offer.give.count() - spent.count()),
        }
    }
}

impl Operation<'_> {
    /// Reduces an offer by a fill. The caller must send that fill in this operation.
    pub fn record_fill(&mut self, PartialFill { stored, payout, spent }: PartialFill) {
        self.charge_offer(&stored);
        let reduce_offer = |offer: &mut Offer| {
            (offer.give, offer.want) = (offer.give.saturating_sub(&spent), offer.want.saturating_sub(&payout));
            if let Some(SettlementRule::Fills(fills)) =
                offer.extension.as_mut().and_then(|extension| extension.rule.as_mut())
            {
                fills.received = fills.received.checked_add(&payout).expect("check_fill has added these amounts");
                fills.fill_count += 1;
            }
        };
        self.escrow.offers.modify_offer(stored, reduce_offer, self.host);
    }
}
