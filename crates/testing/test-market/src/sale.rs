//! A sale in parts to groups of offers, through the hostile contract's broker.
//!
//! Offer 0 sells a unit of goods to each buyer, for at least one coin. A buyer is a group of two offers that give a coin each, and
//! whose first wants the unit.

use kenvat_interface::{Fill, Terms};

pub const BUYER_COUNT: u64 = 3;
pub const OFFER_COUNT: u64 = 1 + 2 * BUYER_COUNT;

/// What an offer has received if it was paid, and what has returned to its purse.
pub type OfferEnd = (Option<u64>, u64);

/// Returns the `offer_key` and the `data` of an offer.
pub fn get_tag(sale: u64, offer_index: u64) -> u64 {
    sale * OFFER_COUNT + offer_index
}

/// The terms have no timeout yet.
pub fn create_terms(sale: u64, offer_index: u64) -> Terms {
    let terms = match offer_index {
        0 => Terms::new(BUYER_COUNT, BUYER_COUNT).with_min_fill(1),
        _ => Terms::new(1, offer_index % 2).with_group(get_tag(sale, offer_index.div_ceil(2)), 2),
    };
    terms.with_data(&get_tag(sale, offer_index))
}

/// Returns the settlements of a buyer, each with whether it is safe. The others break only the group, or only the price.
pub fn list_proposals(sale: u64, buyer: u64) -> [(Vec<Fill>, bool); 3] {
    let [seller, first, second] = [0, 1 + 2 * buyer, 2 + 2 * buyer].map(|offer_index| get_tag(sale, offer_index));
    let sell_units =
        |count: u64| vec![Fill::new(seller, 2, count), Fill::new(first, count, 1), Fill::new(second, 0, 1)];
    [(vec![Fill::new(seller, 1, 1), Fill::new(first, 1, 1)], false), (sell_units(3), false), (sell_units(1), true)]
}

/// Returns whether `reason` can explain the refusal of a safe proposal.
pub fn is_refusal_expected(reason: &str) -> bool {
    ["has ended", "has not arrived", "overloaded", "Overloaded"].iter().any(|text| reason.contains(text))
}

/// Returns how an offer must end, if the escrow has accepted the safe proposals of `paid_buyers`.
pub fn get_expected_end(offer_index: u64, paid_buyers: &[u64]) -> OfferEnd {
    let sold_count = paid_buyers.len() as u64;
    match offer_index {
        0 => ((sold_count > 0).then_some(2 * sold_count), BUYER_COUNT - sold_count),
        _ if paid_buyers.contains(&((offer_index - 1) / 2)) => (Some(offer_index % 2), 0),
        _ => (None, 1),
    }
}
