//! The quotas that the operator has set apply on every shard, under every leader.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, LedgerOptions, Supply};
use kenvat_harness::{Faults, Handle, Harness, HarnessOptions, NoArguments, ShardId, SpawnOptions, Status};
use kenvat_modules::{COUNTER, CURRENCY_ISSUER};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::tables;
use kenvat_shard_state::NamedValues;

use crate::support::{UsageReport, assert_error, create_map, set_quota};

const ADDED_SHARD: ShardId = ShardId(3);
const MAX_PURSE_COUNT: usize = 5;

fn set_shard_count(harness: &mut Harness, shard_count: u32) {
    (1..=3).for_each(|shard| harness.cluster().set_known_shard_count(ShardId(shard), shard_count));
}

/// Returns how many purses `home` can create in another account's new ledger on [`ADDED_SHARD`].
fn fill_purses(harness: &mut Harness, home: Handle) -> usize {
    // A ledger is placed on the shard of its policy, so no request tells the shard of `home` about the added one.
    let (bank, options) =
        (harness.create_account("bank"), SpawnOptions { shard: Some(ADDED_SHARD), ..Default::default() });
    let policy = Some(harness.spawn_with_options(bank, CURRENCY_ISSUER, &NoArguments, options).unwrap().root);
    let mint =
        harness.create_ledger(bank, &LedgerOptions { policy, ..LedgerOptions::new("coin", Supply::Units(1)) }).unwrap();
    let ledger = harness.call(mint, "get_ledger", &NoArguments).unwrap();
    let ledger = harness.share_reference(ledger, home).unwrap();
    (0..20).take_while(|_| harness.call::<Handle>(ledger, "create_purse", &NoArguments).is_ok()).count()
}

#[test]
fn quotas_survive_the_adoption_of_a_standby() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_vats", 1);
    harness.spawn(home, COUNTER, &NoArguments).unwrap();
    let shard = harness.get_vat_id(home).shard();
    harness.cluster().prepare_standby(shard);
    harness.cluster().crash_shard(shard);
    assert_eq!(harness.cluster().sum_metric("adopted_vats_total"), 1);
    assert_error(harness.spawn(home, COUNTER, &NoArguments), Status::QuotaExceeded, "max_vats");
    set_quota(&mut harness, "max_names", 1);
    harness.crash_all_shards();
    assert_eq!(harness.call::<UsageReport>(home, "get_usage", &NoArguments).unwrap().quotas["max_vats"], 1);
}

#[test]
fn quotas_apply_on_a_shard_that_is_added_later() {
    for is_home_stopped in [false, true] {
        let mut harness = Harness::default();
        set_shard_count(&mut harness, 2);
        harness.crash_all_shards();
        let home = harness.create_account("alice");
        set_quota(&mut harness, "max_purses", MAX_PURSE_COUNT as u64);
        let shard = harness.get_vat_id(home).shard();
        if is_home_stopped {
            harness.cluster().stop_shard(shard);
        }
        set_shard_count(&mut harness, 3);
        harness.cluster().start_shard(shard);
        assert_eq!(fill_purses(&mut harness, home), MAX_PURSE_COUNT);
    }
}

#[test]
fn home_with_an_old_cluster_map_sends_a_changed_quota_to_the_added_shard() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_purses", 1);
    let shard = harness.get_vat_id(home).shard();
    harness.crash_shard_of(home);
    harness.run_until_idle();
    harness.cluster().set_known_shard_count(shard, 2);
    harness.crash_shard_of(home);
    set_quota(&mut harness, "max_purses", MAX_PURSE_COUNT as u64);
    set_shard_count(&mut harness, 3);
    assert_eq!(fill_purses(&mut harness, home), MAX_PURSE_COUNT);
}

/// Version 0.2.0 could replace the overrides on the other shards with none.
#[test]
fn first_leader_after_an_update_sends_the_quotas_to_every_shard() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_purses", MAX_PURSE_COUNT as u64);
    harness.run_until_idle();
    let key = tables::create_key(tables::QUOTA_OVERRIDES, harness.get_vat_id(home).0);
    for shard in harness.cluster().shard_ids() {
        harness.cluster().stop_shard(shard);
        let values = &mut harness.cluster().get_state(shard).values;
        values.retain(|key, _| key.table != tables::QUOTA_OVERRIDES || key.parts[0] != 0);
        if shard == ADDED_SHARD {
            values.insert(key, encode_value(&NamedValues::new()));
        }
        harness.cluster().start_shard(shard);
    }
    assert_eq!(fill_purses(&mut harness, home), MAX_PURSE_COUNT);
}

