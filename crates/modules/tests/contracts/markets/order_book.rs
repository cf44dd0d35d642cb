//! The partial fills of the order book example.

use std::time::Duration;

use kenvat_interface::{Handle, Outcome, Result, Supply};
use kenvat_modules::ORDER_BOOK;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{create_faulty_market, create_partial_receipt, open_spread_purse};
use crate::market::{Ledger, MadeOffer, Market, create_payout_receipt, create_terms};

const FEE_BASIS_POINTS: u64 = 100;
const SUPPLY: u64 = 1_000_000;

struct Exchange {
    market: Market,
    book: Handle,
    ledgers: [Ledger; 2],
    /// Of the base and of the quote currency.
    purses: [Handle; 2],
    fee_purse: Handle,
}

impl Exchange {
    fn open(mut market: Market) -> Self {
        let ledgers = [(); 2].map(|()| market.open_ledger(Supply::Units(SUPPLY)));
        let purses = [0, 1].map(|index| open_spread_purse(&mut market, ledgers[index], SUPPLY, index as u64));
        let (home, fee_purse) = (market.home, ledgers[1].treasury);
        let book = market.spawn(home, ORDER_BOOK, &(purses[0], fee_purse, FEE_BASIS_POINTS)).unwrap().root;
        Self { market, book, ledgers, purses, fee_purse }
    }

    fn start_order(&mut self, is_buy: bool, (quantity, price): (u64, u64), min_quantity: Option<u64>) -> MadeOffer {
        let ([base, quote], value) = (self.purses, quantity * price);
        let (purse, destination, mut terms) = match is_buy {
            true => (quote, base, create_terms(value + value * FEE_BASIS_POINTS / 10_000, quantity)),
            false => (base, quote, create_terms(quantity, value)),
        };
        terms.min_fill = min_quantity.map(|min_quantity| if is_buy { min_quantity } else { min_quantity * price });
        self.market.make_offer(
            purse,
            self.book,
            destination,
            terms.with_data(&price).with_timeout(Duration::from_secs(3600)),
        )
    }

    fn list_orders(&mut self, side: &str) -> Vec<(u64, u64)> {
        self.market.run_until_idle();
        self.market.call(self.book, "list_orders", &(side,)).unwrap()
    }
}

#[test]
fn orders_fill_in_parts_at_the_resting_prices() -> Result {
    let mut exchange = Exchange::open(Market::default());
    let [best_ask, second_ask] = [100, 110].map(|price| exchange.start_order(false, (100, price), Some(10)));
    assert_eq!(exchange.list_orders("sell"), [(100, 100), (110, 100)]);
    let small_bid = exchange.start_order(true, (40, 100), None);
    assert_eq!(exchange.market.wait_for_receipt(small_bid)?, create_payout_receipt(40));
    // It is below the minimum of both asks.
    exchange.start_order(true, (9, 110), Some(1));
    let large_bid = exchange.start_order(true, (100, 105), Some(1));
    assert_eq!(exchange.market.wait_for_receipt(best_ask)?, create_payout_receipt(10_000));
    assert_eq!(exchange.list_orders("buy"), [(110, 9), (105, 40)]);
    exchange.start_order(false, (19, 90), None);
    assert_eq!(exchange.list_orders("buy"), [(105, 30)]);
    exchange.market.cancel_offer(large_bid)?;
    let expected_change = 10_605 - 6_060 - 1_060;
    assert_eq!(
        exchange.market.wait_for_receipt(large_bid)?,
        create_partial_receipt(70, expected_change, Some("cancelled"))
    );
    exchange.market.cancel_offer(second_ask)?;
    assert_eq!(exchange.market.wait_for_receipt(second_ask)?.outcome, Outcome::Refunded);
    exchange.market.assert_balance(exchange.fee_purse, 40 + 60 + 9 + 10);
    Ok(())
}

#[test]
fn large_order_trades_with_more_orders_than_one_settlement_holds() -> Result {
    let mut exchange = Exchange::open(Market::default());
    (0..150).for_each(|_| _ = exchange.start_order(false, (1, 10), None));
    exchange.market.run_until_idle();
    exchange.start_order(true, (200, 10), Some(1));
    assert_eq!((exchange.list_orders("sell"), exchange.list_orders("buy")), (vec![], vec![(10, 50)]));
    Ok(())
}

#[test]
fn concurrent_orders_and_cancels_leave_no_crossing_orders_and_reject_none() -> Result {
    let mut partial_count = 0;
    for seed in 0..16 {
        let (mut exchange, mut rng) = (Exchange::open(create_faulty_market(seed)), ChaCha8Rng::seed_from_u64(seed));
        // With larger minimums, orders that cross may be unable to trade.
        let has_minimums = seed % 2 == 1;
        let mut orders = Vec::<(MadeOffer, bool, u64, u64)>::new();
        for _ in 0..60 {
            let (is_buy, quantity, price) = (rng.random(), rng.random_range(1..40), rng.random_range(95..105));
            let min_quantity =
                if has_minimums { Some(rng.random_range(0..=quantity)).filter(|&count| count > 0) } else { Some(1) };
            orders.push((exchange.start_order(is_buy, (quantity, price), min_quantity), is_buy, quantity, price));
            if rng.random_ratio(1, 3) {
                let (offer, ..) = orders[rng.random_range(orders.len().saturating_sub(3)..orders.len())];
                exchange.market.start_call(offer.purse, "cancel_offer", &(offer.key,));
            }
            exchange.market.advance_time(Duration::from_micros(rng.random_range(0..300)));
        }
        exchange.market.advance_time(Duration::from_secs(60));
        let [bids, asks] = ["buy", "sell"].map(|side| exchange.list_orders(side));
        assert!(has_minimums || bids.first().zip(asks.first()).is_none_or(|(bid, ask)| bid.0 < ask.0), "seed {seed}");
        for (offer, is_buy, quantity, price) in orders {
            exchange.market.cancel_offer(offer)?;
            let receipt = exchange.market.wait_for_receipt(offer)?;
            assert!(receipt.reason.as_ref().is_none_or(|reason| reason == "cancelled"), "seed {seed}: {receipt:?}");
            if receipt.outcome == Outcome::Paid {
                let (amount, change) = (receipt.amount.count(), receipt.change.map_or(0, |change| change.count()));
                assert!(if is_buy { amount <= quantity } else { amount >= (quantity - change) * price }, "seed {seed}");
                partial_count += u32::from(receipt.reason.is_some());
            }
        }
        assert_eq!(exchange.ledgers.map(|ledger| exchange.market.audit_ledger(ledger).hold_count), [0, 0]);
        exchange.market.assert_no_turn_failed();
    }
    assert!(partial_count > 16);
    Ok(())
}
