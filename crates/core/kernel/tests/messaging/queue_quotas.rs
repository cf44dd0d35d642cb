//! The quotas on what waits: a session's replies, and the messages in inboxes.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, Decode, Encode, encode_payload};
use kenvat_harness::{Handle, Harness, NoArguments, ShardId, SpawnOptions, Status};
use kenvat_modules::{HOSTILE, REGISTRY};
use kenvat_protocol::Token;
use kenvat_protocol::session::{
    Command, EventKind, ROOT_SLOT, SessionCredential, SessionKey, SessionRequest, SessionResponse,
};

use crate::support::{
    Counts, assert_error, create_map, get_counts, get_usage, measure_settled_state, set_quota, spawn_checker,
};
use crate::work_limits::collect_responses;

const VALUE_BYTES: usize = 100_000;

type Entry = Option<(ByteString, Vec<Handle>)>;

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct SpawnedRoot {
    root: Handle,
}

/// Returns a registry whose `get("key")` has a large reply. It is not on the shard of `home`.
fn spawn_registry(harness: &mut Harness, home: Handle) -> Handle {
    let shard = Some(ShardId(harness.get_vat_id(home).shard().0 % 3 + 1));
    let options = SpawnOptions { shard, ..SpawnOptions::default() };
    let registry = harness.spawn_with_options(home, REGISTRY, &NoArguments, options).unwrap().root;
    harness.call::<()>(registry, "put", &("key", ByteString(vec![7; VALUE_BYTES]), Vec::<Handle>::new())).unwrap();
    registry
}

/// Calls `method` from a new session that never confirms an event. A reference in a reply becomes the target.
pub fn call_without_confirming(
    harness: &mut Harness,
    token: Token,
    key: SessionKey,
    (method, arguments): (&str, &impl Encode),
    call_count: u64,
    burst_length: u64,
) -> SessionCredential {
    let send_request = |harness: &mut Harness, request| {
        let cluster = harness.cluster();
        let deadline = cluster.clock().now + Duration::from_millis(200);
        cluster.send_request(token.shard, request);
        while cluster.clock().now < deadline {
            cluster.run_step(deadline);
        }
        std::iter::from_fn(|| cluster.poll_response()).collect::<Vec<_>>()
    };
    let request = SessionRequest::Open { request_id: 1, token_secret: token.secret, key, idle_timeout_ms: None };
    let Some(SessionResponse::Opened { session, .. }) = send_request(harness, request).pop() else {
        panic!("the session did not open");
    };
    let mut target_slot = ROOT_SLOT;
    for sequence in 1..=call_count {
        let (method, payload) = (method.into(), encode_payload(arguments).0.into());
        let command = Command::Call { target_slot, method, payload, handles: Default::default(), is_urgent: false };
        let credential = SessionCredential { session, key };
        let request = SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event: 0, command };
        if !(sequence - 1).is_multiple_of(burst_length) {
            harness.cluster().send_request(token.shard, request);
            continue;
        }
        for response in send_request(harness, request) {
            if let SessionResponse::Event { event, .. } = response {
                target_slot = event.references.first().map_or(target_slot, |reference| reference.slot);
            }
        }
    }
    SessionCredential { session, key }
}

#[test]
fn replies_beyond_the_event_quota_are_all_delivered() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let registry = spawn_registry(&mut harness, home);
    set_quota(&mut harness, "max_session_event_bytes", VALUE_BYTES as u64 * 2);
    for call in [(); 50].map(|()| harness.start_call(registry, "get", &("key",))) {
        assert_eq!(harness.wait_for_reply::<Entry>(call).unwrap().unwrap().0.0, [7; VALUE_BYTES]);
    }
}

