//! Calls to a contract whose upgrade fetches its module from the home's shard.

use std::time::Duration;

use kenvat_harness::interface::ByteString;
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, PendingCall, ShardId, SpawnOptions, Status};
use kenvat_modules::REGISTRY;
use kenvat_protocol::versions::{FORMAT_VERSION_5, FormatVersion};

use crate::support::{append_custom_section, assert_error, create_map};

/// Returns an upgrade that waits for the home's shard, which is stopped, a later call, and the new module's hash.
fn start_upgrade(harness: &mut Harness) -> (ShardId, PendingCall, PendingCall, String) {
    let home = harness.create_account("alice");
    let home_shard = harness.get_vat_id(home).shard();
    let options = SpawnOptions { shard: Some(ShardId(home_shard.0 % 3 + 1)), is_upgradable: true };
    let vat = harness.spawn_with_options(home, REGISTRY, &NoArguments, options).unwrap();
    let hash: String =
        harness.call(home, "upload", &(ByteString(append_custom_section(REGISTRY, "new", &[])),)).unwrap();
    let [control, root]: [Handle; 2] = [vat.control, vat.root]
        .map(|reference| harness.export_token(home, reference).and_then(|token| harness.open_session(token)).unwrap());
    harness.run_until_idle();
    harness.cluster().stop_shard(home_shard);
    let upgrade = harness.start_call(control, "upgrade", &(create_map([("code", &hash)]),));
    harness.advance_time(Duration::from_millis(100));
    (home_shard, upgrade, harness.start_call(root, kenvat_protocol::abi::ATTEST_METHOD, &NoArguments), hash)
}

#[derive(kenvat_harness::interface::Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct Attestation {
    code_hash: String,
}

#[test]
fn calls_wait_for_the_new_code_while_its_module_is_fetched() {
    for has_failover in [false, true] {
        let mut harness = Harness::default();
        let (home_shard, upgrade, call, hash) = start_upgrade(&mut harness);
        harness.advance_time(Duration::from_secs(1));
        if has_failover {
            harness.cluster().crash_shard(ShardId(home_shard.0 % 3 + 1));
            harness.advance_time(Duration::from_secs(1));
        }
        harness.cluster().start_shard(home_shard);
        assert_eq!(harness.wait_for_reply::<Attestation>(call).unwrap().code_hash, hash);
        harness.wait_for_reply::<()>(upgrade).unwrap();
    }
}

#[test]
fn upgrade_by_hash_is_refused_while_an_inline_one_runs() {
    [FORMAT_VERSION_5 - 1, FORMAT_VERSION_5].into_iter().for_each(check_exclusion_by_inline_upgrade);
}

fn check_exclusion_by_inline_upgrade(format_version: FormatVersion) {
    let mut harness = Harness::new(HarnessOptions { format_version, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    let home_shard = harness.get_vat_id(home).shard();
    let options = SpawnOptions { shard: Some(ShardId(home_shard.0 % 3 + 1)), is_upgradable: true };
    let vat = harness.spawn_with_options(home, REGISTRY, &NoArguments, options).unwrap();
    let hash: String = harness.call(home, "upload", &(ByteString(REGISTRY.into()),)).unwrap();
    let control = harness.export_token(home, vat.control).and_then(|token| harness.open_session(token)).unwrap();
    // The first upgrade then ends before the module of the second can arrive.
    harness.cluster().set_commits_paused(home_shard, true);
    let module = ByteString(append_custom_section(REGISTRY, "new", &[]));
    let first_upgrade = harness.start_call(control, "upgrade", &(create_map([("code", &module)]),));
    let second_upgrade = harness.start_call(control, "upgrade", &(create_map([("code", &hash)]),));
    // From version 5 on, the first passes through the home too.
    harness.advance_time(Duration::from_millis(100));
    harness.cluster().set_commits_paused(home_shard, format_version < FORMAT_VERSION_5);
    harness.wait_for_reply::<()>(first_upgrade).unwrap();
    harness.cluster().set_commits_paused(home_shard, false);
    assert_error(harness.wait_for_reply::<()>(second_upgrade), Status::Overloaded, "already being upgraded");
}

#[test]
fn unavailable_module_holds_calls_only_for_a_while() {
    let mut harness = Harness::default();
    let (home_shard, upgrade, call, hash) = start_upgrade(&mut harness);
    assert_ne!(harness.wait_for_reply::<Attestation>(call).unwrap().code_hash, hash);
    harness.cluster().start_shard(home_shard);
    harness.wait_for_reply::<()>(upgrade).unwrap();
}
