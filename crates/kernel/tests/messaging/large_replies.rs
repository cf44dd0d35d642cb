//! Small calls with large replies that their caller never consumes, while only the caller's disk is nearly full.

use std::time::Duration;

use kenvat_harness::interface::ByteString;
use kenvat_harness::{Handle, Harness, NoArguments, ShardId, SpawnOptions, Status};
use kenvat_modules::{HOSTILE, REGISTRY};
use kenvat_protocol::session::SessionKey;

use crate::support::{assert_error, call_without_confirming, get_usage};

const CALLER_SHARD: ShardId = ShardId(1);
const CALL_COUNT: u64 = 1_500;
/// Leaves 16 MiB above the reserve.
const DISK_BYTES: u64 = 144 << 20;

/// Handlers of a call for [`spawn_responder`].
const REPLY_AT_ONCE: &str = "(call $send_reply (i64.load (i32.const 1048)))";
const REPLY_IN_LONG_TURN: &str = "(local.set 0 (i32.const 200000))
    (loop $spin (br_if $spin (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))
    (call $send_reply (i64.load (i32.const 1048)))";
const REPLY_IN_TIMER_TURN: &str = "(i64.store (i32.const 0) (i64.load (i32.const 1048)))
    (drop (call $syscall (i32.const 5) (i32.const 0)))";

/// Spawns a contract of a new account that answers each call with 100 kB, and shares it with `caller_home`.
fn spawn_responder(harness: &mut Harness, caller_home: Handle, shard: u32, call_handler: &str) -> Handle {
    let slot_kind = kenvat_protocol::abi::Handle::SLOT;
    // The input header is at address 1024. A timer's id is the slot of a right to reply.
    let text = format!(
        r#"(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
        (memory (export "memory") 3)
        (func $send_reply (param $slot i64)
          (i64.store (i32.const 128) (i64.const {slot_kind}))
          (i64.store (i32.const 136) (local.get $slot))
          (i64.store (i32.const 160) (i64.const 100000))
          (drop (call $syscall (i32.const 3) (i32.const 128))))
        (func (export "kenvat_turn") (param i32)
          (i64.store (i32.const 0) (i64.const 1024))
          (drop (call $syscall (i32.const 1) (i32.const 0)))
          (if (i32.eq (i32.load (i32.const 1024)) (i32.const 2)) (then {call_handler}))
          (if (i32.eq (i32.load (i32.const 1024)) (i32.const 4)) (then (call $send_reply (i64.load (i32.const 1032))))))"#
    );
    let (home, module) = (harness.create_account("bob"), wat::parse_str(text).unwrap());
    let options = SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
    let responder = harness.spawn_with_options(home, &module, &NoArguments, options).unwrap().root;
    harness.share_reference(responder, caller_home).unwrap()
}

/// Runs for 20 s while reporting what the state of [`CALLER_SHARD`] leaves of its disk.
#[track_caller]
fn assert_replies_stop_at_reserve(harness: &mut Harness) {
    let cluster = harness.cluster();
    let (deadline, mut used_bytes) = (cluster.clock().now + Duration::from_secs(20), 0);
    while cluster.clock().now < deadline {
        used_bytes = cluster.get_state(CALLER_SHARD).values.values().map(|value| value.len() as u64).sum();
        cluster.set_shard_spare_disk_bytes(CALLER_SHARD, Some(DISK_BYTES.saturating_sub(used_bytes)));
        cluster.run_step(deadline);
    }
    // The margin covers the first round trip, the interval between notices, and the backlog.
    assert!((15 << 20..64 << 20).contains(&used_bytes), "{used_bytes} bytes are saved");
}

#[test]
fn unconfirmed_replies_stop_at_the_reserve() {
    for (shard, call_handler) in
        [(1, REPLY_AT_ONCE), (2, REPLY_AT_ONCE), (2, REPLY_IN_LONG_TURN), (2, REPLY_IN_TIMER_TURN)]
    {
        let mut harness = Harness::default();
        let home = harness.create_account("alice");
        let responder = spawn_responder(&mut harness, home, shard, call_handler);
        // A session is on the shard of its token's target.
        let options = SpawnOptions { shard: Some(CALLER_SHARD), ..SpawnOptions::default() };
        let registry = harness.spawn_with_options(home, REGISTRY, &NoArguments, options).unwrap().root;
        harness.call::<()>(registry, "put", &("key", ByteString(Vec::new()), vec![responder])).unwrap();
        let token = harness.export_token(home, registry).unwrap();
        assert_eq!(token.shard, CALLER_SHARD);
        call_without_confirming(&mut harness, token, SessionKey([0; 16]), CALL_COUNT, CALL_COUNT);
        assert_replies_stop_at_reserve(&mut harness);
        assert_eq!(harness.cluster().sum_metric("long_turns_total") > 0, call_handler == REPLY_IN_LONG_TURN);
        assert_eq!(get_usage(&mut harness, home)["pending_call_count"] >= 32, call_handler == REPLY_IN_TIMER_TURN);
    }
}

#[test]
fn replies_to_a_stalled_contract_stop_at_the_reserve() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let responder = spawn_responder(&mut harness, home, 2, REPLY_AT_ONCE);
    let options = SpawnOptions { shard: Some(CALLER_SHARD), ..SpawnOptions::default() };
    let caller = harness.spawn_with_options(home, HOSTILE, &NoArguments, options).unwrap();
    harness.call::<()>(caller.root, "start_behavior", &("unanswered_calls", 30_000, responder, responder)).unwrap();
    harness.cluster().stop_shard(ShardId(2));
    harness.advance_time(Duration::from_secs(1));
    let (administration, vat) = (harness.administration(), harness.get_vat_id(caller.root).0);
    harness.call::<()>(administration, "suspend_vat", &(vat,)).unwrap();
    harness.cluster().start_shard(ShardId(2));
    assert_replies_stop_at_reserve(&mut harness);
}

#[test]
fn reply_of_a_later_turn_is_sent_once_space_is_freed() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let responder = spawn_responder(&mut harness, home, 1, REPLY_IN_TIMER_TURN);
    let token = harness.export_token(home, responder).unwrap();
    harness.cluster().set_spare_disk_bytes(Some(0));
    call_without_confirming(&mut harness, token, SessionKey([0; 16]), 10, 10);
    for expected_reply_count in [0, 10] {
        harness.advance_time(Duration::from_secs(5));
        assert_eq!(get_usage(&mut harness, home)["session_event_bytes"] / 100_000, expected_reply_count);
        harness.cluster().set_spare_disk_bytes(None);
    }
}

#[test]
fn large_result_of_a_built_in_object_is_refused() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    (0..200).for_each(|_| _ = harness.export_token(home, home).unwrap());
    harness.cluster().set_spare_disk_bytes(Some(0));
    assert_error(harness.call::<()>(home, "list_tokens", &NoArguments), Status::Overloaded, "nearly full");
}