#[test]
fn more_sessions_gain_no_event_quota() {
    const SESSION_COUNT: u8 = 4;
    const QUOTA_BYTES: u64 = 1_000_000;
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let registry = spawn_registry(&mut harness, home);
    let token = harness.export_token(home, registry).unwrap();
    // A delegated token gets half.
    set_quota(&mut harness, "max_session_event_bytes", 2 * QUOTA_BYTES);
    for index in 0..SESSION_COUNT {
        call_without_confirming(&mut harness, token, SessionKey([index; 16]), ("get", &("key",)), 30, 1);
        harness.crash_all_shards();
    }
    let event_bytes = get_usage(&mut harness, home)["session_event_bytes"];
    let max_event_bytes = QUOTA_BYTES + u64::from(SESSION_COUNT) * VALUE_BYTES as u64;
    assert!((QUOTA_BYTES..max_event_bytes).contains(&event_bytes), "{event_bytes} bytes are saved");

    let root = harness.open_session(token).unwrap();
    (0..3).for_each(|_| assert!(harness.call::<Entry>(root, "get", &("key",)).unwrap().is_some()));
    let token_hash = ByteString(kenvat_protocol::TokenHash::from_secret(&token.secret).0.into());
    harness.call::<()>(home, "revoke_token", &(token_hash,)).unwrap();
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(get_usage(&mut harness, home)["session_event_bytes"], 0);
}

#[test]
fn replies_to_admitted_calls_do_not_fill_a_nearly_full_disk() {
    const CALL_COUNT: u64 = 1_500;
    // The session is on shard 1.
    for shard in [1, 2].map(ShardId) {
        let mut harness = Harness::default();
        let home = harness.create_account("alice");
        let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
        let registry = harness.spawn_with_options(home, REGISTRY, &NoArguments, options).unwrap();
        let value = ByteString(vec![7; VALUE_BYTES]);
        harness.call::<()>(registry.root, "put", &("key", &value, Vec::<Handle>::new())).unwrap();
        let options = SpawnOptions { shard: Some(ShardId(1)), ..SpawnOptions::default() };
        let directory = harness.spawn_with_options(home, REGISTRY, &NoArguments, options).unwrap().root;
        harness.call::<()>(directory, "put", &("key", ByteString(Vec::new()), vec![registry.root])).unwrap();
        let token = harness.export_token(home, directory).unwrap();
        harness.cluster().set_spare_disk_bytes(Some(10 << 20));
        let credential = call_without_confirming(
            &mut harness,
            token,
            SessionKey([0; 16]),
            ("get", &("key",)),
            CALL_COUNT,
            CALL_COUNT,
        );
        harness.advance_time(Duration::from_secs(30));
        let usage = get_usage(&mut harness, home);
        assert!(usage["session_event_bytes"] >= 5 << 20, "{usage:?}");
        // That includes the replies that are held for the session.
        assert!(measure_settled_state(&mut harness).1 < 20 << 20, "{usage:?}");
        assert_eq!(usage["queued_message_count"], 0);
        assert_every_admitted_call_is_answered(&mut harness, credential);
    }
}

/// Confirms the session's events until each call has its result, or a refusal. No call has failed after it has run.
fn assert_every_admitted_call_is_answered(harness: &mut Harness, credential: SessionCredential) {
    let (mut received_event, mut admitted_count) = (0, u64::MAX);
    for _ in 0..1_000 {
        let request = SessionRequest::Resume {
            credential,
            epoch: Some(0),
            probe_id: 1,
            confirmed_event: received_event,
            received_event,
            is_renewal: false,
        };
        harness.cluster().send_request(credential.session.shard(), request);
        for response in collect_responses(harness, Duration::from_millis(200)) {
            match response {
                SessionResponse::Resumed { admitted_sequence, .. } => admitted_count = admitted_sequence,
                SessionResponse::Event { event, .. } if event.index == received_event + 1 => {
                    let is_result = event.index == 1 || event.payload.len() > VALUE_BYTES;
                    let expected_statuses =
                        if is_result { &[Status::Ok][..] } else { &[Status::Overloaded, Status::QuotaExceeded] };
                    let EventKind::Reply { status, .. } = event.kind else { panic!("expected a reply: {event:?}") };
                    assert!(expected_statuses.contains(&Status::from_code(status).unwrap()), "{:?}", event.kind);
                    received_event += 1;
                }
                _ => {}
            }
        }
        if received_event == admitted_count {
            return;
        }
    }
    panic!("{received_event} of {admitted_count} admitted calls are answered");
}

