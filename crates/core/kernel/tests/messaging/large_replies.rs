//! Replies to calls that were admitted earlier are bounded, at the expense of their caller and then of their producer.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, encode_payload};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, Result, ShardId, SpawnOptions, SpawnedVat, Status};
use kenvat_modules::HOSTILE;
use kenvat_protocol::AccountId;
use kenvat_protocol::message::{Message, ReplyTarget};
use kenvat_protocol::session::{EventKind, SessionCredential, SessionKey, SessionRequest, SessionResponse};
use kenvat_protocol::state::StateKey;

use crate::queue_quotas::call_without_confirming;
use crate::support::{assert_error, get_usage, measure_settled_state, set_quota};

use crate::work_limits::collect_responses;

const REPLY_BYTES: usize = 200_000;
/// What is in flight when a stop arrives: a window of 512 KiB, which one reply can overdraw, and another in the session's quota.
const WINDOW_BYTES: usize = (768 << 10) + 2 * REPLY_BYTES;
const HELD_BYTES: usize = 3 << 20;
const QUOTA_BYTES: usize = 4 << 20;

fn create_harness() -> Harness {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = HELD_BYTES as u64;
    Harness::new(options)
}

/// Leaves the results of all contracts only their callers' space.
fn create_harness_without_producer_space() -> Harness {
    create_harness_with_producer_space(0)
}

fn create_harness_with_producer_space(size_bytes: usize) -> Harness {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = HELD_BYTES as u64;
    options.kernel.vats.default_quotas.max_shard_result_bytes = size_bytes as u64;
    Harness::new(options)
}

/// Confirms all events of the session until it has `event_count`, and returns the sizes of the successful replies among them.
fn collect_result_sizes(harness: &mut Harness, credential: SessionCredential, event_count: u64) -> Vec<usize> {
    let mut sizes = Vec::new();
    for _ in 0..1000 {
        let confirmed_event = sizes.len() as u64;
        if confirmed_event == event_count {
            break;
        }
        let request = SessionRequest::Resume {
            credential,
            epoch: Some(0),
            probe_id: 1,
            confirmed_event,
            received_event: confirmed_event,
            is_renewal: false,
        };
        harness.cluster().send_request(credential.session.shard(), request);
        for response in collect_responses(harness, Duration::from_millis(500)) {
            if let SessionResponse::Event { session, event } = response
                && (session, event.index) == (credential.session, sizes.len() as u64 + 1)
            {
                assert!(matches!(event.kind, EventKind::Reply { status: 0, .. }), "{event:?}");
                sizes.push(event.payload.len());
            }
        }
    }
    sizes
}

fn spawn_hostile(harness: &mut Harness, home: Handle, shard: u32) -> SpawnedVat {
    let options = SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
    harness.spawn_with_options(home, HOSTILE, &NoArguments, options).unwrap()
}

/// Answers all withheld calls of `callee` with large results. No such turn may wait.
fn answer_all_calls(harness: &mut Harness, callee: Handle) {
    while harness.call::<usize>(callee, "answer_calls", &(5, REPLY_BYTES)).unwrap() > 0 {
        harness.advance_time(Duration::from_secs(2));
    }
}

/// Calls `target`, and has it answered through `callee`, which is another reference to it. Returns the result's size.
fn request_large_reply(harness: &mut Harness, target: Handle, callee: Handle) -> Result<usize> {
    let call = harness.start_call(target, "withhold_reply", &NoArguments);
    harness.advance_time(Duration::from_millis(100));
    // The callee answers the newest call first.
    harness.call::<usize>(callee, "answer_calls", &(1, REPLY_BYTES))?;
    harness.wait_for_reply::<ByteString>(call).map(|value| value.0.len())
}

#[track_caller]
fn assert_bounded_growth(harness: &mut Harness, initial_bytes: usize) {
    let added_bytes = measure_settled_state(harness).1 - initial_bytes;
    let expected_bytes = QUOTA_BYTES + WINDOW_BYTES + HELD_BYTES;
    assert!(
        (QUOTA_BYTES + HELD_BYTES..expected_bytes + 3 * REPLY_BYTES).contains(&added_bytes),
        "the state grew by {added_bytes} bytes"
    );
}

#[test]
fn colluding_callee_cannot_fill_an_unconfirmed_session() {
    [0, 10 << 20].into_iter().for_each(check_colluding_callee);
}

