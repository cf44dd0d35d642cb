//! An honest account that needs much of one shard's capacity while round trips are long.

use std::time::Duration;

use kenvat_harness::interface::{LedgerOptions, Supply};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, ShardId, SpawnOptions, Timing};
use kenvat_modules::{SDK_FIXTURE, TRADER};

use crate::model::SHARD_COUNT;

const STEP_TIME: Duration = Duration::from_millis(10);
const STEP_COUNT: usize = 600;
/// From this step on, one shard makes half of the offers. Its window is then far too small.
const FIRST_SKEWED_STEP: usize = 150;
const OFFERS_PER_STEP: u64 = 200;
const BIDDERS_PER_STEP: usize = 20;

/// 20,000 offers per second from all shards, with a round trip of over 500 ms.
#[test]
fn skewed_offers_to_one_agent_are_not_refused_while_commits_are_slow() {
    let mut harness =
        Harness::new(HarnessOptions { shard_count: SHARD_COUNT, is_compiled: true, ..HarnessOptions::default() });
    let [home, agent_home] = ["bidders", "agent"].map(|name| harness.create_account(name));
    let mint = harness.create_ledger(home, &LedgerOptions::<Handle>::new("coin", Supply::Units(1 << 40))).unwrap();
    let ledger: Handle = harness.call(mint, "get_ledger", &NoArguments).unwrap();
    let source: Handle = harness.call(ledger, "create_purse", &NoArguments).unwrap();
    harness.call::<()>(mint, "issue", &(source, 1_u64 << 40)).unwrap();
    let spawn_vat = |harness: &mut Harness, home, module, shard| {
        let options = SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
        harness.spawn_with_options(home, module, &NoArguments, options).unwrap().root
    };
    let agent = spawn_vat(&mut harness, agent_home, SDK_FIXTURE, SHARD_COUNT);
    let agent = harness.share_reference(agent, home).unwrap();
    let bidders = Vec::from_iter((1..SHARD_COUNT).map(|shard| {
        // A withdrawal creates its purse on the caller's shard.
        let trader = spawn_vat(&mut harness, home, TRADER, shard);
        harness.call::<Vec<()>>(trader, "open_purses", &(vec![(0, source, 1_000_000)],)).unwrap();
        let purse: Handle = harness.call(trader, "get_purse", &(0,)).unwrap();
        (spawn_vat(&mut harness, home, SDK_FIXTURE, shard), purse)
    }));

    harness.cluster().set_timing(Timing { commit_latency: Duration::from_millis(250), ..Timing::FLEET });
    let (mut offer_count, mut next_bidders) = (0, bidders.iter().copied().cycle());
    for step in 0..STEP_COUNT {
        let skewed_count = if step < FIRST_SKEWED_STEP { 0 } else { OFFERS_PER_STEP / 2 };
        let even_count = (OFFERS_PER_STEP - skewed_count) / BIDDERS_PER_STEP as u64;
        let even_bids = next_bidders.by_ref().take(BIDDERS_PER_STEP).map(|bidder| (bidder, even_count));
        for ((bidder, purse), count) in even_bids.chain([(bidders[0], skewed_count)]) {
            harness.start_call(bidder, "make_offers", &(purse, agent, offer_count, count));
            offer_count += count;
        }
        harness.advance_time(STEP_TIME);
    }
    harness.advance_time(Duration::from_millis(1_500));
    let counts = ["overloaded_calls_total", "open_offers"].map(|name| harness.cluster().sum_metric(name));
    assert_eq!(counts, [0, offer_count]);
}
