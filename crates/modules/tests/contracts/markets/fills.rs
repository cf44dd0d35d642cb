use std::time::Duration;

use kenvat_interface::{
    Allocation, Amount, EntryKind, Fee, Fill, Handle, NoArguments, OfferInfo, Outcome, OutcomeSearch, Receipt, Result,
    Status, SubmittedOffer,
};

use super::{
    create_faulty_market, create_fill, create_partial_receipt, open_spread_purse, read_settlements, settle_fills,
};
use crate::history::read_statement;
use crate::market::{
    ITEMS, Ledger, MadeOffer, Market, OFFER_TIMEOUT, OpenOffer, TEST_AGENT, UNITS, assert_error, create_payout_receipt,
    create_refund_receipt, create_terms, remove_settlement,
};
use crate::policy::{answer_request, open_governed_ledger};

/// A seller of 100 goods for 250 coins, in parts of at least 25 coins.
struct Sale {
    goods: Ledger,
    coins: Ledger,
    stock: Handle,
    proceeds: Handle,
    offer: OpenOffer,
}

impl Sale {
    fn open(market: &mut Market, shard_indexes: [u64; 2]) -> Self {
        let [goods, coins] = [(); 2].map(|()| market.open_ledger(UNITS));
        market.call::<()>(goods.mint, "enable_journal", &(1000,)).unwrap();
        let stock = open_spread_purse(market, goods, 100, shard_indexes[0]);
        let proceeds = open_spread_purse(market, coins, 0, shard_indexes[1]);
        let offer = market.open_offer(stock, proceeds, create_terms(100, 250).with_min_fill(25));
        Self { goods, coins, stock, proceeds, offer }
    }

    /// Settles a new buyer's offer against the seller's.
    fn sell(&self, market: &mut Market, quantity: u64, price: u64) -> Result {
        let buyer = market.open_offer(self.coins.treasury, self.goods.treasury, create_terms(price, quantity));
        let fills = [create_fill(&self.offer, price, quantity), create_fill(&buyer, quantity, price)];
        settle_fills(market, buyer.escrow, &fills, &[]).inspect_err(|_| {
            market.cancel_offer(buyer.made).and_then(|()| market.wait_for_receipt(buyer.made)).unwrap();
        })?;
        assert_eq!(market.wait_for_receipt(buyer.made)?, create_payout_receipt(quantity));
        Ok(())
    }

    #[track_caller]
    fn assert_balances(&self, market: &mut Market, stock: u64, proceeds: u64) {
        market.assert_balance(self.stock, stock);
        market.assert_balance(self.proceeds, proceeds);
        [self.goods, self.coins].into_iter().for_each(|ledger| _ = market.audit_ledger(ledger));
    }
}

#[test]
fn offer_ends_with_the_sum_of_its_fills_under_faults() -> Result {
    for seed in 0..27 {
        let mut market = create_faulty_market(seed);
        let sale = Sale::open(&mut market, [seed, seed / 3]);
        sale.sell(&mut market, 40, 100)?;
        sale.sell(&mut market, 10, 30)?;
        let expected_receipt = match seed / 9 {
            0 => sale.sell(&mut market, 50, 125).map(|()| create_payout_receipt(255))?,
            1 => market.cancel_offer(sale.offer.made).map(|()| create_partial_receipt(130, 50, Some("cancelled")))?,
            _ => {
                market.advance_time(OFFER_TIMEOUT);
                create_partial_receipt(130, 50, Some("expired"))
            }
        };
        assert_eq!(market.wait_for_receipt(sale.offer.made)?, expected_receipt);
        let change = expected_receipt.change.map_or(0, |change| change.count());
        sale.assert_balances(&mut market, change, expected_receipt.amount.count());
        assert_eq!(market.audit_ledger(sale.goods).hold_count, 0);
    }
    Ok(())
}

