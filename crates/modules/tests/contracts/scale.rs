//! Large ledgers and escrows. Cost is compared in fuel, which does not depend on the machine.

use std::time::Instant;

use kenvat_interface::{Amount, Handle, Result};
use kenvat_modules::SWAP_AGENT;

use crate::market::{ITEMS, Market, create_payout_receipt, create_refund_receipt, create_terms};

const CALLS_PER_TURN: u64 = 200;

fn read_fuel(market: &mut Market) -> u64 {
    market.run_until_idle();
    market.sum_fuel()
}

/// Returns the fuel of all turns of one settled swap and of one cancelled offer.
fn measure_fuel(market: &mut Market, purse: Handle, agent: Handle) -> Result<[u64; 2]> {
    let mut lowest_fuel = [u64::MAX; 2];
    // The minimum excludes the turns that grow a heap.
    for _ in 0..3 {
        let (terms, start_fuel) = (create_terms(1, 1).with_data(&market.get_time_us()), read_fuel(market));
        for offer in [(); 2].map(|()| market.make_offer(purse, agent, purse, terms.clone())) {
            assert_eq!(market.wait_for_receipt(offer)?, create_payout_receipt(1));
        }
        let settled_fuel = read_fuel(market);
        let offer = market.make_offer(purse, agent, purse, terms);
        market.cancel_offer(offer)?;
        assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1, "cancelled"));
        let fuel = [settled_fuel - start_fuel, read_fuel(market) - settled_fuel];
        lowest_fuel = [0, 1].map(|index| fuel[index].min(lowest_fuel[index]));
    }
    Ok(lowest_fuel)
}

/// Puts all offers in one purse and one escrow, and then restarts the shards.
fn check_large_market(purse_count: u64, offer_count: u64) -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(kenvat_interface::Supply::Units(u64::MAX));
    let (sender, agent) = (market.spawn_fixture().root, market.spawn_example(SWAP_AGENT).root);
    let small_fuel = measure_fuel(&mut market, ledger.treasury, agent)?;

    for _ in 0..purse_count / CALLS_PER_TURN {
        market.call::<()>(sender, "send_one_way", &(ledger.public_facet, "create_purse", CALLS_PER_TURN))?;
        market.run_until_idle();
    }
    let idle_agent = market.spawn_idle_agent(agent);
    for first_key in (1 << 32..).step_by(CALLS_PER_TURN as usize).take((offer_count / CALLS_PER_TURN) as usize) {
        let arguments: (_, _, u64, _) = (ledger.treasury, idle_agent, first_key, CALLS_PER_TURN);
        market.call::<()>(sender, "make_offers", &arguments)?;
        market.run_until_idle();
    }
    let large_fuel = measure_fuel(&mut market, ledger.treasury, agent)?;
    println!("fuel of [swap, cancel]: {small_fuel:?} when empty, {large_fuel:?} with {offer_count} open offers");
    assert!(large_fuel[0] < 2 * small_fuel[0] && large_fuel[1] < 2 * small_fuel[1] && large_fuel[1] < large_fuel[0]);

    let (start, start_time_us) = (Instant::now(), market.get_time_us());
    market.crash_all_shards();
    println!("restart: {:?}, {} us of virtual time", start.elapsed(), market.get_time_us() - start_time_us);
    market.call::<()>(ledger.treasury, "cancel_offer", &(1_u64 << 32,))?;
    market.run_until_idle();
    let read_counters = |market: &mut Market| [market.sum_fuel(), market.cluster().sum_metric("ledger_messages_total")];
    let (before, report, after) = (read_counters(&mut market), market.audit_ledger(ledger), read_counters(&mut market));
    let fuel_per_audit_call = (after[0] - before[0]) / (after[1] - before[1]);
    println!("fuel per audit call: {fuel_per_audit_call}");
    assert!(fuel_per_audit_call < 500_000);
    assert_eq!((report.purse_count, report.hold_count), (purse_count + 1, offer_count - 1));
    Ok(())
}

#[test]
fn cost_is_logarithmic_in_purses_and_offers() -> Result {
    check_large_market(20_000, 10_000)
}

#[test]
#[ignore = "takes about 2 minutes and 2.5 GiB of memory"]
fn ledger_with_four_million_purses_and_two_million_offers_is_reloaded() -> Result {
    check_large_market(4_000_000, 2_000_000)
}

#[test]
fn cost_is_logarithmic_in_the_items_of_a_purse() {
    let mut market = Market::default();
    let ledger = market.open_ledger(ITEMS);
    let purse = market.open_purse(ledger, [0]);
    let measure_transfers = |market: &mut Market| {
        let start_fuel = read_fuel(market);
        market.transfer(purse, ledger.treasury, [0]).unwrap();
        market.transfer(ledger.treasury, purse, [0]).unwrap();
        read_fuel(market) - start_fuel
    };
    let small_fuel = measure_transfers(&mut market);
    // No two ids are adjacent, so the ledger cannot merge them into ranges.
    for items in Vec::from_iter((1..=100_000).map(|index| 2 * index)).chunks(1000) {
        market.transfer(ledger.treasury, purse, Amount::Items(items.to_vec())).unwrap();
    }
    let large_fuel = measure_transfers(&mut market);
    assert!(large_fuel < 2 * small_fuel, "fuel {small_fuel} with 1 item, {large_fuel} with 100,001 items");
}