/// Returns the home of an account with [`MAX_PURSE_COUNT`], whose shard alone has not learned of [`ADDED_SHARD`].
fn add_shard_unknown_to_home(harness: &mut Harness, other_account_count: usize) -> Handle {
    set_shard_count(harness, 2);
    harness.crash_all_shards();
    for name in (0..other_account_count).map(|index| format!("other-{index}")) {
        harness.create_account(&name);
        let changes = NamedValues::from([("max_names".into(), 1)]);
        harness.call::<NamedValues>(harness.administration(), "set_quotas", &(name, changes)).unwrap();
    }
    let home = harness.create_account("alice");
    assert_eq!(harness.get_vat_id(home).shard(), ShardId(2));
    set_quota(harness, "max_purses", MAX_PURSE_COUNT as u64);
    [ShardId::ROOT, ADDED_SHARD].into_iter().for_each(|shard| harness.cluster().set_known_shard_count(shard, 3));
    home
}

#[test]
fn quotas_apply_on_an_added_shard_before_the_home_has_learned_of_it() {
    let mut harness = Harness::default();
    let home = add_shard_unknown_to_home(&mut harness, 0);
    assert_eq!(fill_purses(&mut harness, home), MAX_PURSE_COUNT, "the added shard applies the default quotas");
}

#[test]
fn change_of_a_quota_reaches_an_added_shard_that_only_other_shards_know() {
    let mut harness = Harness::default();
    let home = add_shard_unknown_to_home(&mut harness, 0);
    let other_homes = ["bob", "carol", "dave"].map(|name| harness.create_account(name));
    assert!(other_homes.iter().any(|&home| harness.get_vat_id(home).shard() == ADDED_SHARD));
    harness.cluster().stop_shard(ADDED_SHARD);
    let changes = NamedValues::from([("max_purses".into(), 2)]);
    let call = harness.start_call(harness.administration(), "set_quotas", &("alice", changes));
    harness.advance_time(Duration::from_secs(5));
    assert_eq!(harness.poll_reply::<NamedValues>(call), None);
    harness.cluster().start_shard(ADDED_SHARD);
    harness.wait_for_reply::<NamedValues>(call).unwrap();
    assert_eq!(fill_purses(&mut harness, home), 2);
}

#[test]
fn added_shard_confirms_no_vat_or_account_before_it_has_copied_many_quotas() {
    for (seed, creates_account) in (0..6).zip([false, true].into_iter().cycle()) {
        let mut harness = Harness::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let home = add_shard_unknown_to_home(&mut harness, 2050);
        let key = tables::create_key(tables::QUOTA_OVERRIDES, harness.get_vat_id(home).0);
        let root_home = harness.create_account("bob");
        assert_eq!(harness.get_vat_id(root_home).shard(), ShardId::ROOT);
        if seed >= 2 {
            harness.cluster().set_faults(Faults { crash_probability: 0.05, ..Faults::FREQUENT });
        }
        if creates_account {
            let other_homes = ["carol", "dave"].map(|name| harness.create_account(name));
            assert_eq!(harness.get_vat_id(other_homes[1]).shard(), ADDED_SHARD);
        } else {
            let options = SpawnOptions { shard: Some(ADDED_SHARD), ..Default::default() };
            harness.spawn_with_options(root_home, COUNTER, &NoArguments, options).unwrap();
        }
        assert!(harness.cluster().get_state(ADDED_SHARD).values.contains_key(&key), "seed {seed}");
    }
}

#[test]
fn shard_that_is_in_use_starts_vats_while_the_source_of_its_copy_is_stopped() {
    let mut harness = Harness::default();
    let homes = ["alice", "bob", "carol"].map(|name| harness.create_account(name));
    let (source_shard, target_shard) = (ShardId(2), ShardId(3));
    let [source_home, target_home] = [source_shard, target_shard]
        .map(|shard| homes.into_iter().find(|&home| harness.get_vat_id(home).shard() == shard).unwrap());
    for name in (0..1500).map(|index| format!("other-{index}")) {
        harness.create_account(&name);
        let changes = NamedValues::from([("max_names".into(), 1)]);
        harness.call::<NamedValues>(harness.administration(), "set_quotas", &(name, changes)).unwrap();
    }
    let code = ByteString(COUNTER.into());
    let arguments = create_map([("code", &code), ("shard", &target_shard.0)]);
    harness.start_call(source_home, "spawn", &(arguments,));
    // The request follows the first page.
    harness.wait_until("the vat is created", |harness| {
        harness
            .cluster()
            .get_state(target_shard)
            .values
            .keys()
            .any(|key| key.table == tables::VAT_RECORDS)
            .then_some(())
    });
    harness.cluster().stop_shard(source_shard);
    let options = SpawnOptions { shard: Some(target_shard), ..Default::default() };
    harness.spawn_with_options(target_home, COUNTER, &NoArguments, options).unwrap();
}