fn check_colluding_callee(producer_bytes: usize) {
    let mut harness = create_harness_with_producer_space(producer_bytes);
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_session_event_bytes", QUOTA_BYTES as u64);
    let callee = spawn_hostile(&mut harness, bob, 1).root;
    let target = harness.share_reference(callee, alice).unwrap();
    let token = harness.export_token(alice, target).unwrap();
    call_without_confirming(&mut harness, token, SessionKey([0; 16]), ("withhold_reply", &NoArguments), 300, 299);
    let other_root = harness.export_token(bob, callee).and_then(|token| harness.open_session(token)).unwrap();
    let initial_bytes = measure_settled_state(&mut harness).1;
    let calls = [(); 300].map(|()| {
        let call = harness.start_call(other_root, "answer_calls", &(1, REPLY_BYTES));
        harness.advance_time(Duration::from_millis(100));
        call
    });
    // The producer's quota includes what waits within the caller's space.
    assert_bounded_growth(&mut harness, initial_bytes + producer_bytes.saturating_sub(HELD_BYTES));
    assert_eq!(harness.poll_reply::<usize>(calls[299]), None, "the callee cannot save all results");

    let root = harness.open_session(token).unwrap();
    assert_error(harness.call::<()>(root, "withhold_reply", &NoArguments), Status::Overloaded, "are unconsumed");
    assert_eq!(request_large_reply(&mut harness, callee, callee), Ok(REPLY_BYTES));
    // The same sessions still get the large replies of another owner's contracts.
    let carol = harness.create_account("carol");
    let other_callee = spawn_hostile(&mut harness, carol, 1).root;
    let other_target = harness.share_reference(other_callee, alice).unwrap();
    let other_root = harness.export_token(alice, other_target).and_then(|token| harness.open_session(token)).unwrap();
    assert_eq!(request_large_reply(&mut harness, other_root, other_callee), Ok(REPLY_BYTES));

    let token_hash = ByteString(kenvat_protocol::TokenHash::from_secret(&token.secret).0.into());
    harness.call::<()>(alice, "revoke_token", &(token_hash,)).unwrap();
    harness.wait_for_reply::<usize>(calls[299]).unwrap();
    assert_eq!(request_large_reply(&mut harness, target, callee), Ok(REPLY_BYTES));
}

/// `source` stands for the contract whose replies `callee` relays.
#[test]
fn caller_that_consumes_nothing_delays_no_other_result_from_the_same_source() {
    let mut harness = create_harness();
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_session_event_bytes", QUOTA_BYTES as u64);
    let callee = spawn_hostile(&mut harness, bob, 1).root;
    let target = harness.share_reference(callee, alice).unwrap();
    let token = harness.export_token(alice, target).unwrap();
    call_without_confirming(&mut harness, token, SessionKey([0; 16]), ("withhold_reply", &NoArguments), 300, 299);
    let source = harness.export_token(bob, callee).and_then(|token| harness.open_session(token)).unwrap();
    answer_all_calls(&mut harness, source);

    let call = harness.start_call(callee, "withhold_reply", &NoArguments);
    harness.advance_time(Duration::from_millis(100));
    harness.start_call(source, "answer_calls", &(1, 1));
    harness.advance_time(Duration::from_secs(10));
    assert!(harness.poll_reply::<ByteString>(call).is_some(), "another account's result waits");
}

/// As above, once the results exceed their producer's `max_shard_result_bytes` too. See `journal/stops.md`.
#[test]
#[should_panic(expected = "another account's result waits")]
fn known_issue_caller_without_space_delays_no_other_result_of_a_producer_at_its_quota() {
    let mut harness = create_harness_with_producer_space(10 << 20);
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_session_event_bytes", QUOTA_BYTES as u64);
    let callee = spawn_hostile(&mut harness, bob, 1).root;
    let target = harness.share_reference(callee, alice).unwrap();
    let token = harness.export_token(alice, target).unwrap();
    // The callee answers the newest call first.
    let call = harness.start_call(callee, "withhold_reply", &NoArguments);
    harness.run_until_idle();
    call_without_confirming(&mut harness, token, SessionKey([0; 16]), ("withhold_reply", &NoArguments), 300, 299);
    let source = harness.export_token(bob, callee).and_then(|token| harness.open_session(token)).unwrap();
    for _ in 0..300 {
        harness.start_call(source, "answer_calls", &(1, REPLY_BYTES));
        harness.advance_time(Duration::from_millis(100));
    }
    let last_call = harness.start_call(source, "answer_calls", &(1, 1));
    harness.advance_time(Duration::from_secs(60));
    assert_eq!(harness.poll_reply::<usize>(last_call).unwrap_or(Ok(0)), Ok(0));
    assert!(harness.poll_reply::<ByteString>(call).is_some(), "another account's result waits");
}

