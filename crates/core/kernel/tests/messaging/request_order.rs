//! A built-in method takes effect before its caller's next call, even if it continues with a request to a kernel.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, Data, Decode, Encode, encode_payload};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, ShardId, SpawnOptions, SpawnedVat, Status};
use kenvat_kernel::KernelOptions;
use kenvat_modules::{COUNTER, REGISTRY};
use kenvat_protocol::versions::{FORMAT_VERSION_5, FormatVersion};
use kenvat_protocol::{CodeHash, Token, tables};

use crate::support::{append_custom_section, assert_error, create_map, get_usage, list_items};

const SMALL_BATCH_BYTES: usize = 16 << 10;

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct Description {
    code_hash: Option<String>,
    details: Option<Details>,
}

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct Details {
    state: String,
}

/// Returns a contract that sends `calls` in one turn to the reference with which it is called. That reference is also the
/// only one that their arguments can contain.
fn build_sender(calls: &[(&str, &dyn Encode)]) -> Vec<u8> {
    const DATA_ADDRESS: usize = 65536;
    const HANDLE_ADDRESS: usize = 1104;
    let (mut data, mut statements) = (Vec::new(), String::new());
    for (method, arguments) in calls {
        let (address, (payload, handles)) = (DATA_ADDRESS + data.len(), encode_payload(*arguments));
        data.extend([method.as_bytes(), &payload].concat());
        let words = [address, method.len(), address + method.len(), payload.len(), HANDLE_ADDRESS, handles.len()];
        for (index, word) in words.into_iter().enumerate() {
            statements += &format!("(i64.store (i32.const {}) (i64.const {word}))", 80 + 8 * index);
        }
        statements += "(drop (call $syscall (i32.const 2) (i32.const 64)))";
    }
    let data = String::from_iter(data.iter().map(|byte| format!("\\{byte:02x}")));
    let text = format!(
        r#"(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
        (memory (export "memory") 4)
        (data (i32.const {DATA_ADDRESS}) "{data}")
        (func (export "kenvat_turn") (param i32)
          (i64.store (i32.const 0) (i64.const 1024))
          (drop (call $syscall (i32.const 1) (i32.const 0)))
          (br_if 0 (i32.ne (i32.load (i32.const 1024)) (i32.const 2)))
          (memory.copy (i32.const 64) (i32.const {HANDLE_ADDRESS}) (i32.const 16))
          {statements})"#
    );
    wat::parse_str(text).unwrap()
}

