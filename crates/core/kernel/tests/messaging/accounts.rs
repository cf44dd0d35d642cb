//! Accounts, tokens, quotas and usage.

mod registry;

use std::collections::BTreeSet;

use kenvat_harness::interface::{ByteString, Decode, Encode};
use kenvat_harness::{Handle, Harness, NoArguments, SpawnedVat, Status};
use kenvat_modules::{REGISTRY, SEQUENCE_CHECKER};
use kenvat_protocol::cluster::AdminToken;
use kenvat_protocol::{ShardId, Token, tables};
use kenvat_shard_state::NamedValues;

use crate::support::{
    UsageReport, assert_error, create_map, get_counts, get_usage, list_items, set_quota, spawn_checker,
};

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct Account {
    account: u64,
    name: String,
    shard: u32,
}

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct ListedToken {
    token_hash: String,
}

#[test]
fn accounts_have_unique_names_and_spread_over_the_shards() {
    let mut harness = Harness::default();
    let administration = harness.administration();
    let homes = ["a", "b", "c"].map(|name| harness.create_account(name));
    let accounts: Vec<Account> = list_items(&mut harness, administration, "list_accounts");
    assert_eq!(accounts.iter().map(|account| account.shard).collect::<BTreeSet<_>>(), [1, 2, 3].into());
    let own_account: Account = harness.call(homes[1], "get_account", &NoArguments).unwrap();
    let found_account: Account = harness.call(administration, "find_account", &("b",)).unwrap();
    assert_eq!((own_account.account, own_account.name.as_str()), (found_account.account, "b"));
    assert!(harness.call::<Option<Account>>(administration, "find_account", &("d",)).unwrap().is_none());
    assert_error(harness.request_token(administration, "create_account", &"a"), Status::InvalidArgument, "already");
    assert_error(harness.request_token(homes[0], "create_account", &"d"), Status::UnknownMethod, "spawn({code");
}

#[test]
fn revocation_ends_sessions_even_if_the_hash_is_exported_again() {
    let mut harness = Harness::default();
    let (home, other_home) = (harness.create_account("alice"), harness.create_account("bob"));
    let checker = spawn_checker(&mut harness, home, 1).root;
    let token = harness.export_token(home, checker).unwrap();
    let hash = ByteString(token.to_hash().0.into());
    let roots: Vec<Handle> = (0..300).map(|_| harness.open_session(token).unwrap()).collect();
    assert_error(harness.call::<()>(other_home, "revoke_token", &(&hash,)), Status::InvalidArgument, "no token");
    get_counts(&mut harness, roots[299]);

    harness.start_call(home, "revoke_token", &(&hash,));
    harness.call::<NamedValues>(home, "export_token", &(checker, &hash)).unwrap();
    harness.crash_all_shards();
    assert_error(harness.call::<()>(roots[299], "get_counts", &NoArguments), Status::Abandoned, "revoked");
    harness.run_until_idle();
    assert_eq!(get_usage(&mut harness, home)["session_count"], 1);
    let root = harness.open_session(token).unwrap();
    get_counts(&mut harness, root);
}

#[test]
fn token_hash_of_another_account_cannot_be_taken_over() {
    let mut harness = Harness::default();
    let (home, other_home) = (harness.create_account("alice"), harness.create_account("bob"));
    let token = harness.export_token(home, home).unwrap();
    let (hash, checker) =
        (ByteString(token.to_hash().0.into()), spawn_checker(&mut harness, other_home, token.shard.0));
    assert_error(
        harness.call::<()>(other_home, "export_token", &(checker.root, &hash)),
        Status::InvalidArgument,
        "in use",
    );
    harness.run_until_idle();
    assert_error(harness.call::<()>(other_home, "revoke_token", &(&hash,)), Status::InvalidArgument, "no token");
    let root = harness.open_session(token).unwrap();
    assert_eq!(harness.get_vat_id(root), harness.get_vat_id(home));
}

#[test]
fn rotation_revokes_every_token_of_the_home_and_no_other() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let checker = spawn_checker(&mut harness, home, 1).root;
    let narrowed_home = harness.attenuate(home, Some(&["spawn"]), None).unwrap();
    let [home_token, checker_token] =
        [narrowed_home, checker].map(|target| harness.export_token(home, target).unwrap());

    let new_token = harness.request_token(harness.administration(), "rotate_token", &"alice").unwrap();
    assert_error(harness.call::<()>(home, "get_account", &NoArguments), Status::Abandoned, "revoked");
    assert_error(harness.open_session(home_token), Status::Forbidden, "revoked");
    harness.open_session(checker_token).unwrap();
    let new_home = harness.open_session(new_token).unwrap();
    let tokens: Vec<ListedToken> = list_items(&mut harness, new_home, "list_tokens");
    let expected_hashes = [new_token, checker_token].map(|token| hex::encode(token.to_hash().0));
    assert_eq!(tokens.into_iter().map(|token| token.token_hash).collect::<BTreeSet<_>>(), expected_hashes.into());
}

