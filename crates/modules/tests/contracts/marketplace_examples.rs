//! The order book, the auction, the ticket issuer and the currency sale, in races and after an operator's refund.

use std::time::Duration;

use kenvat_harness::{HarnessOptions, SpawnOptions};
use kenvat_interface::limits::MAX_ITEM_COUNT;
use kenvat_interface::{
    Amount, Encode, Handle, ItemRange, OfferFilter, OfferInfo, Outcome, Page, Result, Status, Supply,
};
use kenvat_modules::{AUCTION, CURRENCY_SALE, ORDER_BOOK, TICKET_ISSUER};

use crate::market::{ITEMS, MadeOffer, Market, UNITS, assert_error, create_payout_receipt, create_terms};

struct Exchange {
    market: Market,
    book: Handle,
    base: Handle,
    quote: Handle,
}

impl Exchange {
    fn new(seed: u64) -> Self {
        Self::with_supply(seed, 1_000_000)
    }

    fn with_supply(seed: u64, unit_count: u64) -> Self {
        let mut market = Market::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let [base, quote] = [(); 2].map(|()| market.open_ledger(Supply::Units(unit_count)).treasury);
        let (home, shards) = (market.home, Vec::from_iter(market.cluster().shard_ids()));
        let options = SpawnOptions { shard: Some(shards[seed as usize % shards.len()]), ..SpawnOptions::default() };
        let book = market.spawn_with_options(home, ORDER_BOOK, &(base, quote, 0), options).unwrap().root;
        Self { market, book, base, quote }
    }

    fn place_sell_order(&mut self, quantity: u64, price: u64) -> MadeOffer {
        let terms = create_terms(quantity, quantity * price).with_data(&price);
        let offer = self.market.make_offer(self.base, self.book, self.quote, terms);
        self.market.run_until_idle();
        offer
    }

    fn start_buy_order(&mut self, quantity: u64, price: u64) -> MadeOffer {
        let terms = create_terms(quantity * price, quantity).with_data(&price);
        self.market.make_offer(self.quote, self.book, self.base, terms)
    }

    fn list_orders(&mut self, side: &str) -> Vec<(u64, u64)> {
        self.market.run_until_idle();
        self.market.call(self.book, "list_orders", &(side,)).unwrap()
    }
}

#[test]
fn order_book_trades_at_the_resting_price_after_a_cancel_beats_a_match() -> Result {
    let mut trade_count = 0;
    for seed in 0..24 {
        let mut exchange = Exchange::new(seed);
        let [_, cancelled] = [(); 2].map(|()| exchange.place_sell_order(5, 10));
        exchange.start_buy_order(10, 10);
        exchange.market.start_call(cancelled.purse, "cancel_offer", &(cancelled.key,));
        let late_order = exchange.start_buy_order(5, 1000);
        if exchange.list_orders("buy") != [(1000, 5)] {
            assert_eq!(exchange.market.wait_for_receipt(late_order)?.change, Some(4950.into()), "seed {seed}");
            trade_count += 1;
        }
    }
    assert!(trade_count > 0, "no cancel preceded the settlement");
    Ok(())
}

#[test]
fn order_book_matches_an_order_that_arrived_during_a_failed_settlement() -> Result {
    // The late order needs both sell orders, or must get the better one.
    for (cancelled_quantity, late_quantity, expected_orders) in [(5, 10, vec![]), (10, 5, vec![(11, 5)])] {
        let mut refund_count = 0;
        for seed in 0..24 {
            let mut exchange = Exchange::new(seed);
            [11, 10].into_iter().for_each(|price| _ = exchange.place_sell_order(5, price));
            let cancelled = exchange.start_buy_order(cancelled_quantity, 11);
            exchange.market.start_call(cancelled.purse, "cancel_offer", &(cancelled.key,));
            exchange.start_buy_order(late_quantity, 11);
            if exchange.market.wait_for_receipt(cancelled)?.outcome != Outcome::Paid {
                assert_eq!(exchange.list_orders("buy"), [], "seed {seed}");
                assert_eq!(exchange.list_orders("sell"), expected_orders, "seed {seed}");
                refund_count += 1;
            }
        }
        assert!(refund_count > 0, "no cancel preceded the settlement");
    }
    Ok(())
}

