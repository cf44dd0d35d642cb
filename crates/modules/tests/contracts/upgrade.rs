use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{DrainOptions, Faults, Harness, HarnessOptions, SpawnOptions, SpawnedVat};
use kenvat_interface::{AccountUsage, Amount, ByteString, Encode, Handle, NoArguments, Result, Status};
use kenvat_modules::{COUNTER, REGISTRY};

use crate::market::{
    FIXTURE, ITEMS, Market, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
};
use crate::policy::{answer_request, open_governed_ledger};

const DROP_TASKS: DrainOptions = DrainOptions { timeout: None, drop_tasks: true };
/// Built by the SDK of 0.1.0, which drops its tasks whenever it is asked for its state.
const RELEASED_FIXTURE: &[u8] = include_bytes!("../released/sdk-fixture-0.1.0.wasm");

#[test]
fn upgrade_keeps_objects_and_stored_replies_but_abandons_tasks() -> Result {
    let mut market = Market::default();
    let (vat, target) = (market.spawn_fixture(), market.spawn_fixture().root);
    let treasury = market.open_ledger_with_policy(UNITS, Some(vat.root)).treasury;
    let cell: Handle = market.call(vat.root, "create_cell", &(7,))?;
    let forwarder: Handle = market.call(vat.root, "create_forwarder", &(target,))?;
    let transfer = market.start_call(treasury, "transfer", &(treasury, 1));
    let tasks = Vec::from_iter((0..200).map(|_| market.start_call(vat.root, "relay_add", &(target, 1, 20_000))));
    market.run_until_idle();
    market.upgrade_vat_with_options(vat.control, FIXTURE, DROP_TASKS)?;
    market.crash_all_shards();
    tasks.into_iter().for_each(|call| assert_error(market.wait_for_reply::<u64>(call), Status::Abandoned, ""));
    market.call::<Handle>(vat.root, "create_cell", &(100,))?;
    assert_eq!(market.call(cell, "add", &(1,)), Ok(8));
    assert_eq!(market.call(forwarder, "add", &(2,)), Ok(2));
    answer_request(&mut market, vat.root, 0, None);
    market.wait_for_reply(transfer)
}

/// Returns an upgradable fixture, and the root of another.
fn spawn_fixtures(harness: &mut Harness, module: &[u8]) -> Result<(SpawnedVat, Handle)> {
    let (home, options) = (harness.create_account("owner"), SpawnOptions { is_upgradable: true, shard: None });
    Ok((harness.spawn_with_options(home, module, &(0,), options)?, harness.spawn(home, FIXTURE, &(0,))?.root))
}

#[test]
fn draining_upgrade_finishes_every_task_through_crashes() -> Result {
    for (seed, module) in (0..6).zip([FIXTURE, RELEASED_FIXTURE].into_iter().cycle()) {
        let mut harness = Harness::new(HarnessOptions { seed, faults: Faults::FREQUENT, ..HarnessOptions::default() });
        let (vat, target) = spawn_fixtures(&mut harness, module)?;
        let start_task =
            |harness: &mut Harness, delay_ms: u64| harness.start_call(vat.root, "relay_add", &(target, 1, delay_ms));
        let mut tasks = Vec::from_iter((0..100).map(|index| start_task(&mut harness, index * 30)));
        let code = ByteString(FIXTURE.into());
        let mut options = BTreeMap::<_, &dyn Encode>::from([("code", &code as _)]);
        if module == RELEASED_FIXTURE {
            options.extend([("drop_tasks", &true as _), ("drain_timeout_ms", &10_000 as _)]);
        }
        let upgrade = harness.start_call(vat.control, "upgrade", &(options,));
        // The load alone would never leave the vat idle.
        let result: Result = loop {
            tasks.push(start_task(&mut harness, 500));
            harness.advance_time(Duration::from_millis(100));
            // Code that cannot report its tasks awaits the whole timeout, which each crash restarts.
            if module == RELEASED_FIXTURE && tasks.len() == 200 {
                harness.cluster().set_faults(Faults::default());
            }
            if let Some(result) = harness.poll_reply(upgrade) {
                break result;
            }
        };
        result?;
        let task_count = tasks.len() as u64;
        tasks.into_iter().try_for_each(|task| harness.wait_for_reply::<u64>(task).map(drop))?;
        assert_eq!(harness.call(vat.root, "add", &(0,)), Ok((1..=task_count).sum::<u64>()));
    }
    Ok(())
}

