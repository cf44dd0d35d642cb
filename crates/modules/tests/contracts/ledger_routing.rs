//! How the kernel routes and schedules the messages of the ledger service.

use std::time::Duration;

use kenvat_harness::{HarnessOptions, SpawnOptions, Timing};
use kenvat_interface::{Amount, Decode, Handle, NoArguments, Placement, Receipt, Result, SettlementPage};
use kenvat_modules::{SWAP_AGENT, TRADER};
use kenvat_protocol::ShardId;

use crate::market::{ITEMS, Ledger, Market, UNITS, create_payout_receipt, create_terms, remove_settlement};

const COMMIT_LATENCY: Duration = Duration::from_millis(100);

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Description {
    vat: u64,
    role: String,
    interface: Option<String>,
}

fn create_options() -> HarnessOptions {
    HarnessOptions { shard_count: 6, ..HarnessOptions::default() }
}

/// Returns the shards that have neither the account's home nor that of one of `ledgers`.
fn list_free_shards(market: &mut Market, ledgers: &[Ledger]) -> Vec<ShardId> {
    let references = ledgers.iter().map(|ledger| ledger.treasury).chain([market.home]);
    let used_shards = Vec::from_iter(references.map(|reference| market.get_vat_id(reference).shard()));
    market.cluster().shard_ids().filter(|shard| !used_shards.contains(shard)).collect()
}

fn spawn_on_shard(market: &mut Market, module: &[u8], shard: ShardId) -> Handle {
    let (home, options) = (market.home, SpawnOptions { shard: Some(shard), ..SpawnOptions::default() });
    market.spawn_with_options(home, module, &NoArguments, options).unwrap().root
}

/// Returns a trader with 100 units of each of `ledgers`, under that ledger's index.
fn spawn_trader(market: &mut Market, ledgers: &[Ledger], shard: ShardId) -> Handle {
    let trader = spawn_on_shard(market, TRADER, shard);
    let entries = Vec::from_iter((0u64..).zip(ledgers).map(|(key, ledger)| (key, ledger.treasury, Amount::Units(100))));
    assert_eq!(market.call::<Vec<(u64, u32, String)>>(trader, "open_purses", &(entries,)), Ok(Vec::new()));
    trader
}

/// Returns the commits in sequence that `operation` takes, without the two of the session, which is on another shard.
fn count_commits(market: &mut Market, operation: impl FnOnce(&mut Market)) -> u64 {
    market.run_until_idle();
    market.cluster().set_timing(Timing { commit_latency: COMMIT_LATENCY, ..Timing::LOCAL });
    let start_us = market.get_time_us();
    operation(market);
    let commit_count = (market.get_time_us() - start_us) / COMMIT_LATENCY.as_micros() as u64;
    market.cluster().set_timing(Timing::LOCAL);
    commit_count - 2
}

fn swap_units(market: &mut Market, traders: [Handle; 2], agent: Handle) {
    swap_with_method(market, traders, agent, "await_trade");
}

fn swap_with_method(market: &mut Market, traders: [Handle; 2], agent: Handle, method: &str) {
    let calls = [0, 1].map(|side| {
        market.start_call(traders[side], method, &(1, agent, side, 1 - side, create_terms(5, 5).with_data(&1)))
    });
    calls.into_iter().for_each(|call| {
        assert_eq!(market.wait_for_reply::<Receipt>(call).map(remove_settlement), Ok(create_payout_receipt(5)))
    });
}

#[test]
fn await_logs_little_more_than_a_relayed_reply() {
    let [relay_bytes, await_bytes] = ["trade", "await_trade"].map(|method| {
        let mut market = Market::new(create_options());
        let ledgers = [(); 2].map(|()| market.open_ledger(UNITS));
        let shards = list_free_shards(&mut market, &ledgers);
        let traders = [0, 1].map(|index| spawn_trader(&mut market, &ledgers, shards[index]));
        let agent = spawn_on_shard(&mut market, SWAP_AGENT, shards[2]);
        let totals = [(); 3].map(|()| {
            swap_with_method(&mut market, traders, agent, method);
            market.run_until_idle();
            market.cluster().sum_metric("batch_bytes_total")
        });
        totals[2] - totals[1]
    });
    assert!(await_bytes < relay_bytes + 2 * 200, "a swap logs {await_bytes} bytes against {relay_bytes}");
}

