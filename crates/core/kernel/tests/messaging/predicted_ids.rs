//! Vat ids are predictable, so calls can name a vat before it has started.

use std::time::Duration;

use kenvat_harness::interface::{Audit, ByteString, Data, Decode, LedgerOptions, Supply};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, ShardId, SpawnedVat, Status, VatId};
use kenvat_modules::COUNTER;
use kenvat_protocol::abi::create_partition_vat_id;
use kenvat_protocol::{Role, tables};

use crate::support::{append_custom_section, assert_error, create_map, get_usage, list_items, spawn_checker};

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct ListedLedger {
    audit: Handle,
}

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct VatPage {
    items: Vec<Data>,
}

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct SpawnedLedger {
    root: Handle,
}

fn create_options(unit_count: u64) -> LedgerOptions {
    LedgerOptions::new("coin", Supply::Units(unit_count))
}

/// Returns the sum of the purses of each listed ledger.
fn audit_ledgers(harness: &mut Harness) -> Vec<u128> {
    let administration = harness.administration();
    let ledgers: Vec<ListedLedger> = list_items(harness, administration, "list_ledgers");
    Vec::from_iter(
        ledgers.into_iter().map(|ledger| {
            harness.call::<Audit>(ledger.audit, "audit", &NoArguments).unwrap().report.unwrap().purse_total
        }),
    )
}

#[test]
fn lookup_of_the_next_id_does_not_affect_its_spawn() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    for shard in 1..=3 {
        let vat = VatId::new(ShardId(shard), Role::Contract, 1).0;
        let lookup = harness.start_call(home, "recover_control", &(vat,));
        let code = ByteString(COUNTER.into());
        let spawn = harness.start_call(home, "spawn", &(create_map([("code", &code), ("shard", &shard)]),));
        assert_error(harness.wait_for_reply::<Handle>(lookup), Status::VatDeleted, "unknown");
        let root = harness.wait_for_reply::<SpawnedVat>(spawn).unwrap().root;
        assert_eq!(harness.get_vat_id(root).0, vat);
        harness.call::<Handle>(home, "recover_control", &(vat,)).unwrap();
    }
}

/// Version 0.2.0 could refuse the start message of a vat, and keep its record.
#[test]
fn starting_vat_without_a_message_is_deleted_when_it_is_found() {
    for method in ["recover_control", "list_vats"] {
        let mut options = HarnessOptions { shard_count: 1, ..HarnessOptions::default() };
        options.kernel.vats.slice_fuel = 1;
        let mut harness = Harness::new(options);
        let home = harness.create_account("alice");
        let code = ByteString(COUNTER.into());
        (0..20).for_each(|_| _ = harness.start_call(home, "spawn", &(create_map([("code", &code)]),)));
        let inbox_tables = [tables::INBOX_MESSAGES, tables::INBOX_COUNTERS, tables::WAITING_CALLS];
        let count_messages = |harness: &mut Harness| {
            let keys = harness.cluster().get_state(ShardId::ROOT).values.keys();
            keys.filter(|key| key.table == tables::INBOX_MESSAGES).count() as u64
        };
        let lost_count =
            harness.wait_until("a start is queued", |harness| Some(count_messages(harness)).filter(|&count| count > 0));
        harness.cluster().set_commits_paused(ShardId::ROOT, true);
        harness.cluster().stop_shard(ShardId::ROOT);
        harness.cluster().get_state(ShardId::ROOT).values.retain(|key, _| !inbox_tables.contains(&key.table));
        harness.cluster().set_commits_paused(ShardId::ROOT, false);
        harness.cluster().start_shard(ShardId::ROOT);

        for index in 1..=20 {
            harness.start_call(home, method, &(VatId::new(ShardId::ROOT, Role::Contract, index).0,));
        }
        harness.run_until_idle();
        assert_eq!(get_usage(&mut harness, home)["vat_count"], 20 - lost_count, "{method}");
        let page: VatPage = harness.call(home, "list_vats", &NoArguments).unwrap();
        assert_eq!(page.items.len() as u64, 20 - lost_count);
    }
}

#[test]
fn mint_is_unreachable_until_every_partition_has_started() {
    let mut options = HarnessOptions { shard_count: 2, ..HarnessOptions::default() };
    (options.kernel.receive_credit_bytes, options.kernel.min_window_bytes) = (8 << 10, 1);
    let mut harness = Harness::new(options);
    let home = harness.create_account("alice");
    let (home_shard, other_shard) = (harness.get_vat_id(home).shard(), ShardId::ROOT);
    // Ledgers are placed in rotation, so the first partition of the next one is on `home_shard`.
    let mut create_ledger = || harness.create_ledger(home, &create_options(1000)).map(|mint| harness.get_vat_id(mint));
    while create_ledger().unwrap().shard() != other_shard {}

    // The start of the second partition waits behind these spawns.
    harness.cluster().stop_shard(other_shard);
    let code = ByteString(append_custom_section(COUNTER, "padding", &[0; 64 << 10]));
    (0..4).for_each(|_| {
        _ = harness.start_call(home, "spawn", &(create_map([("code", &code), ("shard", &other_shard.0)]),))
    });
    let creation = harness.start_call(home, "create_ledger", &(create_options(1000).with_partition_count(2),));
    harness.advance_time(Duration::from_millis(50));
    let vat = create_partition_vat_id(home_shard.0, 1, home_shard.0, 0);
    assert_error(harness.call::<Handle>(home, "recover_mint", &(vat,)), Status::VatDeleted, "never created");

    harness.crash_shard_of(home);
    harness.cluster().start_shard(other_shard);
    let mint = harness.wait_for_reply::<SpawnedLedger>(creation).unwrap().root;
    assert_eq!(harness.get_vat_id(mint).0, vat);
    let treasury: Handle = harness.call(mint, "get_treasury", &NoArguments).unwrap();
    harness.call::<Handle>(treasury, "withdraw", &(100, 1)).unwrap();
    assert!(audit_ledgers(&mut harness).iter().all(|&total| total == 1000));
}

#[test]
fn caller_cannot_pass_the_partitions_of_a_ledger() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let policy = Some(spawn_checker(&mut harness, home, 1).root);
    let (options, vat) =
        (LedgerOptions { policy, ..create_options(1000) }, VatId::new(ShardId::ROOT, Role::Ledger, 2).0);
    let result =
        harness.call::<SpawnedLedger>(home, "create_ledger", &(options.with_partition_count(2), vec![vat, vat]));
    assert_error(result, Status::InvalidArgument, "too many arguments");
    assert_eq!(get_usage(&mut harness, home)["vat_count"], 1);
}