#[test]
fn default_upgrade_fails_and_names_the_tasks_that_outlast_it() -> Result {
    for module in [FIXTURE, RELEASED_FIXTURE] {
        let mut harness = Harness::default();
        let (vat, target) = spawn_fixtures(&mut harness, module)?;
        let task = harness.start_call(vat.root, "add_with_timeout", &(target, 15_000, 60_000));
        harness.run_until_idle();
        let error = harness.upgrade_vat(vat.control, FIXTURE).unwrap_err();
        let expected_call = format!("a call of \"relay_add\" to vat {} is unanswered", harness.get_vat_id(target));
        for expected_text in [&expected_call, "sleeps and timeouts: 1,", "callers that wait for the vat: 1"] {
            assert_error::<()>(Err(error.clone()), Status::LimitExceeded, expected_text);
        }
        let options = DrainOptions { timeout: Some(Duration::from_secs(8)), drop_tasks: true };
        harness.upgrade_vat_with_options(vat.control, FIXTURE, options)?;
        assert_eq!(harness.wait_for_reply(task), Ok(Some(2)));
    }
    Ok(())
}

/// Such code can have a task that waits on a hand-written waker, or for a call that the kernel has not recorded.
#[test]
fn code_of_the_first_sdk_is_upgraded_only_with_drop_tasks() -> Result {
    let mut harness = Harness::default();
    let (vat, _) = spawn_fixtures(&mut harness, RELEASED_FIXTURE)?;
    harness.call::<u64>(vat.root, "add", &(5,))?;
    assert_error(harness.upgrade_vat(vat.control, FIXTURE), Status::LimitExceeded, "cannot report whether tasks");
    harness.upgrade_vat_with_options(vat.control, FIXTURE, DrainOptions { timeout: None, drop_tasks: true })?;
    assert_eq!(harness.call(vat.root, "add", &(0,)), Ok(5));
    harness.upgrade_vat(vat.control, FIXTURE)
}

#[test]
fn call_that_has_timed_out_does_not_delay_an_upgrade() -> Result {
    let mut harness = Harness::default();
    let (vat, target) = spawn_fixtures(&mut harness, FIXTURE)?;
    assert_eq!(harness.call(vat.root, "add_with_timeout", &(target, 1_000_000, 10)), Ok(None::<u64>));
    harness.upgrade_vat_with_options(
        vat.control,
        FIXTURE,
        DrainOptions { timeout: Some(Duration::ZERO), drop_tasks: false },
    )
}

#[test]
fn task_that_the_import_spawns_runs_without_a_call() -> Result {
    let mut market = Market::default();
    let vat = market.spawn_fixture();
    market.call::<u64>(vat.root, "add", &(1717,))?;
    for upgrade_count in 1..=2 {
        market.upgrade_vat(vat.control, FIXTURE)?;
        market.crash_all_shards();
        market.run_until_idle();
        assert_eq!(market.read_logs(vat.control)?, vec!["the import's task has run"; upgrade_count]);
    }
    Ok(())
}

#[test]
fn failure_of_a_task_that_the_import_spawns_affects_nothing_else() -> Result {
    let mut market = Market::default();
    let vat = market.spawn_fixture();
    market.call::<u64>(vat.root, "add", &(1718,))?;
    let options = BTreeMap::from([("code", ByteString(FIXTURE.into()))]);
    let upgrade = market.start_call(vat.control, "upgrade", &(options,));
    let calls = [(); 3].map(|()| market.start_call(vat.root, "add", &(0,)));
    market.wait_for_reply::<()>(upgrade)?;
    calls.into_iter().for_each(|call| assert_eq!(market.wait_for_reply(call), Ok(1718)));
    market.run_until_idle();
    let entries = market.read_logs(vat.control)?;
    assert!(
        matches!(&entries[..], [first, second] if first.contains("has failed") && second.contains("has run")),
        "{entries:?}"
    );
    market.upgrade_vat(vat.control, FIXTURE)
}