#[test]
fn root_leader_with_an_old_map_refuses_the_replaced_admin_token() {
    let mut harness = Harness::default();
    let old_token = harness.cluster().admin_token();
    let new_token = Token { secret: [7; 32], ..old_token };
    for (generation, token) in [(1, new_token), (0, old_token)] {
        harness.cluster().set_admin_token(AdminToken { generation, hash: token.to_hash() });
        harness.cluster().crash_shard(ShardId::ROOT);
        assert_error(harness.open_session(old_token), Status::Forbidden, "revoked");
        harness.open_session(new_token).unwrap();
    }
}

#[test]
fn usage_is_summed_over_the_shards() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    (1..=3).for_each(|shard| _ = spawn_checker(&mut harness, home, shard));
    let account = harness.get_vat_id(home).0;
    let UsageReport { usage, quotas } = harness.call(harness.administration(), "get_usage", &(account,)).unwrap();
    assert_eq!((usage["vat_count"], usage["turn_count"], usage["token_count"]), (3, 3, 1));
    assert!(quotas.contains_key("max_turn_fuel") && quotas.contains_key("max_sessions"));
}

#[test]
fn quotas_refuse_growth_until_something_is_freed() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let checker = spawn_checker(&mut harness, home, 1);
    let token = harness.export_token(home, checker.root).unwrap();
    let root = harness.open_session(token).unwrap();
    harness.call::<()>(home, "set_reference", &("first", home)).unwrap();
    for name in ["max_vats", "max_sessions", "max_tokens", "max_names", "max_uploaded_bytes"] {
        set_quota(&mut harness, name, 1);
    }
    harness.crash_all_shards();
    assert_error(harness.spawn(home, SEQUENCE_CHECKER, &NoArguments), Status::QuotaExceeded, "max_vats");
    assert_error(harness.spawn(home, REGISTRY, &NoArguments), Status::QuotaExceeded, "max_uploaded_bytes");
    assert_error(harness.open_session(token), Status::QuotaExceeded, "max_sessions");
    assert_error(harness.export_token(home, home), Status::QuotaExceeded, "max_tokens");
    assert_error(harness.call::<String>(home, "publish", &("second", home)), Status::QuotaExceeded, "max_names");

    harness.close_session(root);
    harness.open_session(token).unwrap();
    harness.call::<()>(home, "remove_reference", &("first",)).unwrap();
    harness.call::<()>(home, "set_reference", &("second", home)).unwrap();
    harness.call::<()>(checker.control, "delete", &NoArguments).unwrap();
    assert_error(harness.call::<()>(checker.control, "delete", &NoArguments), Status::VatDeleted, "deleted");
    set_quota(&mut harness, "max_turn_fuel", 1);
    assert_error(harness.spawn(home, SEQUENCE_CHECKER, &NoArguments), Status::TurnFailed, "fuel");
    set_quota(&mut harness, "max_turn_fuel", 10_000_000);
    spawn_checker(&mut harness, home, 3);
    assert_error(harness.spawn(home, SEQUENCE_CHECKER, &NoArguments), Status::QuotaExceeded, "max_vats");

    let changes = NamedValues::from([("max_vat".into(), 1)]);
    let result = harness.call::<()>(harness.administration(), "set_quotas", &("alice", changes));
    assert_error(result, Status::InvalidArgument, "max_vats");
}

#[test]
fn used_token_hash_creates_no_account() {
    let mut harness = Harness::default();
    let (administration, hash) = (harness.administration(), ByteString(vec![1; 32]));
    // A hash is unique per shard, so three accounts use it on all shards.
    for name in ["a", "b", "c"] {
        harness.call::<Account>(administration, "create_account", &(name, &hash)).unwrap();
    }
    for _ in 0..3 {
        let result = harness.call::<Account>(administration, "create_account", &("d", &hash));
        assert_error(result, Status::InvalidArgument, "in use");
        assert!(harness.call::<Option<Account>>(administration, "find_account", &("d",)).unwrap().is_none());
    }
    harness.create_account("d");
}