#[test]
fn order_book_matches_an_order_whose_makers_join_several_failed_settlements() {
    for seed in 0..48 {
        let mut exchange = Exchange::new(seed);
        (0..2).for_each(|_| _ = exchange.place_sell_order(5, 10));
        for index in 0..40 {
            let order = exchange.start_buy_order(10, 10);
            if index != 1 {
                exchange.market.start_call(order.purse, "cancel_offer", &(order.key,));
            }
            if index > 0 {
                exchange.market.advance_time(Duration::from_micros(50 * (seed / 4)));
            }
        }
        assert_eq!(exchange.list_orders("sell"), [], "seed {seed}");
    }
}

#[test]
fn order_book_starts_a_settlement_while_an_earlier_one_is_unanswered() -> Result {
    let mut exchange = Exchange::new(0);
    (0..200).for_each(|_| _ = exchange.place_sell_order(5, 10));
    let (administration, vat) = (exchange.market.administration(), exchange.market.get_vat_id(exchange.book).0);
    exchange.market.call::<()>(administration, "suspend_vat", &(vat,))?;
    (0..200).for_each(|_| _ = exchange.start_buy_order(5, 10));
    exchange.market.run_until_idle();
    let resumption = exchange.market.start_call(administration, "resume_vat", &(vat,));
    exchange.market.wait_for_reply::<()>(resumption)?;
    assert_eq!(exchange.market.call::<Vec<(u64, u64)>>(exchange.book, "list_orders", &("sell",))?, []);
    Ok(())
}

#[test]
fn order_book_repeats_a_settlement_that_is_refused_as_overloaded() -> Result {
    let mut exchange = Exchange::new(0);
    let Exchange { book, base, quote, .. } = exchange;
    let terms = create_terms(5, 50).with_data(&10);
    let mut orders = Vec::from_iter((0..2000).map(|_| exchange.market.make_offer(base, book, quote, terms.clone())));
    exchange.market.run_until_idle();
    let (administration, vat) = (exchange.market.administration(), exchange.market.get_vat_id(exchange.book).0);
    exchange.market.call::<()>(administration, "suspend_vat", &(vat,))?;
    orders.extend((0..2000).map(|_| exchange.start_buy_order(5, 10)));
    let market = &mut exchange.market;
    market.run_until_idle();
    // The escrow's replies queue up behind the buy orders, and exceed this quota.
    market.set_quota("alice", "max_queued_messages", 10);
    market.run_until_idle();
    market.call::<()>(administration, "resume_vat", &(vat,))?;
    for order in orders {
        assert_eq!(market.wait_for_receipt(order)?.reason, None);
    }
    assert!(market.cluster().sum_metric("overloaded_queue_full_total") > 0, "no settlement was refused");
    Ok(())
}

#[test]
fn order_book_finds_the_best_orders_that_add_up() {
    let many_small_orders = [[1; 20].as_slice(), &[160, 140]].concat();
    let cases: [(&[u64], u64, &[u64]); 4] = [
        (&[1, 100], 100, &[1]),
        (&[7, 60, 40], 100, &[7]),
        (&[60, 50, 50, 40], 100, &[50, 50]),
        (&many_small_orders, 300, &[1; 20]),
    ];
    for (quantities, buy_quantity, expected_quantities) in cases {
        let mut exchange = Exchange::new(0);
        quantities.iter().for_each(|&quantity| _ = exchange.place_sell_order(quantity, 10));
        exchange.start_buy_order(buy_quantity, 10);
        let expected_orders = Vec::from_iter(expected_quantities.iter().map(|&quantity| (10, quantity)));
        assert_eq!((exchange.list_orders("buy"), exchange.list_orders("sell")), (vec![], expected_orders));
    }
}