#[test]
fn receipt_waits_for_the_payout_of_an_earlier_fill() -> Result {
    let mut market = Market::new(kenvat_harness::HarnessOptions { shard_count: 5, ..Default::default() });
    let [goods, coins] = [(); 2].map(|()| market.open_ledger(UNITS));
    let used_shards = [market.home, goods.treasury, coins.treasury].map(|object| market.get_vat_id(object).shard());
    let shard = market.cluster().shard_ids().find(|shard| !used_shards.contains(shard)).unwrap();
    let proceeds = open_spread_purse(&mut market, coins, 0, u64::from(shard.0) - 1);
    let offer = market.open_offer(goods.treasury, proceeds, create_terms(100, 250).with_min_fill(25));
    let sale = Sale { goods, coins, stock: goods.treasury, proceeds, offer };
    market.cluster().stop_shard(shard);
    sale.sell(&mut market, 40, 100)?;
    market.cancel_offer(sale.offer.made)?;
    market.advance_time(Duration::from_secs(5));
    assert!(market.poll_reply::<Receipt>(sale.offer.made.call).is_none());
    market.cluster().start_shard(shard);
    assert_eq!(market.wait_for_receipt(sale.offer.made)?, create_partial_receipt(100, 60, Some("cancelled")));
    market.assert_balance(proceeds, 100);
    Ok(())
}

#[test]
fn fill_is_refused_below_the_price_or_the_minimum() -> Result {
    let mut market = Market::default();
    let sale = Sale::open(&mut market, [0, 1]);
    for (quantity, price, expected_text) in [
        (41, 102, "gives 100 for 250, so it does not give 41 for 102"),
        (8, 24, "less than its `min_fill` of 25"),
        (101, 300, "would spend more than it gives"),
        (0, 25, "without spending anything"),
    ] {
        assert_error(sale.sell(&mut market, quantity, price), Status::InvalidArgument, expected_text);
    }
    // A good price earlier does not pay for a bad one later.
    sale.sell(&mut market, 10, 200)?;
    assert_error(sale.sell(&mut market, 11, 27), Status::InvalidArgument, "does not give 11 for 27");
    sale.sell(&mut market, 10, 25)?;
    sale.sell(&mut market, 10, 25)?;
    // The offer has all that it wants, but its price still applies.
    assert_error(sale.sell(&mut market, 70, 174), Status::InvalidArgument, "does not give 70 for 174");
    sale.sell(&mut market, 68, 170)?;
    // Only the last fill can be small.
    assert_error(sale.sell(&mut market, 1, 3), Status::InvalidArgument, "less than its `min_fill`");
    sale.sell(&mut market, 2, 5)?;
    assert_eq!(market.wait_for_receipt(sale.offer.made)?, create_payout_receipt(425));
    Ok(())
}

#[test]
fn malformed_settlement_of_fills_changes_nothing() -> Result {
    let mut market = Market::default();
    let Sale { goods, coins, offer: ref seller, .. } = Sale::open(&mut market, [0, 0]);
    let [buyer, whole_buyer] = [create_terms(300, 100).with_min_fill(1), create_terms(300, 100)]
        .map(|terms| market.open_offer(coins.treasury, goods.treasury, terms));
    let (sale, purchase) = (create_fill(seller, 30, 10), create_fill(&buyer, 10, 30));
    let last_purchase = purchase.clone().end_offer();
    for (fills, expected_text) in [
        (vec![sale.clone(), purchase.clone()], "must end at least one offer"),
        (vec![sale.clone(), sale.clone(), create_fill(&buyer, 20, 60).end_offer()], "is listed twice"),
        (vec![sale.clone(), create_fill(&buyer, 11, 30).end_offer()], "do not balance"),
        (vec![create_fill(seller, 31, 10), last_purchase.clone()], "do not balance"),
        (vec![create_fill(seller, [30], 10), last_purchase.clone()], "does not give 10 for 0"),
        (vec![create_fill(seller, 30, [10]), last_purchase.clone()], "would spend more"),
        (vec![sale.clone(), create_fill(&whole_buyer, 10, 30)], "has no `min_fill`"),
        (vec![sale.clone(), create_fill(&whole_buyer, 10, 30).end_offer()], "would not receive what it wants"),
        (vec![sale.clone(), Fill::new(7, 10, 30)], "has ended"),
    ] {
        assert_error(settle_fills(&mut market, seller.escrow, &fills, &[]), Status::InvalidArgument, expected_text);
    }
    let allocation = Allocation { offer_id: seller.view.id, payout: 30.into(), change: Some(90.into()) };
    let result = market.call::<()>(seller.escrow, "settle", &([allocation], NoArguments, [&sale]));
    assert_error(result, Status::InvalidArgument, "is listed twice");
    assert_error(
        settle_fills(&mut market, seller.escrow, &vec![sale.clone(); 65], &[]),
        Status::LimitExceeded,
        "65 offers",
    );
    settle_fills(&mut market, seller.escrow, &[sale, last_purchase], &[])?;
    assert_eq!(market.wait_for_receipt(buyer.made)?, create_partial_receipt(10, 270, None));
    market.call::<()>(seller.escrow, "reject", &(seller.view.id, "closed"))?;
    assert_eq!(market.wait_for_receipt(seller.made)?, create_partial_receipt(30, 90, Some("rejected: closed")));
    Ok(())
}