#[test]
fn calls_beyond_the_pending_quota_are_refused_before_they_run() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let callee = harness.spawn(home, HOSTILE, &NoArguments).unwrap();
    let token = harness.export_token(home, callee.root).unwrap();
    // A delegated token gets half.
    set_quota(&mut harness, "max_pending_calls", 2 * 96);
    // The second session gets only what every session is guaranteed.
    for expected_call_count in [96, 32] {
        let root = harness.open_session(token).unwrap();
        let initial_turn_count = harness.cluster().sum_metric("turns_total");
        let calls = [(); 150].map(|()| harness.start_call(root, "withhold_reply", &NoArguments));
        for &call in &calls[expected_call_count..] {
            assert_error(harness.wait_for_reply::<()>(call), Status::QuotaExceeded, "max_pending_calls");
        }
        harness.run_until_idle();
        assert_eq!(harness.cluster().sum_metric("turns_total") - initial_turn_count, expected_call_count as u64);
        harness.crash_all_shards();
    }
    assert_eq!(get_usage(&mut harness, home)["pending_call_count"], 128);
    harness.call::<()>(callee.control, "delete", &NoArguments).unwrap();
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(get_usage(&mut harness, home)["pending_call_count"], 0);
}

/// A sender on shard 2, and suspended receivers on shard 1.
struct StalledVats {
    harness: Harness,
    home: Handle,
    sender: Handle,
    receivers: Vec<Handle>,
}

impl StalledVats {
    fn new(receiver_count: usize, max_queued_messages: u64) -> Self {
        let mut harness = Harness::default();
        let home = harness.create_account("alice");
        set_quota(&mut harness, "max_queued_messages", max_queued_messages);
        let sender = spawn_checker(&mut harness, home, 2).root;
        let receivers = Vec::from_iter((0..receiver_count).map(|_| spawn_checker(&mut harness, home, 1).root));
        let mut vats = Self { harness, home, sender, receivers };
        vats.operate_on_receivers("suspend_vat");
        vats
    }

    fn operate_on_receivers(&mut self, method: &str) {
        for &receiver in &self.receivers {
            let (administration, vat) = (self.harness.administration(), self.harness.get_vat_id(receiver).0);
            self.harness.call::<()>(administration, method, &(vat,)).unwrap();
        }
    }

    /// Offers `count` messages to each receiver, and returns how many were sent in all.
    fn send_to_all(&mut self, count: u64, padding_bytes: usize) -> u64 {
        let send_messages = |(stream, receiver)| {
            self.harness.call::<u64>(self.sender, "send_messages", &(receiver, stream, count, padding_bytes)).unwrap()
        };
        self.receivers.iter().enumerate().map(send_messages).sum()
    }
}

#[test]
fn messages_spread_over_stalled_vats_are_bounded() {
    let mut vats = StalledVats::new(1_500, 2_000);
    let mut sent_count = 0;
    for round in 0..4 {
        sent_count += vats.send_to_all(3, 0);
        vats.harness.advance_time(Duration::from_secs(5));
        if round % 2 == 1 {
            vats.harness.crash_all_shards();
        }
    }
    assert!((2_000..2_050).contains(&sent_count), "{sent_count} messages were sent");

    let other_home = vats.harness.create_account("bob");
    let [receiver, sender] = [1, 2].map(|shard| spawn_checker(&mut vats.harness, other_home, shard).root);
    assert_eq!(vats.harness.call(sender, "send_messages", &(receiver, 0, 100)), Ok(100));

    vats.operate_on_receivers("resume_vat");
    let counts = Vec::from_iter(vats.receivers.iter().map(|&receiver| get_counts(&mut vats.harness, receiver)));
    assert_eq!(counts.iter().map(|counts| counts.received_count - counts.violation_count).sum::<u64>(), sent_count);
    assert_eq!(vats.send_to_all(3, 0), 4_500);
}

