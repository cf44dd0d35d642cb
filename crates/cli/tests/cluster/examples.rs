//! The example contracts on a running cluster.

use std::fmt::Debug;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use kenvat_client::interface::{
    Amount, Encode, ItemRange, LedgerOptions, NoArguments, Outcome, Receipt, Supply, Terms,
};
use kenvat_client::objects::{Administration, Code, Home, Purse, SpawnOptions};
use kenvat_client::{ClientError, Reference, define_object};
use kenvat_modules::{AUCTION, CLASSIC_EXCHANGE, CLASSIC_MINT, CURRENCY_SALE, ORDER_BOOK, TICKET_ISSUER};
use serde_json::{Value, json};

use crate::fixture::{Fixture, TEST_TIMEOUT, call_method, wait_until};

const UNITS: Supply = Supply::Units(1_000_000);
const SEATS: Supply = Supply::Items(ItemRange { first: 1, last: 100 });

type OfferResult = Result<Receipt<Purse>, ClientError>;

#[derive(Encode)]
#[value(crate = kenvat_client::interface)]
enum AuctionRequest {
    Sell { auction_id: u32, closing_time_us: u64 },
    Bid { auction_id: u32 },
}

define_object! {
    pub struct ClassicPurse {
        fn get_balance() -> u64;
        fn deposit(source: &ClassicPurse, amount: u64) -> ();
    }

    pub struct Invitation {
        fn accept_terms(source: &ClassicPurse, destination: &ClassicPurse) -> ();
        fn cancel_exchange() -> ();
    }
}

/// Returns the treasury and an empty purse of a new ledger.
async fn create_ledger(fixture: &Fixture, supply: Supply) -> Result<(Purse, Purse)> {
    let mint = fixture.home.create_ledger(&LedgerOptions::new("test", supply)).await?.root;
    Ok((mint.get_treasury().await?, mint.get_ledger().await?.create_purse().await?))
}

async fn spawn_example(fixture: &Fixture, module: &[u8], arguments: &(dyn Encode + Sync)) -> Result<Reference> {
    let options = SpawnOptions { arguments: Some(arguments), ..SpawnOptions::new(Code::Inline(module)) };
    Ok(fixture.home.spawn(options).await?.root)
}

fn make_offer(
    source: &Purse,
    agent: &Reference,
    destination: &Purse,
    terms: Terms,
) -> impl Future<Output = OfferResult> + use<> {
    source.make_offer(rand::random(), agent, destination, &terms.with_timeout(TEST_TIMEOUT))
}

#[track_caller]
fn assert_paid(result: OfferResult, expected_amount: impl Into<Amount>, expected_change: u64) {
    let Receipt { outcome, amount, change, reason, .. } = result.unwrap();
    let change = change.map_or(0, |change| change.count());
    assert_eq!((outcome, amount, change), (Outcome::Paid, expected_amount.into(), expected_change), "{reason:?}");
}

#[track_caller]
fn assert_refunded(result: OfferResult, expected_text: &str) {
    let receipt = result.unwrap();
    let has_text = receipt.reason.as_ref().is_some_and(|reason| reason.contains(expected_text));
    assert!(receipt.outcome == Outcome::Refunded && has_text, "{receipt:?}");
}

#[track_caller]
fn assert_error(result: Result<impl Debug, ClientError>, expected_text: &str) {
    let error = result.unwrap_err();
    assert!(error.to_string().contains(expected_text), "{error}");
}

async fn wait_for_result(target: &Reference, method: &str, arguments: Value, expected: Value) -> Result<()> {
    wait_until(async || Ok(call_method(target, method, arguments.clone()).await.is_ok_and(|result| result == expected)))
        .await
}

async fn wait_for_balance(purse: &Purse, expected: u64) -> Result<()> {
    wait_for_result(&purse.0, "get_balance", json!([]), json!(expected)).await
}

#[tokio::test]
async fn currency_sale_gives_change_and_keeps_its_cap() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (treasury, coins) = create_ledger(&fixture, UNITS).await?;
    let (money, proceeds) = create_ledger(&fixture, UNITS).await?;
    let (counterfeit, _) = create_ledger(&fixture, UNITS).await?;
    let sale = spawn_example(&fixture, CURRENCY_SALE, &(&treasury, &proceeds, 3, 100)).await?;
    assert_refunded(make_offer(&money, &sale, &coins, Terms::new(179, 60)).await, "the price is 180");
    assert_refunded(make_offer(&counterfeit, &sale, &coins, Terms::new(180, 60)).await, "the price is 180");
    assert_refunded(make_offer(&money, &sale, &counterfeit, Terms::new(180, 60)).await, "the destination must be");

    let [first, second] = [(); 2].map(|()| make_offer(&money, &sale, &coins, Terms::new(200, 60)));
    assert_paid(first.await, 60, 20);
    assert_refunded(second.await, "40 for sale");
    wait_for_balance(&coins, 60).await?;
    wait_for_balance(&proceeds, 180).await
}