#[test]
fn terms_that_no_fill_can_follow_are_refused() {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    for (terms, expected_text) in [
        (create_terms(5, 5).with_min_fill(0), "`min_fill` is 0"),
        (create_terms(5, 5).with_min_fill(6), "from 1 to the 5 units"),
        (create_terms(0, 5).with_min_fill(1), "needs a `give`"),
        (create_terms(5, 5).with_min_fill(1).with_group(1, 2), "both `min_fill` and `group`"),
        (create_terms(5, 5).with_group(1, 1), "from 2 to 64"),
        (create_terms(5, 5).with_group(1, 65), "from 2 to 64"),
    ] {
        let offer = market.make_offer(purse, TEST_AGENT, purse, terms);
        assert_error(market.wait_for_receipt(offer), Status::InvalidArgument, expected_text);
    }
    market.assert_balance(purse, 1000);
}

#[test]
fn agent_that_ignores_min_fill_settles_the_offer_or_its_rest() -> Result {
    let mut market = Market::default();
    let sale = Sale::open(&mut market, [1, 2]);
    sale.sell(&mut market, 60, 150)?;
    for (price, is_accepted) in [(99, false), (100, true)] {
        let buyer = market.open_offer(sale.coins.treasury, sale.goods.treasury, create_terms(price, 40));
        assert_eq!(market.call::<()>(buyer.escrow, "swap", &(sale.offer.view.id, buyer.view.id)).is_ok(), is_accepted);
    }
    assert_eq!(market.wait_for_receipt(sale.offer.made)?, create_payout_receipt(250));
    let untouched = market.open_offer(sale.proceeds, sale.stock, create_terms(250, 100).with_min_fill(1));
    market.cancel_offer(untouched.made)?;
    assert_eq!(market.wait_for_receipt(untouched.made)?, create_refund_receipt(250, "cancelled"));
    Ok(())
}

