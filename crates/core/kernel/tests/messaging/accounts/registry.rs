//! The root shard's lists, after it or another shard has lost committed state.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_harness::interface::{Decode, LedgerOptions, Supply};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, ShardId, Status};
use kenvat_protocol::state::StateKey;
use kenvat_protocol::tables;

use crate::support::{assert_error, list_items};

const SHARD_COUNT: u32 = 5;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct Item {
    vat: Option<u64>,
    account: Option<u64>,
    name: Option<String>,
    path: Option<String>,
    partitions: Option<Vec<u64>>,
}

fn create_harness() -> Harness {
    Harness::new(HarnessOptions { shard_count: SHARD_COUNT, ..HarnessOptions::default() })
}

fn create_options(partition_count: u32) -> LedgerOptions {
    LedgerOptions::new("coin", Supply::Units(1000)).with_partition_count(partition_count)
}

/// Returns the sorted entries of all three lists.
fn read_lists(harness: &mut Harness, home: Handle) -> Vec<Item> {
    let administration = harness.administration();
    let lists = [(administration, "list_ledgers"), (administration, "list_accounts"), (home, "list_directory")];
    let mut items = lists.map(|(target, method)| list_items(harness, target, method)).concat();
    items.sort();
    items
}

fn reconcile_shards(harness: &mut Harness, shards: impl IntoIterator<Item = u32>) {
    for shard in shards {
        let mut cursor = None::<String>;
        while let Some(next) = harness.call(harness.administration(), "reconcile_registry", &(shard, &cursor)).unwrap()
        {
            cursor = Some(next);
        }
    }
}

fn remove_keys(harness: &mut Harness, shard: ShardId, is_lost: impl Fn(&StateKey) -> bool) {
    harness.run_until_idle();
    harness.cluster().stop_shard(shard);
    harness.cluster().get_state(shard).values.retain(|key, _| !is_lost(key));
    harness.cluster().start_shard(shard);
}

/// Creates more accounts, paths and ledgers than one page holds, and layouts of every shape. Returns one home.
fn fill_lists(harness: &mut Harness) -> Handle {
    let homes = Vec::from_iter((0..130).map(|index| harness.create_account(&format!("owner-{index}"))));
    for (index, &home) in (0..).zip(&homes) {
        let mint = harness.create_ledger(home, &create_options(if index < 36 { index % 12 + 1 } else { 1 })).unwrap();
        harness.call::<String>(home, "publish", &(format!("mint-{index}"), mint)).unwrap();
    }
    homes[0]
}

#[test]
fn root_shard_gets_its_lost_entries_back() {
    let mut harness = create_harness();
    let home = fill_lists(&mut harness);
    let expected_items = read_lists(&mut harness, home);
    let lost_tables = [tables::LEDGERS, tables::LEDGER_PARTITIONS, tables::ACCOUNT_NAMES, tables::DIRECTORY];
    remove_keys(&mut harness, ShardId::ROOT, |key| lost_tables.contains(&key.table));
    assert_eq!(read_lists(&mut harness, home), []);
    reconcile_shards(&mut harness, [1, 4, 2, 5, 3]);
    assert_eq!(read_lists(&mut harness, home), expected_items);
}

#[test]
fn ledgers_that_an_earlier_version_has_listed_stay_listed_once() {
    let mut harness = create_harness();
    let home = fill_lists(&mut harness);
    let expected_items = read_lists(&mut harness, home);
    remove_keys(&mut harness, ShardId::ROOT, |key| key.table == tables::LEDGERS && key.parts[0] > 0);
    let result = harness.call::<Option<String>>(harness.administration(), "reconcile_registry", &(2,));
    assert_error(result, Status::InvalidArgument, "reconcile shard 1 before");
    reconcile_shards(&mut harness, 1..=SHARD_COUNT);
    assert_eq!(read_lists(&mut harness, home), expected_items);
}