#[test]
fn swap_takes_three_commits_and_neither_ledgers_home() {
    let mut market = Market::new(create_options());
    let ledgers = [(); 2].map(|()| market.open_ledger(UNITS));
    let shards = list_free_shards(&mut market, &ledgers);
    let traders = [0, 1].map(|index| spawn_trader(&mut market, &ledgers, shards[index]));
    let agent = spawn_on_shard(&mut market, SWAP_AGENT, shards[2]);
    let home_shard = market.get_vat_id(market.home).shard();
    for ledger in ledgers {
        let shard = market.get_vat_id(ledger.treasury).shard();
        market.run_until_idle();
        if shard != home_shard {
            market.cluster().stop_shard(shard);
        }
    }
    assert_eq!(count_commits(&mut market, |market| swap_units(market, traders, agent)), 3);
    for (trader, key, expected_units) in [(0, 0, 95), (0, 1, 105), (1, 0, 105), (1, 1, 95)] {
        assert_eq!(market.call(traders[trader], "get_balance", &(key,)), Ok(Amount::Units(expected_units)));
    }
}

/// Returns the commits of a swap whose sources and destinations are on the shards with these indexes. The traders have index 0.
fn count_swap_commits(source_index: usize, destination_index: usize) -> u64 {
    let mut market = Market::new(HarnessOptions { shard_count: 8, ..HarnessOptions::default() });
    let ledgers = [(); 2].map(|()| market.open_ledger(UNITS));
    let shards = list_free_shards(&mut market, &ledgers);
    let traders = [0, 1].map(|side| {
        let trader = spawn_on_shard(&mut market, TRADER, shards[0]);
        for (key, index) in [(side, source_index), (1 - side, destination_index)] {
            let placement = Placement::<Handle>::Spread(u64::from(shards[index].0) - 1);
            let purse: Handle = market.call(ledgers[key].treasury, "withdraw", &(100, placement)).unwrap();
            market.call::<()>(trader, "add_purse", &(key, purse)).unwrap();
        }
        trader
    });
    let agent = spawn_on_shard(&mut market, SWAP_AGENT, shards[3]);
    count_commits(&mut market, |market| swap_units(market, traders, agent))
}

#[test]
fn swap_takes_the_documented_commits_for_each_placement() {
    let layouts = [(0, 0), (1, 0), (1, 1), (0, 1), (1, 2)];
    assert_eq!(layouts.map(|(source, destination)| count_swap_commits(source, destination)), [3, 4, 5, 5, 5]);
}

#[test]
fn contract_gets_neither_a_balance_nor_its_own_shards_decision_before_the_commit() {
    let mut market = Market::new(create_options());
    let ledgers = [(); 2].map(|()| market.open_ledger(UNITS));
    let shard = list_free_shards(&mut market, &ledgers)[0];
    let traders = [(); 2].map(|()| spawn_trader(&mut market, &ledgers, shard));
    let agent = spawn_on_shard(&mut market, SWAP_AGENT, shard);
    assert_eq!(count_commits(&mut market, |market| swap_units(market, traders, agent)), 3);
    let read_balances = |market: &mut Market| {
        market.call::<kenvat_interface::Page<(u64, Amount)>>(traders[0], "get_balances", &((), 2)).unwrap();
    };
    assert_eq!(count_commits(&mut market, read_balances), 2);
}

#[test]
fn calls_beyond_the_budget_of_a_slice_keep_their_order_across_a_failover() {
    let mut options = create_options();
    options.kernel.vats.slice_fuel = 1;
    let mut market = Market::new(options);
    let ledger = market.open_ledger(UNITS);
    let purses = [1, 0].map(|units| market.open_purse(ledger, units));
    // Each transfer needs the unit that the previous one has moved.
    let calls = Vec::from_iter(
        (0..301).map(|index| market.start_call(purses[index % 2], "transfer", &(purses[1 - index % 2], 1))),
    );
    market.wait_until("calls wait in the inbox", |harness| {
        (harness.cluster().sum_metric("runnable_messages") > 100).then_some(())
    });
    market.advance_time(Duration::from_millis(5));
    market.crash_all_shards();
    calls.into_iter().for_each(|call| assert_eq!(market.wait_for_reply(call), Ok(())));
    market.assert_balance(purses[1], 1);
}