/// See `journal/stops.md`.
#[test]
#[should_panic(expected = "the results exceed max_session_event_bytes")]
fn known_issue_colluding_callee_never_exceeds_the_quota_of_its_caller() {
    let mut harness = create_harness_without_producer_space();
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_session_event_bytes", QUOTA_BYTES as u64);
    let callee = spawn_hostile(&mut harness, bob, 1).root;
    let target = harness.share_reference(callee, alice).unwrap();
    let token = harness.export_token(alice, target).unwrap();
    call_without_confirming(&mut harness, token, SessionKey([0; 16]), ("withhold_reply", &NoArguments), 50, 49);
    (0..50).for_each(|_| _ = harness.start_call(callee, "answer_calls", &(1, REPLY_BYTES)));
    harness.advance_time(Duration::from_secs(5 * 3600));
    let event_bytes = get_usage(&mut harness, alice)["session_event_bytes"] as usize;
    assert!(
        event_bytes < QUOTA_BYTES + WINDOW_BYTES + 2 * REPLY_BYTES,
        "the results exceed max_session_event_bytes: {event_bytes} bytes"
    );
}

/// The results are 15 times the caller's quota, and 20 times its space at the callee's shard.
#[test]
fn caller_far_beyond_its_quota_gets_every_result() {
    let mut harness = create_harness();
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_session_event_bytes", QUOTA_BYTES as u64);
    let callee = spawn_hostile(&mut harness, bob, 1).root;
    let target = harness.share_reference(callee, alice).unwrap();
    let token = harness.export_token(alice, target).unwrap();
    let credential =
        call_without_confirming(&mut harness, token, SessionKey([0; 16]), ("withhold_reply", &NoArguments), 300, 299);
    answer_all_calls(&mut harness, callee);
    harness.crash_all_shards();
    let event_bytes = get_usage(&mut harness, alice)["session_event_bytes"] as usize;
    assert!(event_bytes < QUOTA_BYTES + WINDOW_BYTES + 2 * REPLY_BYTES, "the session has saved {event_bytes} bytes");

    let sizes = collect_result_sizes(&mut harness, credential, 300);
    assert!(sizes.len() == 300 && sizes.iter().all(|&size_bytes| size_bytes > REPLY_BYTES), "{sizes:?}");
}

/// The client could be waiting for the last result before it confirms any.
#[test]
fn results_arrive_although_neither_their_caller_nor_their_producer_has_space() {
    let mut harness = create_harness_without_producer_space();
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_session_event_bytes", QUOTA_BYTES as u64);
    let callee = spawn_hostile(&mut harness, bob, 1).root;
    let target = harness.share_reference(callee, alice).unwrap();
    let token = harness.export_token(alice, target).unwrap();
    call_without_confirming(&mut harness, token, SessionKey([0; 16]), ("withhold_reply", &NoArguments), 50, 49);
    let calls = [(); 50].map(|()| harness.start_call(callee, "answer_calls", &(1, REPLY_BYTES)));
    harness.advance_time(Duration::from_secs(30));
    assert_eq!(harness.cluster().sum_metric("blocked_vats"), 1);

    harness.advance_time(Duration::from_secs(5 * 3600));
    assert_eq!(harness.poll_reply::<usize>(calls[49]), Some(Ok(0)));
    assert!(get_usage(&mut harness, alice)["session_event_bytes"] as usize > 50 * REPLY_BYTES - (32 << 10));
}

#[test]
fn replies_to_a_suspended_contract_are_bounded_across_failovers() {
    let mut harness = create_harness_without_producer_space();
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_queued_messages", QUOTA_BYTES as u64 / 4096);
    let [caller, callee] = [(alice, 1), (bob, 2)].map(|(home, shard)| spawn_hostile(&mut harness, home, shard).root);
    let target = harness.share_reference(callee, alice).unwrap();
    assert_eq!(harness.call(caller, "send_calls", &(target, 300)), Ok(300));
    let (administration, vat) = (harness.administration(), harness.get_vat_id(caller).0);
    harness.call::<()>(administration, "suspend_vat", &(vat,)).unwrap();
    let other_root = harness.export_token(bob, callee).and_then(|token| harness.open_session(token)).unwrap();
    harness.call::<usize>(callee, "answer_calls", &(1, REPLY_BYTES)).unwrap();
    let initial_bytes = measure_settled_state(&mut harness).1 - REPLY_BYTES;
    for _ in 0..60 {
        harness.start_call(other_root, "answer_calls", &(5, REPLY_BYTES));
        harness.advance_time(Duration::from_millis(100));
        // The last stop is then known only to the queue that waits for it.
        harness.crash_all_shards();
    }
    assert_bounded_growth(&mut harness, initial_bytes);
    for _ in 0..20 {
        assert_eq!(request_large_reply(&mut harness, target, callee), Ok(REPLY_BYTES), "sessions have their own flow");
    }

    let count_turns = |harness: &mut Harness| harness.cluster().get_statuses().next().unwrap().metrics["turns_total"];
    let turn_count = count_turns(&mut harness);
    harness.call::<()>(administration, "resume_vat", &(vat,)).unwrap();
    harness.advance_time(Duration::from_secs(5));
    assert_eq!(get_usage(&mut harness, alice)["queued_reply_bytes"], 0);
    assert_eq!(count_turns(&mut harness) - turn_count, 300, "every call has its one reply");
    assert_eq!(request_large_reply(&mut harness, target, callee), Ok(REPLY_BYTES));
}