#[test]
fn modules_of_vats_count_towards_a_quota_until_they_are_deleted() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_shard_module_bytes", REGISTRY.len() as u64 * 3 / 2);
    let [first_code, second_code] = [b'a', b'b'].map(|name| ByteString([REGISTRY, &[0, 2, 1, name]].concat()));
    let spawn_vat = |harness: &mut Harness, code: &dyn Encode| {
        let options = create_map([("code", code), ("shard", &1_u32), ("upgradable", &true)]);
        harness.call::<SpawnedVat>(home, "spawn", &(options,))
    };
    let vats = [(); 2].map(|()| spawn_vat(&mut harness, &first_code).unwrap());
    harness.crash_all_shards();
    assert_error(spawn_vat(&mut harness, &second_code), Status::QuotaExceeded, "max_shard_module_bytes");
    let result = harness.call::<()>(vats[0].control, "upgrade", &(create_map([("code", &second_code)]),));
    assert_error(result, Status::QuotaExceeded, "max_shard_module_bytes");
    let hash: String = harness.call(home, "upload", &(&second_code,)).unwrap();
    assert_error(spawn_vat(&mut harness, &hash), Status::QuotaExceeded, "max_shard_module_bytes");
    assert_eq!(get_usage(&mut harness, home)["module_bytes"], first_code.0.len() as u64);

    vats.iter().for_each(|vat| harness.call(vat.control, "delete", &NoArguments).unwrap());
    assert_eq!(get_usage(&mut harness, home)["module_bytes"], 0);
    spawn_vat(&mut harness, &hash).unwrap();
    harness.call::<()>(home, "remove_upload", &(&hash,)).unwrap();
    assert_error(spawn_vat(&mut harness, &first_code), Status::QuotaExceeded, "max_shard_module_bytes");
}

#[test]
fn owner_and_operator_open_sessions_on_a_nearly_full_disk_despite_their_earlier_ones() {
    let mut harness = Harness::default();
    let owner_token = harness.request_token(harness.administration(), "create_account", &"alice").unwrap();
    let tokens = [owner_token, harness.cluster().admin_token()];
    let open_sessions =
        |harness: &mut Harness, token| Vec::from_iter((0..200).filter_map(|_| harness.open_session(token).ok()));
    for _ in 0..2 {
        harness.cluster().set_spare_disk_bytes(None);
        assert_eq!(tokens.map(|token| open_sessions(&mut harness, token).len()), [200, 200]);
        harness.cluster().set_spare_disk_bytes(Some(0));
        for _ in 0..2 {
            let sessions = tokens.map(|token| open_sessions(&mut harness, token));
            assert_eq!(sessions.each_ref().map(Vec::len), [8, 200]);
            sessions.into_iter().flatten().for_each(|session| harness.close_session(session));
            harness.run_until_idle();
        }
    }
}

#[test]
fn refusal_of_a_session_names_the_nearly_full_disk_that_lowered_its_quota() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let token = harness.export_token(home, home).unwrap();
    harness.cluster().set_spare_disk_bytes(Some(0));
    let result = (0..1000).map(|_| harness.open_session(token)).find(Result::is_err).unwrap();
    assert_error(result, Status::QuotaExceeded, "lowered from 200000 because a disk of the shard is nearly full");
}

#[test]
fn root_shard_that_has_lost_accounts_gives_their_homes_to_no_new_account() {
    let mut harness = Harness::default();
    let administration = harness.administration();
    let homes = ["alice", "bob"].map(|name| harness.create_account(name));
    harness.cluster().stop_shard(ShardId::ROOT);
    let lost_tables = [tables::ACCOUNT_COUNT, tables::ACCOUNT_NAMES];
    harness.cluster().get_state(ShardId::ROOT).values.retain(|key, _| !lost_tables.contains(&key.table));
    harness.cluster().start_shard(ShardId::ROOT);

    assert_error(harness.request_token(administration, "create_account", &"alice"), Status::InvalidArgument, "already");
    let new_home = harness.create_account("carol");
    for (home, name) in homes.into_iter().zip(["alice", "bob"]).chain([(new_home, "carol")]) {
        let own_account: Account = harness.call(home, "get_account", &NoArguments).unwrap();
        let found_account: Account = harness.call(administration, "find_account", &(name,)).unwrap();
        assert_eq!((own_account.name.as_str(), own_account.account), (name, found_account.account));
    }
}

#[test]
fn failover_loses_no_counter_of_an_idle_shard_and_none_that_was_reported() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let counter = harness.spawn(home, kenvat_modules::COUNTER, &NoArguments).unwrap().root;
    let mut expected_count = get_usage(&mut harness, home)["turn_count"];
    for is_reported in [false, true] {
        (0..20).for_each(|_| _ = harness.call::<u64>(counter, "add", &(1,)).unwrap());
        expected_count += 20;
        if is_reported {
            assert_eq!(get_usage(&mut harness, home)["turn_count"], expected_count);
        } else {
            harness.advance_time(std::time::Duration::from_secs(11));
        }
        harness.crash_all_shards();
        assert_eq!(get_usage(&mut harness, home)["turn_count"], expected_count, "is_reported {is_reported}");
    }
}
