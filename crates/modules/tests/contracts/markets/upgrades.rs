//! The upgrade of an agent that is never idle.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::PendingCall;
use kenvat_interface::{ByteString, Handle, Outcome, Result, Status};

use super::{create_faulty_market, open_spread_purse};
use crate::market::{FIXTURE, Market, UNITS, assert_error, create_payout_receipt, create_terms};

fn start_upgrade(market: &mut Market, control: Handle) -> PendingCall {
    market.start_call(control, "upgrade", &(BTreeMap::from([("code", ByteString(FIXTURE.into()))]),))
}

#[test]
fn busy_agent_is_upgraded_without_failing_an_offer() -> Result {
    for seed in 0..6 {
        let mut market = if seed < 3 { Market::default() } else { create_faulty_market(seed) };
        let [goods, coins] = [(); 2].map(|()| market.open_ledger(kenvat_interface::Supply::Units(1 << 20)));
        let fixture = market.spawn_fixture();
        // Each sale is a task that awaits the agent's own offer from another shard.
        let stock_shard_index = u64::from(market.get_vat_id(fixture.root).shard().0);
        let stock = open_spread_purse(&mut market, goods, 1 << 20, stock_shard_index);
        let funds = open_spread_purse(&mut market, coins, 1 << 20, seed);
        let pool: Handle = market.call(fixture.root, "create_pool", &(stock, coins.treasury))?;
        let terms = create_terms(1, 1).with_data(&(1, 1)).with_timeout(Duration::from_secs(3600));
        let (mut offers, mut upgrade) = (Vec::new(), None);
        let result = loop {
            offers.push(market.make_offer(funds, pool, goods.treasury, terms.clone()));
            market.advance_time(Duration::from_micros(500));
            if offers.len() == 50 {
                upgrade = Some(start_upgrade(&mut market, fixture.control));
            }
            if let Some(result) = upgrade.and_then(|call| market.poll_reply::<()>(call)) {
                break result;
            }
        };
        result?;
        for offer in &offers {
            assert_eq!(market.wait_for_receipt(*offer)?, create_payout_receipt(1), "seed {seed}");
        }
        market.run_until_idle();
        market.assert_balance(coins.treasury, offers.len() as u64);
    }
    Ok(())
}

#[test]
fn upgrade_that_cannot_drain_delays_an_offer_or_a_cancel_by_three_seconds() -> Result {
    let mut market = Market::default();
    let ([goods, coins], fixture) = ([(); 2].map(|()| market.open_ledger(UNITS)), market.spawn_fixture());
    let pool: Handle = market.call(fixture.root, "create_pool", &(goods.treasury, coins.treasury))?;
    let [funds, other_funds] = [(); 2].map(|()| market.open_purse(coins, 10));
    market.start_call(fixture.root, "relay_add", &(fixture.root, 1, 60_000));
    market.run_until_idle();
    let upgrade = start_upgrade(&mut market, fixture.control);
    market.advance_time(Duration::from_secs(1));
    let start_time_us = market.get_time_us();
    let [paid, cancelled] = [funds, other_funds]
        .map(|purse| market.make_offer(purse, pool, goods.treasury, create_terms(1, 1).with_data(&(1, 1))));
    market.cancel_offer(cancelled)?;
    assert_eq!(market.wait_for_receipt(paid)?.outcome, Outcome::Paid);
    market.wait_for_receipt(cancelled)?;
    assert!((3_000_000..3_500_000).contains(&(market.get_time_us() - start_time_us)));
    assert_error(market.wait_for_reply::<()>(upgrade), Status::LimitExceeded, "still in progress");
    Ok(())
}