/// One of the caller's contracts is suspended, so the callee's results for another wait, and the refusals of its calls behind them.
#[test]
fn refusals_that_wait_behind_results_stop_their_caller() {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = 100_000;
    let mut harness = Harness::new(options);
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    let [caller, suspended_caller, callee] =
        [(alice, 1), (alice, 1), (bob, 2)].map(|(home, shard)| spawn_hostile(&mut harness, home, shard).root);
    let target = harness.share_reference(callee, alice).unwrap();
    for caller in [caller, suspended_caller] {
        assert_eq!(harness.call(caller, "send_calls", &(target, 10)), Ok(10));
        harness.run_until_idle();
    }
    let shared_caller = harness.share_reference(caller, bob).unwrap();
    let (administration, vat) = (harness.administration(), harness.get_vat_id(suspended_caller).0);
    harness.call::<()>(administration, "suspend_vat", &(vat,)).unwrap();
    assert_eq!(harness.call(callee, "answer_calls", &(10, REPLY_BYTES)), Ok(10));
    harness.run_until_idle();
    set_quota(&mut harness, "max_queued_messages", 100);
    set_quota(&mut harness, "max_shard_result_bytes", 100_000);
    answer_all_calls(&mut harness, callee);
    let initial_bytes = harness.cluster().sum_metric("waiting_bytes");
    for _ in 0..100 {
        harness.call::<u64>(shared_caller, "send_calls", &(callee, 100)).unwrap();
        harness.advance_time(Duration::from_millis(200));
    }
    // The limit is the quota and twice `max_waiting_bytes`.
    let added_bytes = harness.cluster().sum_metric("waiting_bytes").saturating_sub(initial_bytes);
    assert!((300_000..400_000).contains(&added_bytes), "the refusals take {added_bytes} bytes");
}

/// Answers 100 calls with large results, and then one with a small result, while the caller's shard is down for 10 s.
fn answer_during_outage(mut harness: Harness) -> Vec<Result<ByteString>> {
    let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
    let [alice_shard, bob_shard] = [alice, bob].map(|home| harness.get_vat_id(home).shard());
    assert_ne!(alice_shard, bob_shard);
    let callee = spawn_hostile(&mut harness, bob, bob_shard.0).root;
    let target = harness.share_reference(callee, alice).unwrap();
    // The callee answers the newest call first.
    let [last_answered_call, calls @ ..] =
        [(); 101].map(|()| harness.start_call(target, "withhold_reply", &NoArguments));
    harness.run_until_idle();
    harness.cluster().stop_shard(alice_shard);
    (0..10).for_each(|_| _ = harness.start_call(callee, "answer_calls", &(10, REPLY_BYTES)));
    harness.advance_time(Duration::from_secs(1));
    harness.cluster().crash_shard(bob_shard);
    harness.start_call(callee, "answer_calls", &(1, 1));
    harness.advance_time(Duration::from_secs(10));
    assert!(harness.cluster().sum_metric("waiting_bytes") >= HELD_BYTES as u64);

    harness.cluster().start_shard(alice_shard);
    harness.wait_for_reply::<ByteString>(last_answered_call).unwrap();
    assert_eq!(harness.cluster().sum_metric("waiting_bytes"), 0);
    calls.map(|call| harness.poll_reply(call).expect("the small reply has overtaken no large one")).into()
}

#[test]
fn burst_of_large_replies_for_an_unavailable_shard_arrives_whole_and_in_order() {
    for result in answer_during_outage(Harness::default()) {
        assert_eq!(result.unwrap().0.len(), REPLY_BYTES);
    }
}

#[test]
fn callee_waits_while_its_results_have_no_space_and_loses_none() {
    for result in answer_during_outage(create_harness_without_producer_space()) {
        assert_eq!(result.unwrap().0.len(), REPLY_BYTES);
    }
}