#[test]
fn large_messages_to_stalled_vats_are_bounded_in_bytes() {
    let mut vats = StalledVats::new(100, 1_000);
    let initial_bytes = measure_settled_state(&mut vats.harness).1;
    vats.send_to_all(1, 400_000);
    let queued_bytes = measure_settled_state(&mut vats.harness).1 - initial_bytes;
    assert!(queued_bytes < 8 << 20, "the state grew by {queued_bytes} bytes");
}

#[test]
fn few_stalled_vats_do_not_stop_calls_to_their_neighbors() {
    let mut vats = StalledVats::new(5, 4_000);
    (0..50).for_each(|_| _ = vats.send_to_all(30, 0));
    assert_eq!(vats.send_to_all(30, 0), 0);
    let neighbor = spawn_checker(&mut vats.harness, vats.home, 1).root;
    assert_eq!(vats.harness.call(vats.sender, "send_messages", &(neighbor, 99, 10)), Ok(10));
    vats.harness.run_until_idle();
    let expected_counts = Counts { sent_count: 0, received_count: 10, violation_count: 0 };
    assert_eq!(get_counts(&mut vats.harness, neighbor), expected_counts);
}

#[test]
fn uploads_that_wait_for_validation_are_bounded() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    // The allowance of 8 MiB permits 128 small uploads.
    harness.cluster().set_spare_disk_bytes(Some(0));
    let calls = [(); 1_000].map(|()| harness.start_call(home, "upload", &(ByteString(vec![1; 40]),)));
    let statuses = calls.map(|call| harness.wait_for_reply::<String>(call).unwrap_err().status());
    assert_eq!(statuses[..128], [Status::InvalidArgument; 128]);
    assert!(statuses.contains(&Status::Overloaded));
    harness.call::<String>(home, "upload", &(ByteString(REGISTRY.into()),)).unwrap();
}

#[test]
fn shard_keeps_no_copy_of_an_upload_whose_use_it_refuses() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_shard_module_bytes", 0);
    let hash: String = harness.call(home, "upload", &(ByteString(REGISTRY.into()),)).unwrap();
    let spawn_everywhere = |harness: &mut Harness| {
        [1, 2, 3].map(|shard| {
            harness.call::<SpawnedRoot>(home, "spawn", &(create_map([("code", &hash), ("shard", &shard)]),))
        })
    };
    let initial_bytes = measure_settled_state(&mut harness).1;
    for result in spawn_everywhere(&mut harness) {
        assert_error(result, Status::QuotaExceeded, "max_shard_module_bytes");
    }
    assert!(measure_settled_state(&mut harness).1 < initial_bytes + REGISTRY.len());
    set_quota(&mut harness, "max_shard_module_bytes", 1 << 20);
    for result in spawn_everywhere(&mut harness) {
        assert_eq!(harness.call::<Entry>(result.unwrap().root, "get", &("key",)), Ok(None));
    }
}

#[test]
fn events_that_are_older_than_the_leader_are_confirmed_in_steps() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let registry = spawn_registry(&mut harness, home);
    let (token, key) = (harness.export_token(home, registry).unwrap(), SessionKey([0; 16]));
    let credential = call_without_confirming(&mut harness, token, key, ("get", &("key",)), 200, 1);
    harness.crash_all_shards();
    let event_sizes = [(); 3].map(|()| {
        let request = SessionRequest::Resume {
            credential,
            epoch: Some(0),
            probe_id: 1,
            confirmed_event: 200,
            received_event: 200,
            is_renewal: false,
        };
        harness.cluster().send_request(token.shard, request);
        harness.advance_time(Duration::from_secs(1));
        get_usage(&mut harness, home)["session_event_bytes"]
    });
    assert!(matches!(event_sizes, [(10_000_000..), (1..), 0]), "{event_sizes:?}");
}