#[test]
fn import_spawns_more_tasks_than_one_turn_or_the_quota_has_timers() -> Result {
    for max_timers in [100_000, 1] {
        let mut market = Market::default();
        market.set_quota("alice", "max_timers", max_timers);
        let vat = market.spawn_fixture();
        market.call::<u64>(vat.root, "add", &(6000,))?;
        market.upgrade_vat(vat.control, FIXTURE)?;
        market.crash_all_shards();
        market.run_until_idle();
        let last_entry = market.read_logs(vat.control)?.pop().unwrap_or_default();
        assert!(last_entry.contains("5900 tasks have run"), "{last_entry}");
    }
    Ok(())
}

#[test]
fn failed_upgrade_changes_nothing() -> Result {
    let mut market = Market::default();
    let (vat, target) = (market.spawn_fixture(), market.spawn_fixture().root);
    market.call::<u64>(vat.root, "add", &(13,))?;
    let task = market.start_call(vat.root, "relay_add", &(target, 1, 20_000));
    market.run_until_idle();
    for (module, expected_text) in
        [(FIXTURE, "cannot import total 13"), (COUNTER, "Type: Upgrade"), (REGISTRY, "did not read every record")]
    {
        let error = market.upgrade_vat_with_options(vat.control, module, DROP_TASKS).unwrap_err();
        assert!(error.message().contains(expected_text), "{error}");
    }
    assert_eq!(market.wait_for_reply(task), Ok(14));
    Ok(())
}

#[test]
fn dry_run_reports_the_outcome_and_keeps_the_code_and_the_tasks_through_failovers() -> Result {
    let mut harness = Harness::default();
    let (vat, target) = spawn_fixtures(&mut harness, FIXTURE)?;
    // A custom section gives the module another hash.
    let new_module = [FIXTURE, &[0, 2, 1, b'x']].concat();
    let start_dry_run = |harness: &mut Harness, module: &[u8], drop_tasks: bool| {
        let code = ByteString(module.to_vec());
        let options = [("code", &code as &dyn Encode), ("drop_tasks", &drop_tasks), ("dry_run", &true)];
        harness.start_call(vat.control, "upgrade", &(BTreeMap::from(options),))
    };
    let get_code_hash = |harness: &mut Harness| harness.call::<CodeDescription>(vat.control, "describe", &NoArguments);
    let original_hash = get_code_hash(&mut harness)?;
    for (expected_total, drop_tasks) in [(1, true), (3, false)] {
        let task = harness.start_call(vat.root, "relay_add", &(target, 1, 5_000));
        harness.run_until_idle();
        let dry_run = start_dry_run(&mut harness, &new_module, drop_tasks);
        // Without `drop_tasks` the dry run is waiting for the task, so the next leader finishes it.
        harness.run_until_idle();
        harness.crash_all_shards();
        assert_eq!(harness.wait_for_reply(dry_run), Ok(()));
        assert_eq!(harness.wait_for_reply(task), Ok(expected_total));
        assert_eq!(get_code_hash(&mut harness)?, original_hash);
    }
    let dry_run = start_dry_run(&mut harness, COUNTER, false);
    assert_error(harness.wait_for_reply::<()>(dry_run), Status::TurnFailed, "Type: Upgrade");
    harness.upgrade_vat(vat.control, &new_module)?;
    assert_ne!(get_code_hash(&mut harness)?, original_hash);
    Ok(())
}

#[derive(Debug, PartialEq, kenvat_interface::Decode)]
#[value(crate = kenvat_interface, extensible)]
struct CodeDescription {
    code_hash: String,
}