#[tokio::test]
async fn ticket_issuer_limits_each_buyer_and_redeems_once() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (treasury, tickets) = create_ledger(&fixture, SEATS).await?;
    let (money, proceeds) = create_ledger(&fixture, UNITS).await?;
    let (counterfeit, _) = create_ledger(&fixture, SEATS).await?;
    let issuer = spawn_example(&fixture, TICKET_ISSUER, &(&treasury, &proceeds, 50, 3)).await?;
    let buy_seats = |seats: &[u64]| make_offer(&money, &issuer, &tickets, Terms::new(100, seats.to_vec()));
    assert_refunded(buy_seats(&[7, 101]).await, "101");
    let (first, same_seat, excess) = (buy_seats(&[7, 8]), buy_seats(&[8]), buy_seats(&[9, 10]));
    assert_paid(first.await, [7, 8], 0);
    assert_refunded(same_seat.await, "seat 8 is sold");
    assert_refunded(excess.await, "limit of 3");
    assert_paid(buy_seats(&[9]).await, [9], 50);
    wait_for_balance(&proceeds, 150).await?;

    let admin_token = fixture.cluster.admin_profile().token.context("no token")?;
    let administration = Administration(fixture.client.open_session(&admin_token).await?.root());
    let (_, other_token) = administration.create_account_with_token("other").await?;
    let other_home = Home(fixture.client.open_session(&other_token).await?.root());
    let share = async |name, reference| other_home.lookup(&fixture.home.publish(name, reference).await?).await;
    let (source, destination) = (Purse(share("money", &money.0).await?), Purse(share("tickets", &tickets.0).await?));
    assert_paid(
        make_offer(&source, &share("issuer", &issuer).await?, &destination, Terms::new(50, [10])).await,
        [10],
        0,
    );

    let redeem_ticket = |purse: &Purse, seat: u64| issuer.call_typed::<()>("redeem_ticket", &(purse, seat));
    assert_error(redeem_ticket(&counterfeit, 7).await, "`source`");
    assert_error(redeem_ticket(&tickets, 11).await, "was not sold");
    let (first_use, concurrent_use) = tokio::join!(redeem_ticket(&tickets, 7), redeem_ticket(&tickets, 7));
    assert!(first_use.is_ok() && concurrent_use.is_err(), "{first_use:?} {concurrent_use:?}");
    assert_error(redeem_ticket(&tickets, 7).await, "already used");
    assert_eq!(tickets.get_balance().await?, [8, 9, 10].into());
    Ok(())
}

#[tokio::test]
async fn auction_charges_the_second_price_at_its_closing_time() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (lots, winnings) = create_ledger(&fixture, SEATS).await?;
    let (money, proceeds) = create_ledger(&fixture, UNITS).await?;
    let auctioneer = fixture.spawn_vat(AUCTION, None).await?;
    let closing_time = SystemTime::UNIX_EPOCH.elapsed()? + Duration::from_secs(15);
    let closing_time_us = closing_time.as_micros() as u64;
    let [sale, unsold] = [1, 2].map(|auction_id| {
        let terms =
            Terms::new([auction_id.into()], 100).with_data(&AuctionRequest::Sell { auction_id, closing_time_us });
        make_offer(&lots, &auctioneer, &proceeds, terms.forbid_cancel())
    });
    let expected_info = json!({"lot": [1], "price": 100, "closing_time_us": closing_time_us});
    wait_for_result(&auctioneer, "get_auction", json!([1]), expected_info).await?;

    let create_terms = |units: u64| Terms::new(units, [1]).with_data(&AuctionRequest::Bid { auction_id: 1 });
    let make_bid = |units| make_offer(&money, &auctioneer, &winnings, create_terms(units).forbid_cancel());
    let cancellable = make_offer(&money, &auctioneer, &winnings, create_terms(900));
    let [too_low, first, highest, second_highest] = [99, 120, 200, 150].map(make_bid);
    assert_refunded(cancellable.await, "is_cancellable");
    assert_refunded(too_low.await, "reserve price");
    assert_refunded(first.await, "outbid");
    assert_refunded(second_highest.await, "outbid");
    assert_paid(highest.await, [1], 50);
    assert!(SystemTime::UNIX_EPOCH.elapsed()? + Duration::from_secs(1) > closing_time);
    assert_paid(sale.await, 150, 0);
    assert_refunded(unsold.await, "no bid");
    assert_refunded(make_bid(500).await, "is not open");
    Ok(())
}