#[test]
fn root_shard_drops_the_entries_that_another_shard_has_lost() {
    let mut harness = create_harness();
    let (kept_home, lost_home) = (harness.create_account("alice"), harness.create_account("bob"));
    let shard = harness.get_vat_id(lost_home).shard();
    let mints = Vec::from_iter((0..SHARD_COUNT).map(|_| harness.create_ledger(kept_home, &create_options(1)).unwrap()));
    for home in [kept_home, lost_home] {
        harness.call::<String>(home, "publish", &("home", home)).unwrap();
    }
    let initial_items = BTreeSet::from_iter(read_lists(&mut harness, kept_home));
    let lost_tables = [tables::VAT_RECORDS, tables::ACCOUNTS, tables::PUBLISHED_REFERENCES];
    remove_keys(&mut harness, shard, |key| lost_tables.contains(&key.table));

    reconcile_shards(&mut harness, [1, shard.0]);
    let removed_items = &initial_items - &BTreeSet::from_iter(read_lists(&mut harness, kept_home));
    let describe_item = |item: Item| item.path.or(item.name).unwrap_or_else(|| item.vat.unwrap().to_string());
    let lost_ledger = mints.iter().map(|&mint| harness.get_vat_id(mint)).find(|vat| vat.shard() == shard).unwrap();
    assert_eq!(
        BTreeSet::from_iter(removed_items.into_iter().map(describe_item)),
        BTreeSet::from(["bob".to_owned(), "bob/home".to_owned(), lost_ledger.0.to_string()])
    );
    harness.create_account("bob");
}

#[test]
fn root_shard_drops_a_partitioned_ledger_whose_first_shard_has_lost_it() {
    let mut harness = create_harness();
    let home = harness.create_account("alice");
    let mints = [(); 3].map(|()| harness.create_ledger(home, &create_options(2)).unwrap());
    let mut ledgers = Vec::from_iter(mints.map(|mint| harness.get_vat_id(mint)));
    let shard = ledgers.iter().map(|ledger| ledger.shard()).max().unwrap();
    remove_keys(&mut harness, shard, |key| key.table == tables::VAT_RECORDS);
    reconcile_shards(&mut harness, 1..=SHARD_COUNT);
    ledgers.retain(|ledger| ledger.shard() != shard);
    let listed_ledgers = read_lists(&mut harness, home).into_iter().filter_map(|item| item.vat);
    assert_eq!(BTreeSet::from_iter(listed_ledgers), ledgers.iter().map(|ledger| ledger.0).collect());
}

#[test]
fn recurring_ledger_id_replaces_no_partition() {
    let mut harness = create_harness();
    let home = harness.create_account("alice");
    let mint = harness.create_ledger(home, &create_options(SHARD_COUNT)).unwrap();
    let treasury: Handle = harness.call(mint, "get_treasury", &NoArguments).unwrap();
    let purse: Handle = harness.call(treasury, "withdraw", &(100, 1)).unwrap();
    let first_shard = harness.get_vat_id(mint).shard();
    remove_keys(&mut harness, first_shard, |key| *key == tables::create_key(tables::LEDGER_PARTITIONS, 0));

    // Each ledger starts one shard after the previous one.
    let results = Vec::from_iter((0..2 * SHARD_COUNT).map(|_| harness.create_ledger(home, &create_options(6))));
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(matches!(&errors[..], [error] if error.message().contains("has lost committed state")), "{errors:?}");
    assert_eq!(harness.call::<u64>(purse, "get_balance", &NoArguments).unwrap(), 100);
}

#[test]
fn partitions_that_do_not_start_count_as_no_vats() {
    let mut harness = create_harness();
    let (home, administration) = (harness.create_account("alice"), harness.administration());
    let quotas = BTreeMap::from([("max_vats", 2 * SHARD_COUNT)]);
    harness.call::<BTreeMap<String, u64>>(administration, "set_quotas", &("alice", quotas)).unwrap();
    // With one partition for each shard, every ledger has the same first shard.
    let options = create_options(SHARD_COUNT);
    let mint = harness.create_ledger(home, &options).unwrap();
    let first_shard = harness.get_vat_id(mint).shard();
    remove_keys(&mut harness, first_shard, |key| *key == tables::create_key(tables::LEDGER_PARTITIONS, 0));

    assert_error(harness.create_ledger(home, &options), Status::Application, "has lost committed state");
    harness.run_until_idle();
    harness.create_ledger(home, &options).unwrap();
    assert_error(harness.create_ledger(home, &options), Status::QuotaExceeded, "max_vats");
    assert!(harness.cluster().get_state(first_shard).values.keys().all(|key| key.table != tables::PENDING_CALLS));
}
