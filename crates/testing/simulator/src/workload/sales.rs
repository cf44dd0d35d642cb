//! One [sale](kenvat_test_market::sale), in which a hostile agent's proposals, cancels and deadlines race.

use std::cell::Cell;

use futures::future::{try_join, try_join_all};
use kenvat_interface::{Amount, Outcome, Receipt};
use kenvat_test_market::sale::{self, BUYER_COUNT, OFFER_COUNT, OfferEnd};
use rand::Rng;

use super::market::{Market, TRADER_COUNT};
use crate::configuration::RandomChoices;
use crate::violation::{Result, ensure};

/// Keeps the offer keys of sales apart from those of swaps.
const FIRST_SALE: u64 = 1 << 32;

pub async fn run_sale(market: &Market<'_>, open_offer_count: &Cell<u64>) -> Result {
    let id = FIRST_SALE + market.swap_count.replace(market.swap_count.get() + 1);
    let goods_ledger = market.simulation.random().random_range(0..2);
    let offers = (0..OFFER_COUNT).map(async |offer_index| {
        open_offer_count.update(|count| count + 1);
        let result = make_offer(market, (id, offer_index), goods_ledger).await;
        open_offer_count.update(|count| count - 1);
        result
    });
    let buyers = (0..BUYER_COUNT).map(|buyer| propose_settlements(market, id, buyer));
    let (ends, paid_buyers) = try_join(try_join_all(offers), try_join_all(buyers)).await?;
    let paid_buyers = Vec::from_iter(paid_buyers.into_iter().flatten());
    let expected_ends =
        Vec::from_iter((0..OFFER_COUNT).map(|offer_index| sale::get_expected_end(offer_index, &paid_buyers)));
    ensure!(ends == expected_ends, EscrowOutcome, "sale {id} ended with {ends:?}, expected {expected_ends:?}");
    market.simulation.record_coverage("fills", paid_buyers.len() as u64);
    Ok(())
}

async fn make_offer(market: &Market<'_>, (id, offer_index): (u64, u64), goods_ledger: usize) -> Result<OfferEnd> {
    let (simulation, offer_key) = (market.simulation, sale::get_tag(id, offer_index));
    let give_ledger = if offer_index == 0 { goods_ledger } else { 1 - goods_ledger };
    // The offers of a group come from one account, but not always from one trader.
    let trader_index = simulation.random().random_range(0..TRADER_COUNT);
    let timeout_us = if simulation.random().random_ratio(1, 12) { 1000..500_000 } else { 1_000_000..4_000_000 };
    let terms = sale::create_terms(id, offer_index).with_timeout(simulation.random().draw_duration(timeout_us));
    let (trader, give) = (market.traders[trader_index][0], terms.give.count());
    market.debit_units(trader_index, give_ledger, give);
    let receipt =
        trader.call::<Receipt>("make_offer", &(offer_key, market.broker, give_ledger, 1 - give_ledger, terms));
    if simulation.random().random_ratio(1, 8) {
        simulation.sleep_randomly(10..200_000).await;
        match trader.call::<()>("cancel_offer", &(give_ledger, offer_key)).await {
            Err(error) if error.is_temporary_refusal() => {}
            result => result?,
        }
    }
    let (payout, returned) = match receipt.await {
        Err(error) if error.is_temporary_refusal() => (None, give),
        Err(error) => return Err(error.into()),
        Ok(Receipt { outcome: Outcome::Refunded, amount, .. }) => (None, amount.count()),
        Ok(Receipt { amount, change, .. }) => (Some(amount.count()), change.map_or(0, |change| change.count())),
    };
    market.credit_amount(trader_index, give_ledger, &Amount::Units(returned));
    market.credit_amount(trader_index, 1 - give_ledger, &Amount::Units(payout.unwrap_or(0)));
    Ok((payout, returned))
}

/// Returns `buyer` if it was paid.
async fn propose_settlements(market: &Market<'_>, id: u64, buyer: u64) -> Result<Option<u64>> {
    market.simulation.sleep_randomly(10..200_000).await;
    for (fills, is_safe) in sale::list_proposals(id, buyer) {
        let refusal = match market.broker.call::<Option<String>>("settle", &(&fills,)).await {
            Err(error) if error.is_temporary_refusal() => continue,
            result => result?,
        };
        let is_valid = refusal.as_deref().map_or(is_safe, |reason| !is_safe || sale::is_refusal_expected(reason));
        ensure!(is_valid, EscrowOutcome, "the escrow answered {fills:?} with the refusal {refusal:?}");
        if refusal.is_none() {
            return Ok(Some(buyer));
        }
    }
    Ok(None)
}
