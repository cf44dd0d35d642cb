//! A shard whose worker has an old cluster map serves the added shards of which it has other evidence.

use kenvat_harness::interface::{Data, Decode, LedgerOptions, Supply};
use kenvat_harness::{Handle, Harness, ShardId};

use crate::support::{get_usage, spawn_checker};

const ADDED_SHARD: ShardId = ShardId(3);

#[derive(Decode)]
#[value(crate = kenvat_harness::interface)]
struct VatPage {
    items: Vec<Data>,
    next: Option<u64>,
}

fn remove_added_shard_from_maps(harness: &mut Harness) {
    (1..ADDED_SHARD.0).for_each(|shard| harness.cluster().set_known_shard_count(ShardId(shard), ADDED_SHARD.0 - 1));
}

fn count_listed_vats(harness: &mut Harness, home: Handle) -> usize {
    let (mut vat_count, mut cursor) = (0, None);
    loop {
        let page: VatPage = harness.call(home, "list_vats", &(cursor,)).unwrap();
        (vat_count, cursor) = (vat_count + page.items.len(), page.next);
        if cursor.is_none() {
            return vat_count;
        }
    }
}

#[test]
fn new_leader_with_an_old_map_lists_and_accepts_the_vats_of_an_added_shard() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let root = spawn_checker(&mut harness, home, ADDED_SHARD.0).root;
    remove_added_shard_from_maps(&mut harness);
    harness.crash_all_shards();
    assert_eq!(count_listed_vats(&mut harness, home), 1);
    assert_eq!(get_usage(&mut harness, home)["vat_count"], 1);
    harness.call::<Handle>(home, "recover_control", &(harness.get_vat_id(root).0,)).unwrap();
}

/// The home is on the root shard, so its listing passes another shard that has not heard of the added one.
#[test]
fn home_that_never_had_the_new_map_lists_its_ledger_on_an_added_shard() {
    let mut harness = Harness::default();
    remove_added_shard_from_maps(&mut harness);
    let (other_home, home) = (harness.create_account("bob"), harness.create_account("alice"));
    assert_eq!([home, other_home].map(|home| harness.get_vat_id(home).shard().0), [1, 2]);
    harness.cluster().set_known_shard_count(ShardId::ROOT, ADDED_SHARD.0);
    let accounts = ["carol", "dave", "eve"].map(|name| harness.create_account(name));
    let added_home = accounts.into_iter().find(|&home| harness.get_vat_id(home).shard() == ADDED_SHARD).unwrap();
    remove_added_shard_from_maps(&mut harness);
    let policy = spawn_checker(&mut harness, added_home, ADDED_SHARD.0).root;

    for home in [home, other_home] {
        let policy = Some(harness.share_reference(policy, home).unwrap());
        let options = LedgerOptions { policy, ..LedgerOptions::new("coin", Supply::Units(1)) };
        let mint = harness.create_ledger(home, &options).unwrap();
        assert_eq!(count_listed_vats(&mut harness, home), 1);
        harness.call::<Handle>(home, "recover_mint", &(mint,)).unwrap();
    }
}

#[test]
#[should_panic(expected = "the id of an added shard is refused")]
fn known_issue_shard_without_evidence_of_an_added_shard_does_not_refuse_its_id() {
    let mut harness = Harness::default();
    remove_added_shard_from_maps(&mut harness);
    let administration = harness.administration();
    let result = harness.call::<Data>(administration, "get_escrow", &(ADDED_SHARD.0,));
    let is_refused = result.is_err_and(|error| format!("{error:?}").contains("is not between 1 and 2"));
    assert!(!is_refused, "the id of an added shard is refused");
}