#[test]
fn order_book_searches_many_orders_that_do_not_add_up_within_the_fuel_of_a_turn() {
    // No sum of even quantities reaches it.
    const BUY_QUANTITY: u64 = (1 << 17) - 1;
    for large_quantity in [BUY_QUANTITY - 1, BUY_QUANTITY + 1] {
        let mut exchange = Exchange::with_supply(0, 100_000_000);
        let quantities = (1..=16).map(|exponent| 1 << exponent).chain([large_quantity; 239]).chain([BUY_QUANTITY]);
        quantities.for_each(|quantity| _ = exchange.place_sell_order(quantity, 1));
        for expected_orders in [vec![], vec![(1, BUY_QUANTITY)]] {
            exchange.start_buy_order(BUY_QUANTITY, 1);
            assert_eq!(exchange.list_orders("buy"), expected_orders, "large_quantity {large_quantity}");
            assert_eq!(exchange.list_orders("sell").len(), 255, "large_quantity {large_quantity}");
        }
    }
}

#[test]
fn agent_hears_of_the_end_of_an_offer_through_a_restricted_reference() -> Result {
    let mut exchange = Exchange::new(0);
    let (book, expiry_us) = (exchange.book, exchange.market.get_time_us() + 1_000_000);
    let mut offers = Vec::new();
    for (methods, expiry_us) in [(Some(&["handle_offer"][..]), None), (None, Some(expiry_us))] {
        exchange.book = exchange.market.attenuate(book, methods, expiry_us)?;
        offers.push(exchange.place_sell_order(1, 10));
    }
    exchange.market.advance_time(Duration::from_secs(2));
    let late_offer = exchange.place_sell_order(1, 10);
    exchange.book = book;
    assert_eq!(exchange.list_orders("sell").len(), 2);
    offers.into_iter().try_for_each(|offer| exchange.market.cancel_offer(offer))?;
    assert_eq!(exchange.list_orders("sell"), []);
    assert_eq!(
        exchange.market.wait_for_receipt(late_offer)?.reason.unwrap(),
        "declined: the agent's reference has expired"
    );
    Ok(())
}

#[derive(Encode)]
#[value(crate = kenvat_interface)]
enum AuctionRequest {
    Sell { auction_id: u32, closing_time_us: u64 },
    Bid { auction_id: u32 },
}

struct Auction {
    market: Market,
    agent: Handle,
    money: Handle,
    lots: Handle,
}

impl Auction {
    /// Offers the item 1 with the reserve price 10.
    fn open() -> Self {
        let mut market = Market::default();
        let [money, lots] = [UNITS, ITEMS].map(|supply| market.open_ledger(supply).treasury);
        let (agent, closing_time_us) = (market.spawn_example(AUCTION).root, market.get_time_us() + 10_000_000);
        let mut auction = Self { market, agent, money, lots };
        let request = AuctionRequest::Sell { auction_id: 1, closing_time_us };
        auction.make_binding_offer((lots, [1].into()), (money, 10.into()), request);
        auction
    }

    fn make_binding_offer(
        &mut self,
        give: (Handle, Amount),
        want: (Handle, Amount),
        data: AuctionRequest,
    ) -> MadeOffer {
        let mut terms = create_terms(give.1, want.1).with_data(&data);
        terms.is_cancellable = Some(false);
        let offer = self.market.make_offer(give.0, self.agent, want.0, terms);
        self.market.run_until_idle();
        offer
    }

    fn place_bid(&mut self, units: u64) -> MadeOffer {
        let request = AuctionRequest::Bid { auction_id: 1 };
        self.make_binding_offer((self.money, units.into()), (self.lots, [1].into()), request)
    }

    fn refund_offer(&mut self, give: Amount) {
        let inspection = self.market.get_escrow_inspection(self.agent);
        let page: Page<OfferInfo> = self.market.call(inspection, "list_offers", &(0, OfferFilter::default())).unwrap();
        let offer = page.entries.iter().find(|offer| offer.give == give).unwrap();
        assert_eq!(self.market.call(inspection, "refund_offer", &(offer.id,)), Ok(true));
    }
}