#[test]
fn items_are_sold_and_bought_in_parts() -> Result {
    // 1,000 items put the offer and its hold in the archives.
    for item_count in [4, 1000] {
        let mut market = Market::default();
        let (money, tickets) =
            (market.open_ledger(kenvat_interface::Supply::Units(100_000)), market.open_ledger(ITEMS));
        let all_items = Amount::from_items(0..item_count);
        let [stock, seats] = [all_items.clone(), [].into()].map(|items| market.open_purse(tickets, items));
        let seller = market.open_offer(
            stock,
            money.treasury,
            create_terms(all_items.clone(), 10 * item_count).with_min_fill(10),
        );
        let buyer = market.open_offer(money.treasury, seats, create_terms(36, [0, 1, 5000]).with_min_fill(1));
        let other = market.open_offer(tickets.treasury, money.treasury, create_terms([5000, 5001], 12));

        let fills = [create_fill(&buyer, [5000, 5001], 12), create_fill(&other, 12, [5000, 5001])];
        assert_error(settle_fills(&mut market, buyer.escrow, &fills, &[]), Status::InvalidArgument, "does not want");
        let fee = Fee { destination: tickets.treasury, amount: [5001].into() };
        settle_fills(&mut market, buyer.escrow, &[create_fill(&buyer, [5000], 12), fills[1].clone()], &[fee])?;
        market.crash_all_shards();
        // An item that the buyer has not asked for justifies no price.
        let fills = [create_fill(&seller, 20, [0, 2]), create_fill(&buyer, [0, 2], 20).end_offer()];
        assert_error(
            settle_fills(&mut market, buyer.escrow, &fills, &[]),
            Status::InvalidArgument,
            "does not give 20 for 1",
        );
        let fills = [create_fill(&seller, 20, [0, 1]), create_fill(&buyer, [0, 1], 20).end_offer()];
        settle_fills(&mut market, buyer.escrow, &fills, &[])?;
        assert_eq!(market.wait_for_receipt(buyer.made)?, create_partial_receipt([0, 1, 5000], 4, None));

        market.cancel_offer(seller.made)?;
        let rest = Amount::from_items(2..item_count);
        assert_eq!(market.wait_for_receipt(seller.made)?, create_partial_receipt(20, rest, Some("cancelled")));
        market.assert_balance(seats, [0, 1, 5000]);
        assert_eq!([money, tickets].map(|ledger| market.audit_ledger(ledger).hold_count), [0, 0]);
        let (inspection, account) = (market.get_escrow_inspection(market.home), market.get_vat_id(market.home).0);
        assert_eq!(
            market.call::<kenvat_interface::AccountUsage>(inspection, "get_usage", &(account,))?.offer_weight,
            0
        );
    }
    Ok(())
}

#[test]
fn payouts_that_no_receipt_can_hold_are_refused() -> Result {
    let mut market = Market::default();
    let (goods, coins) = (market.open_ledger(UNITS), market.open_ledger(kenvat_interface::Supply::Units(u64::MAX)));
    let offer = market.open_offer(goods.treasury, coins.treasury, create_terms(3, 3).with_min_fill(1));
    let sale = Sale { goods, coins, stock: goods.treasury, proceeds: coins.treasury, offer };
    sale.sell(&mut market, 1, u64::MAX)?;
    market.run_until_idle();
    assert_error(sale.sell(&mut market, 1, 1), Status::LimitExceeded, "cannot hold all payouts");
    Ok(())
}

#[test]
fn inspection_statement_and_feed_show_each_fill() -> Result {
    let mut market = Market::default();
    let sale = Sale::open(&mut market, [1, 2]);
    let MadeOffer { purse, key, .. } = sale.offer.made;
    assert_eq!(sale.offer.view.min_fill, Some(25));
    sale.sell(&mut market, 40, 101)?;
    let info: OfferInfo = market.call(purse, "inspect_offer", &(key,))?;
    assert_eq!(
        (info.give, info.want, info.received, info.min_fill),
        (60.into(), Some(149.into()), Some(101.into()), Some(25))
    );
    let search: OutcomeSearch = market.call(purse, "find_outcome", &(key,))?;
    assert_eq!((search.is_open, search.outcome), (true, None));
    sale.sell(&mut market, 10, 25)?;
    market.cancel_offer(sale.offer.made)?;
    let receipt: Receipt = market.wait_for_reply(sale.offer.made.call)?;

    let entries = read_settlements(&mut market);
    assert_eq!(receipt.settlement.map(|settlement| settlement.number), Some(entries[1].number));
    let fills = entries.iter().flat_map(|entry| &entry.offers).filter(|offer| offer.offer_key == key);
    let fills = Vec::from_iter(fills.map(|offer| (offer.give.count(), offer.payout.count(), offer.remainder_count)));
    assert_eq!(fills, [(40, 101, Some(60)), (10, 25, Some(50))]);
    let statement = read_statement(&mut market, purse).0;
    let changes =
        Vec::from_iter(statement.iter().map(|entry| (entry.kind, entry.amount.count(), entry.memo.as_deref())));
    let (release, reason) = (EntryKind::Release, Some("cancelled"));
    let expected_changes =
        [(release, 40, None), (release, 10, None), (release, 50, reason), (EntryKind::Change, 50, reason)];
    assert_eq!(changes[2..], expected_changes);
    assert_eq!(market.call::<OutcomeSearch>(purse, "find_outcome", &(key,))?.outcome, Some(Outcome::Paid));
    Ok(())
}

