//! The SDK's sales and groups.

use std::ops::Range;
use std::time::Duration;

use kenvat_interface::{Handle, Outcome, Receipt, Result, Status, Terms};

use super::{create_faulty_market, create_partial_receipt};
use crate::market::{
    FIXTURE, ITEMS, Market, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_refund_receipt,
    create_terms, remove_settlement,
};

const RELEASED_FIXTURE: &[u8] = include_bytes!("../../released/sdk-fixture-0.4.0.wasm");

fn create_purchase(give: u64, want: u64, price: u64, payout: u64) -> Terms {
    create_terms(give, want).with_data(&(price, payout))
}

#[test]
fn agent_pays_more_than_an_offer_wants_or_a_part_of_it() -> Result {
    for standing_terms in [None, Some(create_terms(100, 100))] {
        let mut market = Market::default();
        let [goods, coins] = [(); 2].map(|()| market.open_ledger(UNITS));
        let (stock, proceeds, fixture) =
            (market.open_purse(goods, 100), market.open_purse(coins, 0), market.spawn_fixture());
        let pool: Handle = market.call(fixture.root, "create_pool", &(stock, proceeds, standing_terms))?;
        let mut buy = |terms| {
            let offer = market.make_offer(coins.treasury, pool, goods.treasury, terms);
            market.wait_for_receipt(offer)
        };
        assert_eq!(buy(create_purchase(30, 10, 30, 12))?, create_payout_receipt(12));
        assert_eq!(buy(create_purchase(30, 10, 12, 4).with_min_fill(4))?, create_partial_receipt(4, 18, None));
        for terms in
            [create_purchase(30, 10, 12, 4), create_purchase(30, 10, 31, 10), create_purchase(300, 10, 300, 85)]
        {
            assert_eq!(buy(terms)?.outcome, Outcome::Refunded);
        }
        market.run_until_idle();
        market.assert_balance(proceeds, 42);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn standing_offer_serves_concurrent_buyers_across_faults_and_an_upgrade() -> Result {
    for seed in 0..4 {
        let mut market = create_faulty_market(seed);
        let [goods, coins] = [(); 2].map(|()| market.open_ledger(UNITS));
        let (stock, proceeds, fixture) =
            (market.open_purse(goods, 100), market.open_purse(coins, 0), market.spawn_fixture());
        let terms = create_terms(100, 200).with_timeout(Duration::from_secs(3600));
        let pool: Handle = market.call(fixture.root, "create_pool", &(stock, proceeds, terms))?;
        for expected_count in [20, 13] {
            let purchase = create_purchase(6, 3, 6, 3).with_timeout(Duration::from_secs(3600));
            let offers = [(); 20].map(|()| market.make_offer(coins.treasury, pool, goods.treasury, purchase.clone()));
            let receipts = offers.map(|offer| market.wait_for_receipt(offer).unwrap());
            assert_eq!(receipts.iter().filter(|receipt| receipt.outcome == Outcome::Paid).count(), expected_count);
            market.upgrade_vat(fixture.control, FIXTURE)?;
        }
        market.advance_time(Duration::from_secs(3600));
        let receipt: Receipt = market.call(stock, "wait_for_receipt", &("stock",))?;
        assert_eq!(remove_settlement(receipt), create_partial_receipt(198, 1, Some("expired")));
        market.assert_balance(proceeds, 198);
    }
    Ok(())
}

#[test]
fn standing_offer_opens_through_a_spending_facet() -> Result {
    let mut market = Market::default();
    let [goods, coins] = [(); 2].map(|()| market.open_ledger(UNITS));
    let (stock, proceeds, fixture) =
        (market.open_purse(goods, 100), market.open_purse(coins, 0), market.spawn_fixture());
    let facet: Handle = market.call(stock, "create_spending_facet", &(100_u64,))?;
    let pool: Handle = market.call(fixture.root, "create_pool", &(facet, proceeds, create_terms(100, 100)))?;
    let offer = market.make_offer(coins.treasury, pool, goods.treasury, create_purchase(30, 10, 30, 10));
    assert_eq!(market.wait_for_receipt(offer)?, create_payout_receipt(10));
    Ok(())
}

#[test]
fn standing_offer_opens_if_the_answer_of_its_purse_overtakes_it() -> Result {
    let mut market = Market::default();
    let [goods, coins] = [(); 2].map(|()| market.open_ledger(UNITS));
    let (stock, proceeds, fixture) =
        (market.open_purse(goods, 100), market.open_purse(coins, 0), market.spawn_fixture());
    let delayed_stock: Handle = market.call(fixture.root, "create_pool", &(stock, proceeds))?;
    market.call::<Handle>(fixture.root, "create_pool", &(delayed_stock, proceeds, create_terms(100, 100)))?;
    market.advance_time(Duration::from_secs(1));
    market.assert_balance(stock, 0);
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn standing_offer_reports_why_it_has_not_opened() {
    let mut market = Market::default();
    let (purse, fixture) = (market.open_ledger(UNITS).treasury, market.spawn_fixture().root);
    let result = market.call::<Handle>(fixture, "create_pool", &(purse, purse, create_terms(1001, 1)));
    assert_error(result, Status::Application, "1001");
    let purse = market.open_ledger(UNITS).treasury;
    let result = market.call::<Handle>(fixture, "create_pool", &(purse, purse, create_terms(1, 1).with_deadline_us(1)));
    assert_error(result, Status::Application, "the standing offer was expired");
}

#[test]
fn offer_that_makes_its_group_too_large_to_settle_is_declined() -> Result {
    let mut market = Market::default();
    let seats = market.open_ledger(ITEMS).treasury;
    let create_member = |give: Range<u64>, want: Range<u64>, group_id| {
        create_terms(Vec::from_iter(give), Vec::from_iter(want)).with_group(group_id, 3)
    };
    let first = market.open_offer(seats, seats, create_member(0..2000, 0..0, 1));
    market.open_offer(seats, seats, create_member(2000..3000, 9000..10_000, 1));
    market.open_offer(seats, seats, create_member(3000..7000, 0..0, 2));
    let last_member = create_member(7000..7097, 0..0, 1);
    let declined = market.make_offer(seats, TEST_AGENT, seats, last_member.clone());
    let reason = market.wait_for_receipt(declined)?.reason.unwrap_or_default();
    assert!(
        reason.starts_with("declined: the offers of its group would give and want more than 4096 items"),
        "{reason}"
    );

    market.cancel_offer(first.made)?;
    market.wait_for_receipt(first.made)?;
    market.open_offer(seats, seats, last_member);
    Ok(())
}

#[test]
fn agent_collects_groups_across_an_upgrade_and_rejects_broken_ones() -> Result {
    let mut market = Market::default();
    let [goods, coins] = [(); 2].map(|()| market.open_ledger(UNITS));
    let (stock, proceeds, fixture) = (market.open_purse(goods, 0), market.open_purse(coins, 0), market.spawn_fixture());
    let pool: Handle = market.call(fixture.root, "create_pool", &(stock, proceeds))?;
    let make_offer = |market: &mut Market, purse, give: u64, (id, size)| {
        market.make_offer(purse, pool, purse, create_terms(give, 0).with_group(id, size))
    };
    let first = make_offer(&mut market, goods.treasury, 5, (1, 2));
    let [cancelled, sibling] = [goods, coins].map(|ledger| make_offer(&mut market, ledger.treasury, 9, (2, 3)));
    market.run_until_idle();
    market.upgrade_vat(fixture.control, FIXTURE)?;
    let second = make_offer(&mut market, coins.treasury, 7, (1, 2));
    market.cancel_offer(cancelled)?;
    assert_eq!(
        market.wait_for_receipt(sibling)?,
        create_refund_receipt(9, "rejected: another offer of its group has ended")
    );
    for (offer, purse, expected_balance) in [(first, stock, 5), (second, proceeds, 7)] {
        assert_eq!(market.wait_for_receipt(offer)?, create_payout_receipt(0));
        market.assert_balance(purse, expected_balance);
    }
    Ok(())
}

#[test]
fn agent_separates_equal_groups_of_two_tokens() -> Result {
    let mut market = Market::default();
    let (purse, fixture, home) = (market.open_ledger(UNITS).treasury, market.spawn_fixture().root, market.home);
    let pool: Handle = market.call(fixture, "create_pool", &(purse, purse))?;
    let restricted_home = market.attenuate(home, Some(&["lookup"]), None)?;
    let users = [(); 2].map(|()| {
        let session = market.export_token(home, restricted_home).and_then(|token| market.open_session(token)).unwrap();
        [purse, pool].map(|reference| market.share_reference(reference, session).unwrap())
    });
    let offers = [users[0], users[1], users[1], users[0]].map(|[purse, pool]| {
        let offer = market.make_offer(purse, pool, purse, create_terms(1, 0).with_group(1, 2));
        market.advance_time(std::time::Duration::from_secs(1));
        offer
    });
    offers.into_iter().for_each(|offer| assert_eq!(market.wait_for_receipt(offer), Ok(create_payout_receipt(0))));
    Ok(())
}

/// Returns `references` as the session of a new restricted token has them.
fn share_with_token(market: &mut Market, references: [Handle; 2]) -> Result<[Handle; 2]> {
    let home = market.home;
    let restricted_home = market.attenuate(home, Some(&["lookup"]), None)?;
    let session = market.export_token(home, restricted_home).and_then(|token| market.open_session(token))?;
    Ok(references.map(|reference| market.share_reference(reference, session).unwrap()))
}

#[test]
fn group_of_a_token_completes_across_an_upgrade_from_sdk_0_4_0() -> Result {
    let mut market = Market::default();
    let (purse, fixture) = (market.open_ledger(UNITS).treasury, market.spawn_fixture());
    market.upgrade_vat(fixture.control, RELEASED_FIXTURE)?;
    let pool: Handle = market.call(fixture.root, "create_pool", &(purse, purse))?;
    let [purse, pool] = share_with_token(&mut market, [purse, pool])?;
    let offers = [(); 3].map(|()| {
        let offer = market.make_offer(purse, pool, purse, create_terms(1, 0).with_group(1, 3));
        market.advance_time(Duration::from_secs(1));
        market.upgrade_vat(fixture.control, FIXTURE).unwrap();
        offer
    });
    offers.into_iter().for_each(|offer| assert_eq!(market.wait_for_receipt(offer), Ok(create_payout_receipt(0))));
    Ok(())
}

#[test]
fn token_does_not_join_the_group_of_its_account_after_an_upgrade() -> Result {
    let mut market = Market::default();
    let (purse, fixture) = (market.open_ledger(UNITS).treasury, market.spawn_fixture());
    let owner = [purse, market.call(fixture.root, "create_pool", &(purse, purse))?];
    let user = share_with_token(&mut market, owner)?;
    let offers = [owner, user, user, owner].map(|[purse, pool]| {
        let offer = market.make_offer(purse, pool, purse, create_terms(1, 0).with_group(1, 2));
        market.advance_time(Duration::from_secs(1));
        market.upgrade_vat(fixture.control, FIXTURE).unwrap();
        offer
    });
    offers.into_iter().for_each(|offer| assert_eq!(market.wait_for_receipt(offer), Ok(create_payout_receipt(0))));
    Ok(())
}