#[test]
fn refunded_bid_decides_neither_the_winner_nor_the_price() -> Result {
    for units in [100, 600] {
        let mut auction = Auction::open();
        auction.place_bid(500);
        auction.refund_offer(500.into());
        let bid = auction.place_bid(units);
        let receipt = auction.market.wait_for_receipt(bid)?;
        assert_eq!((receipt.outcome, receipt.change), (Outcome::Paid, Some((units - 10).into())));
    }
    Ok(())
}

#[test]
fn refund_of_the_lot_ends_its_auction() -> Result {
    let mut auction = Auction::open();
    let bid = auction.place_bid(100);
    auction.refund_offer([1].into());
    auction.market.run_until_idle();
    assert_error(auction.market.call::<()>(auction.agent, "get_auction", &(1,)), Status::Application, "is not open");
    assert_eq!(auction.market.wait_for_receipt(bid)?.reason.unwrap(), "rejected: the seller's offer was refunded");
    Ok(())
}

#[test]
fn cancelled_offers_do_not_delay_the_sale_of_their_seat() -> Result {
    let mut market = Market::default();
    let money = market.open_ledger(UNITS).treasury;
    let policy = market.spawn_fixture().root;
    let (seats, home) = (market.open_ledger_with_policy(ITEMS, Some(policy)).treasury, market.home);
    let issuer = market.spawn(home, TICKET_ISSUER, &(seats, money, 50, 3))?.root;
    // The policy holds the first purchase, so the others wait.
    let offers = [(); 10].map(|()| market.make_offer(money, issuer, seats, create_terms(50, [7])));
    market.advance_time(Duration::from_millis(100));
    offers.into_iter().try_for_each(|offer| market.cancel_offer(offer))?;
    market.call::<()>(policy, "answer_policy_request", &(0, Some("no")))?;
    market.advance_time(Duration::from_secs(2));
    let purchase = market.make_offer(money, issuer, seats, create_terms(50, [7]));
    market.advance_time(Duration::from_millis(100));
    market.call::<()>(policy, "answer_policy_request", &(1, None::<&str>))?;
    assert_eq!(market.wait_for_receipt(purchase)?, create_payout_receipt([7]));
    Ok(())
}

#[test]
fn seat_is_sold_only_if_its_purchase_succeeds() -> Result {
    let mut market = Market::default();
    let money = market.open_ledger(UNITS);
    let policy = market.spawn_fixture().root;
    // The policy holds the seller's offer, and with it the purchase, until the test answers.
    let seats = market.open_ledger_with_policy(ITEMS, Some(policy)).treasury;
    let home = market.home;
    let issuer = market.spawn(home, TICKET_ISSUER, &(seats, money.treasury, 50, 3))?.root;
    for (index, (veto_reason, expected_state)) in [(Some("no"), None), (None, Some("sold"))].into_iter().enumerate() {
        let purchase = market.make_offer(money.treasury, issuer, seats, create_terms(50, [7]));
        market.advance_time(Duration::from_millis(100));
        let query = market.start_call(issuer, "get_seat_state", &(7,));
        market.advance_time(Duration::from_millis(100));
        market.call::<()>(policy, "answer_policy_request", &(index, veto_reason))?;
        assert_eq!(market.wait_for_reply::<Option<String>>(query)?.as_deref(), expected_state);
        assert_eq!(market.wait_for_receipt(purchase)? == create_payout_receipt([7]), veto_reason.is_none());
    }
    // A competing offer waits too, and gets the seat only if the first purchase fails.
    let [_, second_purchase, third_purchase] = [(); 3].map(|()| {
        let purchase = market.make_offer(money.treasury, issuer, seats, create_terms(50, [8]));
        market.advance_time(Duration::from_millis(100));
        purchase
    });
    for (index, veto_reason) in [(2, Some("no")), (3, None)] {
        market.call::<()>(policy, "answer_policy_request", &(index, veto_reason))?;
        market.advance_time(Duration::from_secs(2));
    }
    let mut reasons = [second_purchase, third_purchase].map(|offer| market.wait_for_receipt(offer).unwrap().reason);
    reasons.sort();
    assert_eq!(reasons, [None, Some("rejected: seat 8 is sold".into())]);
    Ok(())
}

