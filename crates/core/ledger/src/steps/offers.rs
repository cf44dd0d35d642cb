//! The index of the offers that have no hold yet, through which any holder of their purse lists and cancels them.

use kenvat_interface::PurseId;
use kenvat_protocol::VatId;

use super::{Step, StepId, Steps};
use crate::call::Call;
use crate::ids::{HoldKey, PurseKey};

/// A call that looks at waiting offers. It does not see those that its caller has made after it.
#[derive(Clone, Copy)]
pub struct Viewer {
    pub caller: VatId,
    /// The call's number at its entry.
    pub number: u64,
}

/// Any number of waiting offers can have one key. The order of the fields lets a search skip those that it must not see.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OfferPosition {
    key: HoldKey,
    spending_facet: Option<PurseId>,
    caller: VatId,
    number: u64,
}

impl Viewer {
    /// Sees every offer.
    pub const AUDITOR: Self = Self { caller: VatId(0), number: 0 };

    /// A call without a step follows all submitted calls of its caller.
    pub fn new(call: &Call, step: Option<StepId>) -> Self {
        Self { caller: call.caller, number: step.map_or(u64::MAX, |step| step.number) }
    }
}

impl OfferPosition {
    fn from_group(key: HoldKey, spending_facet: Option<PurseId>) -> Self {
        Self { key, spending_facet, caller: VatId(0), number: 0 }
    }
}

impl Step {
    pub(super) fn get_hold_key(&self) -> Option<HoldKey> {
        Some(HoldKey { purse: self.purse?, offer_key: self.offer_key? })
    }

    pub(super) fn get_offer_position(&self) -> Option<OfferPosition> {
        let (key, spending_facet) = (self.get_hold_key()?, self.call.get_spending_facet().map(|facet| facet.id));
        Some(OfferPosition { key, spending_facet, caller: self.call.caller, number: self.id.number })
    }
}

impl Steps {
    /// Returns the lowest key from `first_offer_key` on that a waiting offer of `purse` has.
    pub fn find_offer_key(&self, purse: PurseKey, first_offer_key: u64) -> Option<u64> {
        let start = OfferPosition::from_group(HoldKey { purse, offer_key: first_offer_key }, None);
        let (position, _) = self.offers.range(start..).next()?;
        (position.key.purse == purse).then_some(position.key.offer_key)
    }

    /// Iterates over the waiting offers with `key` that `viewer` sees. With `spending_facet`, only over those made through it.
    pub fn iterate_offers(
        &self,
        key: HoldKey,
        spending_facet: Option<PurseId>,
        viewer: Viewer,
    ) -> impl Iterator<Item = (StepId, &Call)> {
        let mut start = OfferPosition::from_group(key, spending_facet);
        std::iter::from_fn(move || {
            loop {
                let (&position, &slot) = self.offers.range(start..).next()?;
                if position.key != key || spending_facet.is_some_and(|facet| position.spending_facet != Some(facet)) {
                    return None;
                }
                if position.caller == viewer.caller && position.number >= viewer.number {
                    start = OfferPosition { number: u64::MAX, ..position };
                    continue;
                }
                start = OfferPosition { number: position.number + 1, ..position };
                let step = self.get_step(slot);
                return Some((step.id, &*step.call));
            }
        })
    }
}