#[tokio::test]
async fn order_book_fills_at_the_best_prices_with_fees_and_change() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (base, _) = create_ledger(&fixture, UNITS).await?;
    let (quote, fees) = create_ledger(&fixture, UNITS).await?;
    let book = spawn_example(&fixture, ORDER_BOOK, &(&base, &fees, 100)).await?;
    let sell_base = |quantity: u64, price: u64| {
        make_offer(&base, &book, &quote, Terms::new(quantity, quantity * price).with_data(&price))
    };
    let buy_base = |quantity: u64, price: u64, funds: u64| {
        make_offer(&quote, &book, &base, Terms::new(funds, quantity).with_data(&price))
    };
    let cancelled = base.make_offer(1, &book, &quote, &Terms::new(10, 0).with_data(&120).with_timeout(TEST_TIMEOUT));
    let (second_ask, best_ask) = (sell_base(20, 110), sell_base(10, 100));
    wait_for_result(&book, "list_orders", json!(["sell"]), json!([[100, 10], [110, 20], [120, 10]])).await?;

    assert_refunded(buy_base(30, 120, 3635).await, "at least 3636");
    assert_paid(buy_base(30, 120, 3636).await, 30, 3636 - 3200 - 32);
    assert_paid(best_ask.await, 1000, 0);
    assert_paid(second_ask.await, 2200, 0);
    base.cancel_offer(1).await?;
    assert_refunded(cancelled.await, "cancelled");
    wait_for_result(&book, "list_orders", json!(["sell"]), json!([])).await?;

    let (second_bid, best_bid) = (buy_base(5, 80, 500), buy_base(10, 90, 909));
    wait_for_result(&book, "list_orders", json!(["buy"]), json!([[90, 10], [80, 5]])).await?;
    assert_paid(sell_base(15, 70).await, 1300, 0);
    assert_paid(best_bid.await, 10, 0);
    assert_paid(second_bid.await, 5, 96);
    wait_for_balance(&fees, 32 + 9 + 4).await
}

#[tokio::test]
async fn classic_exchange_pays_both_parties_or_neither() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let create_purses = async || {
        let mint = spawn_example(&fixture, CLASSIC_MINT, &NoArguments).await?;
        let [funded, empty] = [100, 0].map(|amount| mint.call_typed::<ClassicPurse>("issue", &(amount,)));
        anyhow::Ok((funded.await?, empty.await?))
    };
    let ((alice_money, bob_money), (bob_stock, alice_stock)) = (create_purses().await?, create_purses().await?);
    let (counterfeit, _) = create_purses().await?;
    assert_error(alice_money.deposit(&counterfeit, 1).await, "into this vat");
    assert_error(alice_money.deposit(&alice_money, 1).await, "the receiving purse");

    let host = fixture.spawn_vat(CLASSIC_EXCHANGE, None).await?;
    let create_exchange =
        |share_count: u64| host.call_typed::<(Invitation, Invitation)>("create_exchange", &(10, share_count));
    for (share_count, bob_source, expected_error) in [
        (101, &bob_stock, Some("exceeds the balance")),
        (7, &counterfeit, Some("different mints")),
        (7, &bob_stock, None),
    ] {
        let (alice, bob) = create_exchange(share_count).await?;
        let (alice_result, bob_result) =
            tokio::join!(alice.accept_terms(&alice_money, &alice_stock), bob.accept_terms(bob_source, &bob_money));
        if let Some(expected_text) = expected_error {
            assert_error(alice_result, "refunded");
            assert_error(bob_result, expected_text);
        } else {
            alice_result.and(bob_result)?;
        }
        assert_error(alice.accept_terms(&alice_money, &alice_stock).await, "retired");
    }
    let (alice, bob) = create_exchange(7).await?;
    let acceptance = alice.accept_terms(&alice_money, &alice_stock);
    assert_error(alice.accept_terms(&bob_stock, &bob_money).await, "already accepted");
    bob.cancel_exchange().await?;
    assert_error(acceptance.await, "cancelled");
    for (purse, expected) in [(alice_money, 90), (bob_money, 10), (alice_stock, 7), (bob_stock, 93)] {
        assert_eq!(purse.get_balance().await?, expected);
    }
    Ok(())
}
