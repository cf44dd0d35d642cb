//! Contracts whose shard has lost committed turns.

use std::time::Duration;

use kenvat_harness::SpawnOptions;
use kenvat_interface::{Handle, JournalPage, Status};
use kenvat_kernel::restore::{ShardRepair, build_id_skip_batch};
use kenvat_protocol::{ShardId, tables};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::market::{FIXTURE, Market, UNITS, assert_error};

const RELEASED_FIXTURE: &[u8] = include_bytes!("../released/sdk-fixture-0.1.0.wasm");

/// Makes the shard of `root` lose the changes of `run_turns` to its heaps, and prepares it as a restore does.
fn lose_turns<T>(market: &mut Market, root: Handle, seed: u64, run_turns: impl FnOnce(&mut Market) -> T) -> T {
    let shard = market.get_vat_id(root).shard();
    lose_changes(market, (shard, &[tables::VAT_DATA]), seed, run_turns)
}

/// Like [`lose_turns`], for the changes to `lost_tables`.
pub fn lose_changes<T>(
    market: &mut Market,
    (shard, lost_tables): (ShardId, &[u8]),
    seed: u64,
    run_turns: impl FnOnce(&mut Market) -> T,
) -> T {
    market.advance_time(Duration::from_secs(1));
    let mut old_values = market.cluster().get_state(shard).values.clone();
    old_values.retain(|key, _| lost_tables.contains(&key.table));
    let result = run_turns(market);

    market.advance_time(Duration::from_secs(1));
    market.cluster().stop_shard(shard);
    let state = market.cluster().get_state(shard);
    state.values.retain(|key, _| !lost_tables.contains(&key.table));
    state.values.extend(old_values);
    let batch = build_id_skip_batch(state, &mut ChaCha8Rng::seed_from_u64(seed)).unwrap();
    state.apply_batch(&batch.into_bytes()).unwrap();
    market.cluster().start_shard(shard);
    result
}

fn assert_lost_objects_stay_retired(module: &[u8], is_upgraded: bool) {
    let mut market = Market::default();
    let (home, options) = (market.home, SpawnOptions { is_upgradable: true, ..SpawnOptions::default() });
    let vat = market.spawn_with_options(home, module, &(0,), options).unwrap();
    let create_cell = |market: &mut Market| market.call::<Handle>(vat.root, "create_cell", &(1,)).unwrap();
    let kept_cell = create_cell(&mut market);
    for seed in 0..2 {
        let lost_cell = lose_turns(&mut market, vat.root, seed, create_cell);
        assert_error(market.call::<u64>(lost_cell, "add", &(0,)), Status::Retired, "retired");
        if is_upgraded {
            market.upgrade_vat(vat.control, FIXTURE).unwrap();
        }
        create_cell(&mut market);
        let result = market.call::<u64>(lost_cell, "add", &(0,));
        assert!(result.is_err(), "the reference to a lost object reached a new one, with total {result:?}");
        assert_eq!(market.call::<u64>(kept_cell, "add", &(0,)).unwrap(), 1);
    }
}

#[test]
fn reference_to_a_lost_object_reaches_no_new_one() {
    assert_lost_objects_stay_retired(FIXTURE, false);
    assert_lost_objects_stay_retired(FIXTURE, true);
}

/// A contract numbers its objects itself, and the SDK of 0.2.0 or earlier ignores `id_epoch`.
#[test]
fn salvage_suspends_only_a_contract_that_may_reuse_the_id_of_a_lost_object() {
    let mut market = Market::default();
    let home = market.home;
    let old_root = market.spawn_with_options(home, RELEASED_FIXTURE, &(0,), SpawnOptions::default()).unwrap().root;
    let shard = market.get_vat_id(old_root).shard();
    let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
    let new_root = market.spawn_with_options(home, kenvat_modules::COUNTER, &(), options).unwrap().root;
    let lost_cell =
        lose_turns(&mut market, old_root, 0, |market| market.call::<Handle>(old_root, "create_cell", &(1,)));

    market.cluster().stop_shard(shard);
    let repair = ShardRepair { shard, accepted_sequences: Vec::new(), damaged_shards: &[shard].into() };
    let state = market.cluster().get_state(shard);
    let (batch, suspended_vats) = repair.build_batch(state).unwrap();
    state.apply_batch(&batch.into_bytes()).unwrap();
    market.cluster().start_shard(shard);
    assert_eq!(suspended_vats, [market.get_vat_id(old_root)]);
    assert_error(market.call::<Handle>(old_root, "create_cell", &(1,)), Status::VatSuspended, "suspended");
    assert_error(market.call::<u64>(lost_cell.unwrap(), "add", &(0,)), Status::VatSuspended, "suspended");
    assert_eq!(market.call::<u64>(new_root, "add", &(1,)).unwrap(), 1);
}

#[test]
fn reply_to_a_lost_call_answers_no_new_one() {
    let mut market = Market::default();
    let (root, target) = (market.spawn_fixture().root, market.spawn_fixture().root);
    let target_shard = market.get_vat_id(target).shard();
    assert_ne!(market.get_vat_id(root).shard(), target_shard);
    market.cluster().set_commits_paused(target_shard, true);
    lose_turns(&mut market, root, 0, |market| market.start_call(root, "relay_add", &(target, 1, 0)));
    let call = market.start_call(root, "relay_add", &(target, 10, 0));
    market.advance_time(Duration::from_secs(1));
    market.cluster().set_commits_paused(target_shard, false);
    assert_eq!(market.wait_for_reply::<u64>(call).unwrap(), 11);
}

#[test]
fn journal_cursor_continues_after_each_return_to_one_state() {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let auditor: Handle = market.query(ledger.mint, "get_auditor");
    market.call::<()>(ledger.mint, "enable_journal", &(1000,)).unwrap();
    let mut cursor = None;
    let mut follow_transfer = |market: &mut Market| {
        market.transfer(ledger.treasury, ledger.treasury, 1).unwrap();
        let page: JournalPage = market.call(auditor, "read_journal", &(0, cursor)).unwrap();
        assert_eq!((page.entries.len(), page.missed_count), (2, 0));
        assert!(cursor <= Some(page.entries[0].number) && page.next < 1 << 53, "{page:?}");
        cursor = Some(page.next);
    };
    // From the second round on, the state itself has had a jump.
    for round in 0..3 {
        (0..6).for_each(|index| lose_turns(&mut market, ledger.mint, round * 6 + index, &mut follow_transfer));
        follow_transfer(&mut market);
    }
}