#[test]
fn default_quotas_apply_on_all_shards_to_accounts_without_their_own() {
    let mut harness = Harness::default();
    let alice = harness.create_account("alice");
    crate::support::set_quota(&mut harness, "max_shard_heap_bytes", 1 << 30);
    let changes = std::collections::BTreeMap::from([("max_shard_heap_bytes", 1)]);
    let quotas: kenvat_shard_state::NamedValues =
        harness.call(harness.administration(), "set_default_quotas", &(changes,)).unwrap();
    assert_eq!(quotas["max_shard_heap_bytes"], 1);
    for name in ["bob", "carol"] {
        let home = harness.create_account(name);
        for shard in (1..=3).map(kenvat_protocol::ShardId) {
            let spawns = [alice, home].map(|home| {
                let options = kenvat_harness::SpawnOptions { shard: Some(shard), ..Default::default() };
                harness.spawn_with_options(home, kenvat_modules::COUNTER, &NoArguments, options).is_ok()
            });
            assert_eq!(spawns, [true, false], "{name} on shard {shard}");
        }
        harness.crash_all_shards();
    }
}

#[test]
fn default_quotas_do_not_apply_to_the_operator() {
    let mut harness = Harness::default();
    let (administration, token) = (harness.administration(), harness.cluster().admin_token());
    let quotas: NamedValues = harness.call(administration, "set_default_quotas", &(NamedValues::new(),)).unwrap();
    let zeros = NamedValues::from_iter(quotas.into_keys().map(|name| (name, 0)));
    harness.call::<NamedValues>(administration, "set_default_quotas", &(zeros,)).unwrap();
    for has_own_override in [false, true] {
        if has_own_override {
            let quotas: NamedValues = harness.call(administration, "set_settlement_retention", &(1 << 24,)).unwrap();
            assert!(quotas["max_sessions"] > 0);
        }
        for _ in 0..2 {
            let administration = harness.open_session(token).unwrap();
            harness.request_token(administration, "export_token", &administration).unwrap();
            harness.crash_all_shards();
        }
    }
    assert_error(harness.try_create_account("alice"), Status::QuotaExceeded, "max_sessions");
}

#[test]
fn added_shard_takes_no_purse_before_it_knows_the_disabled_accounts() {
    for other_account_count in [0, 600] {
        let mut harness = Harness::default();
        let home = add_shard_unknown_to_home(&mut harness, other_account_count);
        set_shard_count(&mut harness, 2);
        let bank = harness.create_account("bank");
        assert_eq!(harness.get_vat_id(bank).shard(), ShardId::ROOT);
        let mint = harness.create_ledger(bank, &LedgerOptions::<Handle>::new("coin", Supply::Units(1))).unwrap();
        assert_eq!(harness.get_vat_id(mint).shard(), ShardId::ROOT);
        let ledger = harness.call(mint, "get_ledger", &NoArguments).unwrap();
        let key = tables::create_key(tables::QUOTA_OVERRIDES, harness.get_vat_id(home).0);
        harness.call::<()>(harness.administration(), "set_account_disabled", &("alice", true)).unwrap();
        harness.run_until_idle();

        let home_shard = harness.get_vat_id(home).shard();
        harness.cluster().stop_shard(home_shard);
        set_shard_count(&mut harness, 3);
        assert!(!harness.cluster().get_state(ADDED_SHARD).values.contains_key(&key));
        harness.cluster().set_faults(Faults::FREQUENT);
        let purse: Handle = harness.call(ledger, "create_purse", &(create_map([("spread", &2)]),)).unwrap();
        assert_eq!(harness.call::<u64>(purse, "get_id", &NoArguments).unwrap() >> 39, 2);
        assert!(harness.cluster().get_state(ADDED_SHARD).values.contains_key(&key));
    }
}