#[test]
fn keyed_offer_through_a_facet_is_approved_once_and_returns_its_allowance() -> Result {
    let mut market = Market::default();
    let ((goods, policy), coins) = (open_governed_ledger(&mut market), market.open_ledger(UNITS));
    let facet: Handle = market.call(goods.treasury, "create_spending_facet", &(100, (), "carol"))?;
    let arguments = ("order", TEST_AGENT, coins.treasury, create_terms(100, 250).with_min_fill(25));
    let call = market.start_call(facet, "submit_offer", &arguments);
    answer_request(&mut market, policy, 0, None);
    let key = market.wait_for_reply::<SubmittedOffer>(call)?.offer_key;
    let offer = market.receive_offer(MadeOffer { purse: facet, key, call });
    let sale = Sale { goods, coins, stock: facet, proceeds: coins.treasury, offer };
    // Neither a freeze nor the policy stops an open offer.
    market.call::<()>(goods.mint, "set_frozen", &(true,))?;
    sale.sell(&mut market, 40, 100)?;
    assert_eq!(market.call::<SubmittedOffer>(facet, "submit_offer", &arguments)?.receipt, None);
    let other_arguments = ("order", TEST_AGENT, coins.treasury, create_terms(100, 250).with_min_fill(26));
    assert!(market.call::<SubmittedOffer>(facet, "submit_offer", &other_arguments).is_err());
    market.cancel_offer(sale.offer.made)?;
    let receipt = market.call(facet, "wait_for_receipt", &("order",)).map(remove_settlement)?;
    assert_eq!(receipt, create_partial_receipt(100, 60, Some("cancelled")));
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 60);
    assert_eq!(read_settlements(&mut market)[0].offers[1].subject.as_deref(), Some("carol"));
    Ok(())
}

#[test]
fn fills_survive_the_revocation_or_the_closure_of_their_destination() -> Result {
    let mut market = Market::default();
    let (sale, home) = (Sale::open(&mut market, [1, 2]), market.home);
    let proceeds: Handle = market.call(home, "revoke_purse", &(sale.proceeds,))?;
    sale.sell(&mut market, 10, 25)?;
    market.run_until_idle();
    market.transfer(proceeds, sale.coins.treasury, 25)?;
    market.call::<()>(proceeds, "close", &NoArguments)?;
    sale.sell(&mut market, 10, 30)?;
    market.cancel_offer(sale.offer.made)?;
    let receipt = market.wait_for_receipt(sale.offer.made)?;
    assert_eq!(Receipt { purse: None, ..receipt.clone() }, create_partial_receipt(55, 80, Some("cancelled")));
    market.assert_balance(receipt.purse.unwrap(), 30);
    market.audit_ledger(sale.coins);
    Ok(())
}

#[test]
fn restore_refunds_only_the_rest_of_a_filled_offer() -> Result {
    let mut market = Market::default();
    let sale = Sale::open(&mut market, [1, 2]);
    sale.sell(&mut market, 40, 100)?;
    let ledger_ids = [sale.goods, sale.coins].map(|ledger| market.get_vat_id(ledger.public_facet).0);
    // The restore ends the session of the agent.
    market.restore_all_shards();
    market.advance_time(OFFER_TIMEOUT);
    for (ledger_id, expected_balances) in ledger_ids.into_iter().zip([[60, 940], [100, 900]]) {
        let home = market.home;
        let mint = market.call(home, "recover_mint", &(ledger_id,))?;
        let ledger = market.query(mint, "get_ledger");
        let purses = market.recover_purses(home, ledger);
        let mut balances = Vec::from_iter(purses.into_iter().map(|purse| market.query::<u64>(purse, "get_balance")));
        balances.sort_unstable();
        assert_eq!(balances[0], expected_balances[0]);
        let treasury = market.query(mint, "get_treasury");
        market.assert_balance(treasury, expected_balances[1]);
    }
    Ok(())
}