#[test]
fn unfillable_offers_delay_the_sale_of_their_seat_only_by_their_own_attempts() -> Result {
    let mut market = Market::default();
    let seat_supply = Supply::Items(ItemRange { first: 1, last: 1_000 });
    let [money, seats] = [UNITS, seat_supply].map(|supply| market.open_ledger(supply).treasury);
    let (home, missing_seat) = (market.home, 1_001);
    let issuer = market.spawn(home, TICKET_ISSUER, &(seats, money, 1, 1_000))?.root;
    let make_unfillable_offers = |market: &mut Market| {
        for index in 0..100 {
            market.make_offer(money, issuer, seats, create_terms(2, [7 + index % 2, missing_seat + index]));
        }
    };
    make_unfillable_offers(&mut market);
    let terms = create_terms(2, [7, 8]).with_timeout(Duration::from_secs(5));
    let purchase = market.make_offer(money, issuer, seats, terms);
    make_unfillable_offers(&mut market);
    let later_purchase = market.make_offer(money, issuer, seats, create_terms(1, [8]));
    assert_eq!(market.wait_for_receipt(purchase)?, create_payout_receipt([7, 8]));
    assert_eq!(market.wait_for_receipt(later_purchase)?.reason.unwrap(), "rejected: seat 8 is sold");
    Ok(())
}

fn share_with_other_account(market: &mut Market, handles: [Handle; 3]) -> [Handle; 3] {
    let home = market.create_account("bob");
    handles.map(|handle| market.share_reference(handle, home).unwrap())
}

#[test]
fn offers_beyond_the_limit_of_their_account_do_not_delay_another_account() -> Result {
    // The second offer exceeds the limit while the first is pending. It may also share a seat with it.
    for waiting_seats in [[3, 4], [2, 3]] {
        let mut market = Market::default();
        let (money, policy) = (market.open_ledger(UNITS).treasury, market.spawn_fixture().root);
        let (seats, home) = (market.open_ledger_with_policy(ITEMS, Some(policy)).treasury, market.home);
        let issuer = market.spawn(home, TICKET_ISSUER, &(seats, money, 5, 2))?.root;
        let [other_money, other_issuer, other_seats] = share_with_other_account(&mut market, [money, issuer, seats]);
        // The policy holds the first purchase until the other account's offer has ended.
        let offers =
            [[1, 2], waiting_seats].map(|want| market.make_offer(money, issuer, seats, create_terms(10, want)));
        market.advance_time(Duration::from_millis(100));
        // A funded offer would wait in the ledger, behind the treasury's held debit.
        let terms = create_terms(1, [3]).with_timeout(Duration::from_secs(1));
        let underfunded_offer = market.make_offer(other_money, other_issuer, other_seats, terms);
        let reason = market.wait_for_receipt(underfunded_offer)?.reason.unwrap();
        assert!(reason.starts_with("rejected: the price is 5 units"), "{waiting_seats:?}: {reason}");
        for (index, veto_reason) in [Some("no"), None].into_iter().enumerate() {
            market.call::<()>(policy, "answer_policy_request", &(index, veto_reason))?;
            market.advance_time(Duration::from_millis(100));
        }
        assert_eq!(market.wait_for_receipt(offers[1])?, create_payout_receipt(waiting_seats));
    }
    Ok(())
}

#[test]
fn purchases_beyond_the_treasury_delay_no_other_buyer_of_currency() {
    let mut market = Market::default();
    let [money, stock] = [UNITS, Supply::Units(50)].map(|supply| market.open_ledger(supply).treasury);
    let home = market.home;
    let sale = market.spawn(home, CURRENCY_SALE, &(stock, money, 0, 100)).unwrap().root;
    let [other_money, other_sale, other_stock] = share_with_other_account(&mut market, [money, sale, stock]);
    (0..900).for_each(|_| _ = market.make_offer(money, sale, stock, create_terms(1, 60)));
    market.advance_time(Duration::from_millis(100));
    let terms = create_terms(1, 1).with_timeout(Duration::from_secs(1));
    let purchase = market.make_offer(other_money, other_sale, other_stock, terms);
    let receipt = market.wait_for_receipt(purchase).unwrap();
    assert_eq!((receipt.reason, receipt.amount.count()), (None, 1));
}