#[test]
fn upgrade_streams_more_state_than_one_message_holds() -> Result {
    let mut market = Market::default();
    let (home, options) = (market.home, SpawnOptions { is_upgradable: true, ..SpawnOptions::default() });
    let registry = market.spawn_with_options(home, REGISTRY, &NoArguments, options)?;
    for index in 0..30_u8 {
        market.call::<()>(registry.root, "put", &(index.to_string(), ByteString(vec![index; 100_000]), [home]))?;
    }
    market.call::<()>(registry.root, "remove", &("0",))?;
    market.upgrade_vat(registry.control, REGISTRY)?;
    assert_eq!(market.call(registry.root, "get", &("0",)), Ok(None::<u64>));
    for index in 1..30_u8 {
        let (data, references): (ByteString, Vec<Handle>) = market.call(registry.root, "get", &(index.to_string(),))?;
        assert!(data.0 == [index; 100_000] && market.get_vat_id(references[0]) == market.get_vat_id(home));
    }
    Ok(())
}

#[test]
fn ledgers_restart_with_open_holds() -> Result {
    let mut market = Market::default();
    let (home, money, tickets) = (market.home, market.open_ledger(UNITS), market.open_ledger(ITEMS));
    let seats = market.open_purses(tickets, (0..2000).map(|index| Amount::from([2 * index])));
    let (funds, closed_purse) = (market.open_purse(money, 100), market.open_purse(money, 0));
    let facet: Handle = market.call(funds, "create_spending_facet", &(50,))?;
    market.query::<()>(closed_purse, "close");
    market.call::<()>(tickets.mint, "issue", &(seats[0], [1], "balcony"))?;
    market.call::<()>(funds, "set_listener", &(TEST_AGENT,))?;
    let buyer = market.open_offer(funds, seats[1999], create_terms(30, [1]));
    let seller = market.open_offer(seats[0], money.treasury, create_terms([1], 30));
    let [cancelled, expiring] = [5, 6].map(|amount| market.open_offer(facet, funds, create_terms(amount, 9)).made);
    let expected_reports = [money, tickets].map(|ledger| market.audit_ledger(ledger));

    market.crash_all_shards();
    assert_eq!([money, tickets].map(|ledger| market.audit_ledger(ledger)), expected_reports);
    market.transfer(money.treasury, funds, 1)?;
    assert_eq!(market.wait_for_message(home).method, "handle_deposit");
    market.call::<()>(buyer.escrow, "swap", &(buyer.view.id, seller.view.id))?;
    assert_eq!(market.wait_for_receipt(buyer.made)?, create_payout_receipt([1]));
    market.cancel_offer(cancelled)?;
    assert_eq!(market.wait_for_receipt(cancelled)?, create_refund_receipt(5, "cancelled"));
    assert_eq!(market.wait_for_receipt(expiring)?, create_refund_receipt(6, "expired"));
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 50);
    assert_eq!(market.call(tickets.public_facet, "get_item_metadata", &(1,)), Ok("balcony".to_owned()));
    market.transfer(seats[1999], tickets.treasury, [1, 3998])?;
    market.open_purse(money, 1);
    assert_error(market.transfer(closed_purse, funds, 1), Status::Retired, "closed");
    assert_eq!(market.recover_purses(home, funds).len(), 4);
    let (auditor, account) = (market.query(money.mint, "get_auditor"), market.get_vat_id(home).0);
    assert_eq!(
        market.call(auditor, "get_usage", &(account,)),
        Ok(AccountUsage { offer_weight: 0, purse_count: 4, key_weight: None })
    );
    Ok(())
}

#[test]
fn operations_that_wait_for_the_policy_survive_a_restart() -> Result {
    let mut market = Market::default();
    let (ledger, policy) = open_governed_ledger(&mut market);
    let offer = market.make_offer(ledger.treasury, TEST_AGENT, ledger.treasury, create_terms(10, 1));
    let stalled_transfer = market.start_call(ledger.treasury, "transfer", &(ledger.treasury, 1, "memo"));
    let balance = market.start_call(ledger.treasury, "get_balance", &NoArguments);
    market.run_until_idle();
    market.crash_all_shards();
    answer_request(&mut market, policy, 0, None);
    assert_eq!(market.wait_for_reply(balance), Ok(990));
    assert_error(market.wait_for_reply::<()>(stalled_transfer), Status::Forbidden, "did not answer");
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "expired"));
    Ok(())
}
