//! Accounts fill ledgers, escrows and their own quotas as far as they can.

use kenvat_interface::limits::MAX_ITEM_COUNT;
use kenvat_interface::{Amount, Handle, LedgerOptions, Receipt, Result, Status, Supply, Terms};
use kenvat_modules::SWAP_AGENT;

use crate::market::{
    ITEMS, MadeOffer, Market, OFFER_TIMEOUT, TEST_AGENT, UNITS, assert_error, create_payout_receipt,
    create_refund_receipt, create_terms,
};

const COLLUDING_ACCOUNT_COUNT: usize = 80;

/// Returns whether `offer` stays open. It may be refused or declined only for a quota or for load.
fn check_admission(market: &mut Market, offer: MadeOffer) -> std::result::Result<(), Status> {
    market.run_until_idle();
    let status = match market.poll_reply::<Receipt>(offer.call) {
        None => return Ok(()),
        Some(Ok(Receipt { reason: Some(reason), .. })) if reason.contains("open offers") => Status::QuotaExceeded,
        Some(result) => result.unwrap_err().status(),
    };
    assert!([Status::QuotaExceeded, Status::Overloaded].contains(&status), "{status:?}");
    Err(status)
}

/// Makes ever smaller offers, with the terms that `create_terms` gives each weight, until even the smallest is refused.
/// Returns those that are open, with what they give.
fn fill_allowance(
    market: &mut Market,
    (purse, agent): (Handle, Handle),
    mut create_terms: impl FnMut(u64) -> Terms,
) -> Vec<(MadeOffer, Amount)> {
    let mut open_offers = Vec::new();
    for weight in (0..=MAX_ITEM_COUNT.ilog2()).rev().map(|exponent| 1 << exponent) {
        loop {
            let terms = create_terms(weight).with_timeout(1000 * OFFER_TIMEOUT);
            let offer = market.make_offer(purse, agent, purse, terms.clone());
            match check_admission(market, offer) {
                Ok(()) => open_offers.push((offer, terms.give)),
                Err(Status::QuotaExceeded) => break,
                Err(_) => {}
            }
        }
    }
    open_offers
}

/// Gives a new account `purse`, and an agent whose offers stay open in the escrow of `agent`.
fn create_attacker(market: &mut Market, index: usize, purse: Handle, agent: Handle) -> Result<(Handle, Handle)> {
    let home = market.create_account(&format!("mallory-{index}"));
    let idle_agent = market.spawn_idle_agent(agent);
    Ok((market.share_reference(purse, home)?, market.share_reference(idle_agent, home)?))
}

/// The weight of open offers that filled a ledger of version 0.3.0.
const OFFER_CAPACITY: u32 = 1 << 22;

#[test]
fn accounts_without_funds_do_not_limit_funded_offers() -> Result {
    const OFFER_COUNT: u64 = 5000;
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(Supply::Units(OFFER_COUNT)), market.spawn_example(SWAP_AGENT).root);
    // What they ask for would weigh three quarters of the capacity.
    let terms = create_terms(0, Amount::from_items(0..MAX_ITEM_COUNT as u64));
    for index in 0..2 {
        let purse = market.open_purse(ledger, 0);
        let (purse, agent) = create_attacker(&mut market, index, purse, agent)?;
        for _ in 0..OFFER_CAPACITY as usize / MAX_ITEM_COUNT / 8 * 3 {
            let offer = market.make_offer(purse, agent, purse, terms.clone());
            assert_eq!(check_admission(&mut market, offer), Ok(()));
        }
    }
    for swap_id in 0..OFFER_COUNT {
        market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(1, 1).with_data(&swap_id));
        if swap_id % 100 == 0 {
            market.run_until_idle();
        }
    }
    market.run_until_idle();
    assert_eq!(market.audit_ledger(ledger).hold_total, OFFER_COUNT.into());
    Ok(())
}

#[test]
fn colluding_accounts_cannot_exhaust_a_ledger_or_an_escrow() -> Result {
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(ITEMS), market.spawn_example(SWAP_AGENT).root);
    let (mut open_offers, mut next_item) = (Vec::new(), 1000);
    for index in 0..COLLUDING_ACCOUNT_COUNT {
        let references = create_attacker(&mut market, index, ledger.treasury, agent)?;
        // Only quotas limit these accounts, and the default ones would let them take all items that the treasury can issue.
        market.set_quota(&format!("mallory-{index}"), "max_open_offers", 1 << 16);
        open_offers.extend(fill_allowance(&mut market, references, |weight| {
            next_item += weight;
            Terms::new(Amount::from_items(next_item - weight..next_item), 0)
        }));
    }
    assert!(open_offers.iter().map(|(_, give)| give.count()).sum::<u64>() > u64::from(OFFER_CAPACITY) / 4 * 3);

    // The first 200 offers are all open before their counterparts arrive.
    let purse = ledger.treasury;
    let offers = Vec::from_iter(
        (0..250_u64)
            .map(|item| market.make_offer(purse, agent, purse, create_terms([item], 0).with_data(&(item % 200)))),
    );
    for (item, offer) in (0..).zip(offers) {
        let expected_receipt = match item {
            ..50 => create_payout_receipt([item + 200]),
            50..200 => create_refund_receipt([item], "expired"),
            _ => create_payout_receipt([item - 200]),
        };
        assert_eq!(market.wait_for_receipt(offer)?, expected_receipt);
    }
    for (offer, give) in open_offers {
        market.cancel_offer(offer)?;
        assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(give, "cancelled"));
    }
    assert_eq!(market.audit_ledger(ledger).hold_count, 0);
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn more_ledgers_gain_no_memory() -> Result {
    const QUOTA_BYTES: u64 = 4 << 20;
    let mut market = Market::new(kenvat_harness::HarnessOptions { shard_count: 1, ..Default::default() });
    market.set_quota("alice", "max_shard_ledger_bytes", QUOTA_BYTES);
    let ledgers = [(); 5].map(|()| market.open_ledger(ITEMS));
    let offer = market.open_offer(ledgers[0].treasury, ledgers[0].treasury, create_terms([u64::MAX], 0)).made;
    let mut stored_bytes = 0;
    for (ledger, item) in ledgers.iter().cycle().zip(0..6000) {
        let arguments = (ledger.treasury, Amount::from([item]), "m".repeat(1000));
        stored_bytes += market.call(ledger.mint, "issue", &arguments).map_or(0, |()| 1000);
    }
    assert!((QUOTA_BYTES / 2..QUOTA_BYTES).contains(&stored_bytes), "{stored_bytes} bytes of metadata were stored");

    market.set_quota("alice", "max_shard_ledger_bytes", 0);
    market.crash_all_shards();
    let (homes, options) = ([market.home, market.create_account("bob")], LedgerOptions::<Handle>::new("test", UNITS));
    assert_eq!(homes.map(|home| market.create_ledger(home, &options).is_ok()), [false, true]);
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt([u64::MAX], "cancelled"));
    Ok(())
}

#[test]
fn client_whose_open_offers_fill_its_pending_calls_can_cancel_them() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    market.set_quota("alice", "max_pending_calls", 50);
    let offers = [(); 51].map(|()| market.make_offer(purse, TEST_AGENT, purse, create_terms(1, 1)));
    assert_error(market.wait_for_receipt(offers[50]), Status::QuotaExceeded, "max_pending_calls");
    for &offer in &offers[..50] {
        market.cancel_offer(offer)?;
        assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1, "cancelled"));
    }
    Ok(())
}