#[test]
fn cancelled_offer_leaves_the_queues_of_all_its_seats() -> Result {
    let mut market = Market::default();
    let money = market.open_ledger(UNITS).treasury;
    let policy = market.spawn_fixture().root;
    let (seats, home) = (market.open_ledger_with_policy(ITEMS, Some(policy)).treasury, market.home);
    let issuer = market.spawn(home, TICKET_ISSUER, &(seats, money, 50, 3))?.root;
    // The policy holds the purchase of seat 7 for the whole test.
    market.make_offer(money, issuer, seats, create_terms(50, [7]));
    let cancelled_offer = market.make_offer(money, issuer, seats, create_terms(100, [7, 8]));
    let terms = create_terms(49, [8]).with_timeout(Duration::from_secs(1));
    let underfunded_offer = market.make_offer(money, issuer, seats, terms);
    market.advance_time(Duration::from_millis(100));
    assert_eq!(market.call(issuer, "get_seat_state", &(8,)), Ok(None::<String>));
    market.cancel_offer(cancelled_offer)?;
    let reason = market.wait_for_receipt(underfunded_offer)?.reason.unwrap();
    assert!(reason.starts_with("rejected: the price is 50 units"), "{reason}");
    Ok(())
}

#[test]
fn only_paid_purchases_count_towards_the_seat_limit_and_the_cap() -> Result {
    let seats = [1, 2, 3, 4].map(|seat| Amount::from([seat]));
    for (code, supply, limit, amounts, expected_reason) in [
        (TICKET_ISSUER, ITEMS, 1, seats, "rejected: 2 seats exceed the limit of 1 for one account"),
        (CURRENCY_SALE, UNITS, 100, [60; 4].map(Amount::Units), "rejected: 60 units requested, 40 for sale"),
    ] {
        let mut market = Market::default();
        let (money, policy) = (market.open_ledger(UNITS).treasury, market.spawn_fixture().root);
        let (stock, home) = (market.open_ledger_with_policy(supply, Some(policy)).treasury, market.home);
        let seller = market.spawn(home, code, &(stock, money, 1, limit))?.root;
        // The policy holds the first purchase beyond its cancel. The second is cancelled while it waits.
        let offers = amounts.map(|amount| market.make_offer(money, seller, stock, create_terms(60, amount)));
        market.advance_time(Duration::from_millis(100));
        offers[..2].iter().try_for_each(|&offer| market.cancel_offer(offer))?;
        for index in 0..2 {
            market.advance_time(Duration::from_millis(100));
            market.start_call(policy, "answer_policy_request", &(index, None::<&str>));
        }
        assert_eq!(market.wait_for_receipt(offers[2])?.reason, None);
        assert_eq!(market.wait_for_receipt(offers[3])?.reason.unwrap(), expected_reason);
    }
    Ok(())
}

#[test]
fn price_query_waits_for_a_purchase_that_decides_it() -> Result {
    let mut market = Market::default();
    let (money, policy) = (market.open_ledger(UNITS).treasury, market.spawn_fixture().root);
    let (stock, home) = (market.open_ledger_with_policy(UNITS, Some(policy)).treasury, market.home);
    let sale = market.spawn(home, CURRENCY_SALE, &(stock, money, 1, 100))?.root;
    for (index, (veto_reason, expected_price)) in [(Some("no"), Some(60)), (None, None)].into_iter().enumerate() {
        market.make_offer(money, sale, stock, create_terms(60, 60));
        market.advance_time(Duration::from_millis(100));
        let query = market.start_call(sale, "get_price", &(60,));
        market.advance_time(Duration::from_millis(100));
        assert_eq!(market.call(sale, "get_price", &(40,)), Ok(40));
        market.call::<()>(policy, "answer_policy_request", &(index, veto_reason))?;
        assert_eq!(market.wait_for_reply::<u64>(query).ok(), expected_price);
    }
    Ok(())
}

