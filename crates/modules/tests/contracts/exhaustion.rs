//! Accounts fill ledgers, escrows and their own quotas as far as they can.

use kenvat_interface::limits::{MAX_ITEM_COUNT, OFFER_CAPACITY};
use kenvat_interface::{Amount, Handle, LedgerOptions, Receipt, Result, Status, Terms};
use kenvat_modules::SWAP_AGENT;

use crate::market::{
    ITEMS, MadeOffer, Market, OFFER_TIMEOUT, TEST_AGENT, UNITS, assert_error, create_payout_receipt,
    create_refund_receipt, create_terms,
};

const COLLUDING_ACCOUNT_COUNT: usize = 80;

/// Makes ever smaller offers until even the smallest is refused. Returns those that are open, with their weights.
fn fill_allowance(market: &mut Market, purse: Handle, agent: Handle) -> Vec<(MadeOffer, u64)> {
    let mut open_offers = Vec::new();
    for weight in (0..=MAX_ITEM_COUNT.ilog2()).rev().map(|exponent| 1 << exponent) {
        let terms = Terms::new(0, Amount::from_items(0..weight)).with_timeout(1000 * OFFER_TIMEOUT);
        loop {
            let offer = market.make_offer(purse, agent, purse, terms.clone());
            market.run_until_idle();
            match market.poll_reply::<Receipt>(offer.call).map(|result| result.unwrap_err().status()) {
                None => open_offers.push((offer, weight)),
                Some(Status::QuotaExceeded) => break,
                Some(status) => assert_eq!(status, Status::Overloaded),
            }
        }
    }
    open_offers
}

#[test]
fn colluding_accounts_cannot_exhaust_a_ledger_or_an_escrow() -> Result {
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
    // The agent never hears of offers that are made through this reference, so they stay open.
    let restricted_agent = market.attenuate(agent, Some(&["none"]), None)?;
    let mut open_offers = Vec::new();
    for index in 0..COLLUDING_ACCOUNT_COUNT {
        let (home, purse) = (market.create_account(&format!("mallory-{index}")), market.open_purse(ledger, 0));
        let (purse, agent) = (market.share_reference(purse, home)?, market.share_reference(restricted_agent, home)?);
        open_offers.extend(fill_allowance(&mut market, purse, agent));
    }
    assert!(open_offers.iter().map(|(_, weight)| weight).sum::<u64>() > u64::from(OFFER_CAPACITY) / 4 * 3);

    // The first 200 offers are all open before their counterparts arrive.
    let purse = ledger.treasury;
    let swap_ids = (0..200_u64).chain(0..50);
    let offers =
        Vec::from_iter(swap_ids.map(|id| market.make_offer(purse, agent, purse, create_terms(1, 1).with_data(&id))));
    for (index, offer) in offers.into_iter().enumerate() {
        let is_unmatched = (50..200).contains(&index);
        let expected_receipt =
            if is_unmatched { create_refund_receipt(1, "expired") } else { create_payout_receipt(1) };
        assert_eq!(market.wait_for_receipt(offer)?, expected_receipt);
    }
    market.assert_balance(purse, 1000);
    for (offer, _) in open_offers {
        market.cancel_offer(offer)?;
        assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(0, "cancelled"));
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
    for (ledger, first_item) in ledgers.iter().cycle().zip((0..20_000).step_by(100)) {
        let arguments = (ledger.treasury, Amount::from_items(first_item..first_item + 100), "m".repeat(1000));
        stored_bytes += market.call(ledger.mint, "issue", &arguments).map_or(0, |()| 100_000);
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