#[test]
fn expensive_calls_of_one_account_do_not_delay_another_accounts_call() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 1, ..create_options() });
    let (ledger, bob) = (market.open_ledger(ITEMS), market.create_account("bob"));
    let purse = market.open_purse(ledger, Amount::from_items((0..4096).map(|item| 2 * item)));
    let shared_purse = market.share_reference(purse, bob)?;
    let flood = Vec::from_iter((0..2_000).map(|_| market.start_call(purse, "get_balance", &NoArguments)));
    market.advance_time(Duration::from_millis(1));
    market.query::<u64>(shared_purse, "get_id");
    let answered_count =
        flood.into_iter().filter_map(|call| market.poll_reply::<Amount>(call)).filter(Result::is_ok).count();
    assert!(answered_count < 1_000, "the call waited for {answered_count} of the other account's");
    Ok(())
}

#[test]
fn token_of_a_purse_opens_sessions_on_the_purses_shard_until_it_is_revoked() -> Result {
    let mut market = Market::new(create_options());
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let shard = list_free_shards(&mut market, &[ledger])[0];
    let trader = spawn_trader(&mut market, &[ledger], shard);
    let purse = market.call(trader, "get_purse", &(0,))?;
    let token = market.export_token(home, purse)?;
    assert_eq!(token.shard, shard);
    let root = market.open_session(token)?;
    market.assert_balance(root, 100);
    market.call::<()>(home, "revoke_token", &(kenvat_interface::ByteString(token.to_hash().0.into()),))?;
    assert!(market.open_session(token).is_err());
    Ok(())
}

#[test]
fn ledger_is_described_by_facet() -> Result {
    let mut market = Market::new(create_options());
    let (ledger, home, administration) =
        (market.open_partitioned_ledger(3, None), market.home, market.administration());
    let vat = market.get_vat_id(ledger.mint).0;
    for (reference, own_method, other_method) in
        [(ledger.mint, "issue", "transfer"), (ledger.treasury, "transfer", "issue")]
    {
        let description: Description = market.call(home, "describe", &(reference,))?;
        let has_method = |name| description.interface.as_ref().unwrap().contains(&format!(r#""method":"{name}""#));
        assert!(has_method(own_method) && !has_method(other_method), "{:?}", description.interface);
        assert_eq!((description.vat, &*description.role), (vat, "ledger"));
    }
    assert_eq!(market.call::<Description>(administration, "describe_vat", &(vat,))?.role, "ledger");
    Ok(())
}

#[test]
fn waiting_reader_of_the_feed_gets_the_next_settlement() -> Result {
    let mut market = Market::new(create_options());
    let ledgers = [(); 2].map(|()| market.open_ledger(UNITS));
    let traders = [2, 3].map(|shard| spawn_trader(&mut market, &ledgers, ShardId(shard)));
    let agent = spawn_on_shard(&mut market, SWAP_AGENT, ShardId(4));
    let inspection = market.get_escrow_inspection(agent);
    let call = market.start_call(inspection, "read_settlements", &((), 30_000));
    market.advance_time(Duration::from_secs(1));
    swap_units(&mut market, traders, agent);
    let [entry] = market.wait_for_reply::<SettlementPage>(call)?.entries.try_into().unwrap();
    assert_eq!((entry.number, entry.agent, entry.offers.len()), (1, market.get_vat_id(agent).0, 2));
    for (side, trader) in traders.into_iter().enumerate() {
        let purses = [side, 1 - side].map(|key| market.call::<Handle>(trader, "get_purse", &(key,)).unwrap());
        let [source, destination] = purses.map(|purse| market.query::<u64>(purse, "get_id"));
        let ledger = market.get_vat_id(ledgers[side].mint).0;
        assert!(
            entry
                .offers
                .iter()
                .any(|offer| (offer.give_ledger, offer.purse, offer.destination) == (ledger, source, destination)),
            "{entry:?}"
        );
    }
    Ok(())
}