#[test]
fn end_of_the_largest_purchase_resumes_a_query_for_each_seat() -> Result {
    let mut market = Market::default();
    let (money, policy) = (market.open_ledger(UNITS).treasury, market.spawn_fixture().root);
    let (stock, home) = (market.open_ledger_with_policy(ITEMS, Some(policy)).treasury, market.home);
    let issuer = market.spawn(home, TICKET_ISSUER, &(stock, money, 0, MAX_ITEM_COUNT))?.root;
    let seats = Vec::from_iter(0..MAX_ITEM_COUNT as u64);
    market.make_offer(money, issuer, stock, create_terms(1, Amount::Items(seats.clone())));
    market.advance_time(Duration::from_millis(100));
    let queries = Vec::from_iter(seats.iter().map(|seat| market.start_call(issuer, "get_seat_state", &(seat,))));
    market.advance_time(Duration::from_secs(1));
    market.call::<()>(policy, "answer_policy_request", &(0, None::<&str>))?;
    for query in queries {
        assert_eq!(market.wait_for_reply::<String>(query)?, "sold");
    }
    Ok(())
}

#[test]
fn waiting_offers_do_not_fill_the_heap_of_a_sale() -> Result {
    for (code, supply, want) in [(TICKET_ISSUER, ITEMS, Amount::from([0])), (CURRENCY_SALE, UNITS, Amount::Units(1))] {
        let mut market = Market::default();
        market.set_quota("alice", "max_heap_bytes", 16 << 20);
        let (money, policy) = (market.open_ledger(UNITS).treasury, market.spawn_fixture().root);
        let (stock, home) = (market.open_ledger_with_policy(supply, Some(policy)).treasury, market.home);
        let seller = market.spawn(home, code, &(stock, money, 1, MAX_ITEM_COUNT))?.root;
        // The policy holds this purchase, so the others wait.
        let purchase = market.make_offer(money, seller, stock, create_terms(1, want));
        for _ in 0..600 {
            market.make_offer(money, seller, stock, create_terms(1, Amount::from_items(0..MAX_ITEM_COUNT as u64)));
            market.advance_time(Duration::from_millis(20));
        }
        assert_eq!(market.cluster().sum_metric("failed_turns_total"), 0, "{supply:?}");
        market.call::<()>(policy, "answer_policy_request", &(0, None::<&str>))?;
        assert_eq!(market.wait_for_receipt(purchase)?.reason, None);
    }
    Ok(())
}

#[test]
fn waiting_price_queries_do_not_get_a_purchase_of_currency_rejected() -> Result {
    let mut market = Market::default();
    let (money, policy) = (market.open_ledger(UNITS).treasury, market.spawn_fixture().root);
    let (stock, home) = (market.open_ledger_with_policy(UNITS, Some(policy)).treasury, market.home);
    let seller = market.spawn(home, CURRENCY_SALE, &(stock, money, 1, 10))?.root;
    // The policy holds this purchase, so the queries wait.
    market.make_offer(money, seller, stock, create_terms(1, 1));
    market.run_until_idle();
    let mut last_query = None;
    for _ in 0..17 {
        let session = crate::ledgers::quotas::open_token_session(&mut market, seller)?;
        (0..1000).for_each(|_| last_query = Some(market.start_call(session, "get_price", &(10,))));
        market.run_until_idle();
    }
    assert_error(market.wait_for_reply::<u64>(last_query.unwrap()), Status::Application, "are waiting");
    let purchase = market.make_offer(money, seller, stock, create_terms(1, 1));
    for index in 0..2 {
        market.advance_time(Duration::from_secs(1));
        market.call::<()>(policy, "answer_policy_request", &(index, None::<&str>))?;
    }
    assert_eq!(market.wait_for_receipt(purchase)?.reason, None);
    Ok(())
}
