//! Run with `cargo test --release -p kenvat-modules large_conversion -- --ignored --nocapture`.

use std::time::Instant;

use kenvat_interface::{Result, Supply};
use kenvat_modules::TRADER;

use crate::ledger_conversion::{convert_ledgers, open_released_market};
use crate::market::{create_refund_receipt, create_terms};

const TRADER_COUNT: u64 = 80;
const PURSES_PER_TRADER: u64 = 50_000;
const PURSES_PER_CALL: usize = 250;
const OFFER_COUNT: u64 = 1000;

#[test]
#[ignore = "creates 4 million purses, which takes about a minute"]
fn ledger_with_four_million_purses_and_open_holds_is_converted() -> Result {
    let mut market = open_released_market(3);
    let ledger = market.open_ledger(Supply::Units(1 << 40));
    let traders = Vec::from_iter((0..TRADER_COUNT).map(|_| market.spawn_example(TRADER).root));
    let entries = Vec::from_iter((0..PURSES_PER_TRADER).map(|key| (key, ledger.treasury, key + 1)));
    for &trader in &traders {
        for chunk in entries.chunks(PURSES_PER_CALL) {
            assert_eq!(market.call::<Vec<(u64, u32, String)>>(trader, "open_purses", &(chunk,))?, []);
        }
    }
    let funds = market.open_purse(ledger, OFFER_COUNT);
    let offers = Vec::from_iter((0..OFFER_COUNT).map(|_| market.open_offer(funds, funds, create_terms(1, 2)).made));
    let expected_report = market.audit_ledger(ledger);

    let start = Instant::now();
    convert_ledgers(&mut market);
    println!("converted in {:?}: {expected_report:?}", start.elapsed());

    market.crash_all_shards();
    assert_eq!(market.audit_ledger(ledger), expected_report);
    for (key, &trader) in (0_u64..).step_by(601).zip(&traders) {
        assert_eq!(market.call(trader, "get_balance", &(key,)), Ok(key + 1));
    }
    for offer in offers {
        market.cancel_offer(offer)?;
        assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1, "cancelled"));
    }
    Ok(())
}