/// Returns a harness with small batches, a home that is not on the root shard, and an upload whose transfer fills a batch.
fn create_home_with_large_upload() -> (Harness, Handle, String) {
    let kernel = KernelOptions { max_batch_bytes: SMALL_BATCH_BYTES, ..KernelOptions::default() };
    let mut harness = Harness::new(HarnessOptions { kernel, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    assert_eq!(harness.get_vat_id(home).shard(), ShardId(2));
    let module = append_custom_section(COUNTER, "padding", &[0; 4 * SMALL_BATCH_BYTES]);
    let hash = harness.call(home, "upload", &(ByteString(module),)).unwrap();
    (harness, home, hash)
}

fn spawn_upload(harness: &mut Harness, home: Handle, hash: &str, shard: u32) -> kenvat_harness::Result<SpawnedVat> {
    harness.call(home, "spawn", &(create_map([("code", &hash), ("shard", &shard)]),))
}

#[test]
fn module_that_is_removed_and_uploaded_again_behind_a_full_batch_is_kept() {
    let (mut harness, home, large_hash) = create_home_with_large_upload();
    let code = ByteString(build_sender(&[]));
    let hash: String = harness.call(home, "upload", &(&code,)).unwrap();
    let spawn_arguments = (create_map([("code", &large_hash), ("shard", &3_u32)]),);
    let sender = build_sender(&[("spawn", &spawn_arguments), ("remove_upload", &(&hash,)), ("upload", &(&code,))]);
    let sender = harness.spawn(home, &sender, &NoArguments).unwrap().root;
    harness.start_call(sender, "run", &(home,));
    harness.run_until_idle();
    assert_eq!(get_usage(&mut harness, home)["vat_count"], 2);
    (1..=3).for_each(|shard| _ = spawn_upload(&mut harness, home, &hash, shard).unwrap());
}

/// Version 0.2.0 could delete the module of a listed upload.
#[test]
fn upload_without_its_module_fails_only_its_own_use_and_can_be_repeated() {
    for first_shard in [None, Some(2), Some(3)] {
        let mut harness = Harness::default();
        let home = harness.create_account("alice");
        let hash: String = harness.call(home, "upload", &(ByteString(COUNTER.into()),)).unwrap();
        let (shard, lost_tables) =
            (harness.get_vat_id(home).shard(), [tables::UPLOAD_COPIES, tables::MODULE_CODE, tables::MODULE_COUNTS]);
        harness.run_until_idle();
        harness.cluster().stop_shard(shard);
        harness.cluster().get_state(shard).values.retain(|key, _| !lost_tables.contains(&key.table));
        harness.cluster().start_shard(shard);
        if let Some(shard) = first_shard {
            assert_error(spawn_upload(&mut harness, home, &hash, shard), Status::InvalidArgument, "upload it again");
            assert!(list_items::<Data>(&mut harness, home, "list_uploads").is_empty());
            assert_eq!(get_usage(&mut harness, home)["uploaded_bytes"], 0);
        }
        harness.call::<String>(home, "upload", &(ByteString(COUNTER.into()),)).unwrap();
        (1..=3).for_each(|shard| _ = spawn_upload(&mut harness, home, &hash, shard).unwrap());
    }
}

#[test]
fn token_that_is_exported_behind_a_full_batch_is_revoked_by_the_next_rotation() {
    let (mut harness, home, large_hash) = create_home_with_large_upload();
    let token = Token { shard: ShardId(2), secret: [7; 32] };
    let spawn_arguments = (create_map([("code", &large_hash), ("shard", &3_u32)]),);
    let export_arguments = (home, ByteString(token.to_hash().0.into()));
    let sender = build_sender(&[("spawn", &spawn_arguments), ("export_token", &export_arguments)]);
    let options = SpawnOptions { shard: Some(ShardId::ROOT), ..SpawnOptions::default() };
    let sender = harness.spawn_with_options(home, &sender, &NoArguments, options).unwrap().root;
    harness.create_account("bob");
    let root_home = harness.create_account("carol");
    let [sender, shared_home] = [sender, home].map(|reference| harness.share_reference(reference, root_home).unwrap());

    // The contract's calls and the rotation leave the root shard in one packet.
    harness.cluster().set_commits_paused(ShardId::ROOT, true);
    harness.start_call(sender, "run", &(shared_home,));
    harness.advance_time(Duration::from_millis(5));
    let rotation = harness.start_call(harness.administration(), "rotate_token", &("alice", ByteString(vec![8; 32])));
    harness.advance_time(Duration::from_millis(5));
    harness.cluster().set_commits_paused(ShardId::ROOT, false);
    harness.wait_for_reply::<Data>(rotation).unwrap();
    harness.run_until_idle();
    let stored_keys = harness.cluster().get_state(token.shard).values.keys();
    assert_eq!(stored_keys.filter(|key| key.table == tables::TOKENS).count(), 1);
    assert_error(harness.open_session(token), Status::Forbidden, "revoked");
}

fn spawn_remote_registry(harness: &mut Harness, home: Handle) -> Handle {
    let shard = Some(ShardId(harness.get_vat_id(home).shard().0 % 3 + 1));
    harness
        .spawn_with_options(home, REGISTRY, &NoArguments, SpawnOptions { is_upgradable: true, shard })
        .unwrap()
        .control
}

#[test]
fn upgrade_by_hash_is_not_overtaken_while_it_waits_for_its_module() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let control = spawn_remote_registry(&mut harness, home);
    let [first_code, second_code] = ["a", "b"].map(|name| ByteString(append_custom_section(REGISTRY, name, &[])));
    let hash: String = harness.call(home, "upload", &(&first_code,)).unwrap();
    let first_upgrade = harness.start_call(control, "upgrade", &(create_map([("code", &hash)]),));
    let description = harness.start_call(control, "describe", &NoArguments);
    let second_upgrade = harness.start_call(control, "upgrade", &(create_map([("code", &second_code)]),));
    harness.wait_for_reply::<()>(first_upgrade).unwrap();
    assert_eq!(harness.wait_for_reply::<Description>(description).unwrap().details.unwrap().state, "upgrading");
    assert_error(harness.wait_for_reply::<()>(second_upgrade), Status::Overloaded, "already being upgraded");
    assert_eq!(harness.call::<Description>(control, "describe", &NoArguments).unwrap().code_hash, Some(hash));

    let unknown_hash = CodeHash::from_code(&second_code.0).to_string();
    let result = harness.call::<()>(control, "upgrade", &(create_map([("code", &unknown_hash)]),));
    assert_error(result, Status::InvalidArgument, "has not uploaded");
    harness.upgrade_vat(control, &second_code.0).unwrap();
}

#[test]
fn upgrade_by_hash_excludes_others_across_leaders_and_fails_once_another_has_replaced_it() {
    [FORMAT_VERSION_5 - 1, FORMAT_VERSION_5].into_iter().for_each(check_replacement_of_waiting_upgrade);
}

fn check_replacement_of_waiting_upgrade(format_version: FormatVersion) {
    let mut harness = Harness::new(HarnessOptions { format_version, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    let control = spawn_remote_registry(&mut harness, home);
    let control = harness.export_token(home, control).and_then(|token| harness.open_session(token)).unwrap();
    let code = append_custom_section(REGISTRY, "a", &[]);
    let home_shard = harness.get_vat_id(home).shard();
    harness.cluster().stop_shard(home_shard);
    let hash = CodeHash::from_code(REGISTRY).to_string();
    let first_upgrade = harness.start_call(control, "upgrade", &(create_map([("code", &hash)]),));
    harness.advance_time(Duration::from_millis(50));
    harness.crash_shard_of(control);
    assert_error(harness.upgrade_vat(control, &code), Status::Overloaded, "already being upgraded");

    harness.advance_time(Duration::from_secs(3600));
    let second_upgrade = harness.start_call(control, "upgrade", &(create_map([("code", &ByteString(code.clone()))]),));
    harness.advance_time(Duration::from_secs(1));
    // From version 5 on, it passes through the home too.
    let early_result = harness.poll_reply::<()>(second_upgrade);
    assert_eq!(early_result.is_some(), format_version < FORMAT_VERSION_5);
    harness.cluster().start_shard(home_shard);
    early_result.unwrap_or_else(|| harness.wait_for_reply(second_upgrade)).unwrap();
    assert_error(harness.wait_for_reply::<()>(first_upgrade), Status::LimitExceeded, "later upgrade");
    let description: Description = harness.call(control, "describe", &NoArguments).unwrap();
    assert_eq!(description.code_hash, Some(CodeHash::from_code(&code).to_string()));
}

#[test]
fn repeated_removal_is_not_answered_while_another_shard_has_the_token_or_the_path() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let options = SpawnOptions { shard: Some(ShardId::ROOT), ..SpawnOptions::default() };
    let counter = harness.spawn_with_options(home, COUNTER, &NoArguments, options).unwrap().root;
    let hash = ByteString(harness.export_token(home, counter).unwrap().to_hash().0.into());
    harness.call::<String>(home, "publish", &("counter", counter)).unwrap();
    let removals: [(&str, &dyn Encode); 2] = [("revoke_token", &(&hash,)), ("unpublish", &("counter",))];
    for (method, arguments) in removals {
        harness.cluster().stop_shard(ShardId::ROOT);
        let calls = [(); 2].map(|()| harness.start_call(home, method, arguments));
        harness.advance_time(Duration::from_secs(1));
        assert_eq!(calls.map(|call| harness.poll_reply::<()>(call)), [None, None], "{method}");
        harness.crash_shard_of(home);
        harness.cluster().start_shard(ShardId::ROOT);
        harness.wait_for_reply::<()>(calls[0]).unwrap();
        _ = harness.wait_for_reply::<()>(calls[1]);
        assert_error(harness.call::<()>(home, method, arguments), Status::InvalidArgument, "no ");
    }
}