#[test]
fn unanswered_calls_of_contracts_are_bounded_and_reserve_disk_space() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_pending_calls", 20_000);
    let [first, second, callee] = [1, 1, 2].map(|shard| spawn_hostile(&mut harness, home, shard));
    let send_until_refused = |harness: &mut Harness, caller| {
        let counts = std::iter::repeat_with(|| harness.call::<u64>(caller, "send_calls", &(callee.root, 500)).unwrap());
        counts.take_while(|&count| count > 0).sum::<u64>()
    };
    assert_eq!(send_until_refused(&mut harness, first.root), 20_000);
    harness.crash_all_shards();
    assert_eq!(send_until_refused(&mut harness, second.root), 10_000);
    // The shards of the callers and of the callee each grant 30,000 replies and the heaps, less 8 MiB.
    assert_eq!(get_usage(&mut harness, home)["owed_reply_count"], 30_000 / 64 * 64);
    assert!((17..20).contains(&(harness.cluster().sum_metric("granted_disk_bytes") >> 20)));

    harness.call::<()>(first.control, "delete", &NoArguments).unwrap();
    assert_eq!(get_usage(&mut harness, home)["contract_call_count"], 10_000);
    harness.call::<()>(callee.control, "delete", &NoArguments).unwrap();
    harness.advance_time(Duration::from_secs(10));
    assert!(get_usage(&mut harness, home)["contract_call_count"] < 64, "a smaller change is not saved");
    assert_eq!(harness.cluster().sum_metric("granted_disk_bytes"), 0);
}

#[test]
fn replies_that_version_1_has_held_arrive_before_later_messages() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let callee = spawn_hostile(&mut harness, home, 1).root;
    // The callee answers the newest call first.
    let calls = [(); 21].map(|()| harness.start_call(callee, "withhold_reply", &NoArguments));
    let expected_record_count = measure_settled_state(&mut harness).0;
    let (sender, account) = (harness.get_vat_id(callee), AccountId(harness.get_vat_id(home).0));
    harness.cluster().stop_shard(ShardId(1));
    let state = &mut harness.cluster().get_state(ShardId(1)).values;
    for (index, call) in (0..).zip(&calls[..20]) {
        let (mut encoded, target) = (Vec::new(), ReplyTarget { vat: call.session, call_id: call.sequence, account });
        let payload = encode_payload(&ByteString(vec![index as u8; REPLY_BYTES])).0;
        Message::new_reply(sender, account, target, Status::Ok, payload.into()).encode(&mut encoded);
        state.insert(StateKey::new(38, [1, index, 0]), encoded);
    }
    state.extend([36, 37, 48].map(|table| (StateKey::new(table, [1, 2, 3]), vec![0; 5])));
    harness.cluster().start_shard(ShardId(1));

    harness.start_call(callee, "answer_calls", &(1, 1));
    harness.wait_for_reply::<ByteString>(calls[20]).unwrap();
    for (index, &call) in (0..).zip(&calls[..20]) {
        assert_eq!(harness.poll_reply(call), Some(Ok(ByteString(vec![index; REPLY_BYTES]))));
    }
    assert_eq!(measure_settled_state(&mut harness).0, expected_record_count);
}

#[test]
fn idle_session_is_charged_for_no_answered_call_or_confirmed_event() {
    let mut harness = create_harness();
    let home = harness.create_account("alice");
    let callee = spawn_hostile(&mut harness, home, 2).root;
    let token = harness.export_token(home, callee).unwrap();
    let targets = [(); 2].map(|()| harness.open_session(token).unwrap());
    // A large reply charges the first session while 20 calls are pending.
    let mut calls = Vec::from_iter((0..20).map(|_| harness.start_call(targets[0], "withhold_reply", &NoArguments)));
    assert_eq!(request_large_reply(&mut harness, targets[0], callee), Ok(REPLY_BYTES));
    // The 32nd reply charges the second session while replies are unconfirmed.
    calls.extend((0..32).map(|_| harness.start_call(targets[1], "withhold_reply", &NoArguments)));
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(harness.call(callee, "answer_calls", &(calls.len(), 10)), Ok(0));
    calls.into_iter().for_each(|call| _ = harness.wait_for_reply::<ByteString>(call).unwrap());
    harness.advance_time(Duration::from_secs(10));
    harness.crash_all_shards();
    let usage = get_usage(&mut harness, home);
    assert_eq!((usage["pending_call_count"], usage["session_event_bytes"]), (0, 0));
}
