//! One-way calls to sessions whose clients confirm no events.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, Encode, encode_payload};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, StorageAllowance, create_own_handle};
use kenvat_modules::HOSTILE;
use kenvat_protocol::session::{
    CallState, ClientHandle, Command, EventKind, ROOT_SLOT, SessionCredential, SessionKey, SessionRequest,
    SessionResponse,
};

use crate::support::{get_usage, set_quota, spawn_checker};

const PADDING_BYTES: u64 = 1_000_000;

fn exchange_request(harness: &mut Harness, home: Handle, request: SessionRequest) -> Vec<SessionResponse> {
    let shard = harness.get_vat_id(home).shard();
    let cluster = harness.cluster();
    let deadline = cluster.clock().now + Duration::from_millis(200);
    cluster.send_request(shard, request);
    while cluster.clock().now < deadline {
        cluster.run_step(deadline);
    }
    std::iter::from_fn(|| cluster.poll_response()).collect()
}

/// Returns whether call `sequence` has a reply after 5 s.
fn is_call_answered(harness: &mut Harness, home: Handle, credential: SessionCredential, sequence: u64) -> bool {
    harness.advance_time(Duration::from_secs(5));
    let responses = exchange_request(
        harness,
        home,
        SessionRequest::QueryCall { credential, epoch: Some(0), query_id: 1, sequence },
    );
    responses
        .iter()
        .any(|response| matches!(response, SessionResponse::CallReported { state: CallState::Answered { .. }, .. }))
}

fn open_session(harness: &mut Harness, home: Handle, root: Handle, index: u8) -> SessionCredential {
    let (token, key) = (harness.export_token(home, root).unwrap(), SessionKey([index; 16]));
    let request = SessionRequest::Open { request_id: 1, token_secret: token.secret, key, idle_timeout_ms: None };
    let session = exchange_request(harness, home, request).into_iter().find_map(|response| match response {
        SessionResponse::Opened { session, .. } => Some(session),
        _ => None,
    });
    SessionCredential { session: session.expect("the session opens"), key }
}

/// Opens a session of `home` that `harness` does not serve, and publishes one of its objects as `listener-{index}`.
fn open_idle_session(harness: &mut Harness, home: Handle, index: u8) -> SessionCredential {
    let credential = open_session(harness, home, home, index);
    let command = Command::Call {
        target_slot: ROOT_SLOT,
        method: "publish".into(),
        payload: encode_payload(&(format!("listener-{index}"), create_own_handle(1))).0.into(),
        handles: [ClientHandle::Own(1)].into_iter().collect(),
        is_urgent: false,
    };
    exchange_request(
        harness,
        home,
        SessionRequest::Submit { credential, epoch: Some(0), sequence: 1, confirmed_event: 0, command },
    );
    credential
}

/// Confirms all events of the session, and returns the number of calls among them.
fn confirm_calls(harness: &mut Harness, home: Handle, credential: SessionCredential) -> u64 {
    let mut confirmed_event = 0;
    loop {
        let request = SessionRequest::Resume {
            credential,
            epoch: Some(0),
            probe_id: 1,
            confirmed_event,
            received_event: u64::MAX,
            is_renewal: false,
        };
        let last_event = exchange_request(harness, home, request).into_iter().find_map(|response| match response {
            SessionResponse::Resumed { session, last_event, .. } if session == credential.session => Some(last_event),
            _ => None,
        });
        let last_event = last_event.expect("the session exists");
        if std::mem::replace(&mut confirmed_event, last_event) == last_event {
            // The first event is the reply to `publish`.
            return last_event - 1;
        }
    }
}

/// Returns 1 if the call was accepted.
fn send_large_call(harness: &mut Harness, home: Handle, sender: Handle, listener_index: u8) -> u64 {
    let listener: Handle = harness.call(home, "lookup", &(format!("alice/listener-{listener_index}"),)).unwrap();
    let sent_count = harness.call(sender, "send_messages", &(listener, 0, 1, PADDING_BYTES)).unwrap();
    harness.advance_time(Duration::from_millis(200));
    sent_count
}

#[test]
fn accepted_one_way_calls_of_many_accounts_reach_a_full_session() {
    let mut harness = Harness::default();
    let receiver_home = harness.create_account("alice");
    set_quota(&mut harness, "max_session_event_bytes", 1 << 20);
    let credential = open_idle_session(&mut harness, receiver_home, 0);
    for index in 0..80 {
        let home = harness.create_account(&format!("sender-{index}"));
        let sender = spawn_checker(&mut harness, home, 1).root;
        assert_eq!(send_large_call(&mut harness, home, sender, 0), 1);
    }
    assert_eq!(confirm_calls(&mut harness, receiver_home, credential), 80);
}

#[test]
fn flood_of_many_full_sessions_is_stopped_at_its_sender_and_loses_no_call() {
    let mut harness = Harness::default();
    let [receiver_home, home] = ["alice", "bob"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_session_event_bytes", 1 << 20);
    let credentials = Vec::from_iter((0..100).map(|index| open_idle_session(&mut harness, receiver_home, index)));
    let sender = spawn_checker(&mut harness, home, 1).root;
    let sent_count: u64 = (0..100).map(|index| send_large_call(&mut harness, home, sender, index)).sum();
    let event_bytes = get_usage(&mut harness, receiver_home)["session_event_bytes"];
    assert!(event_bytes < 73 << 20, "{event_bytes} bytes are saved");

    let confirm_session = |&credential| confirm_calls(&mut harness, receiver_home, credential);
    assert_eq!(credentials.iter().map(confirm_session).sum::<u64>(), sent_count);
    assert_eq!(send_large_call(&mut harness, home, sender, 99), 1);
}

/// Fills a session with one-way calls of its own account, of which more wait at their sender. Returns whether the handler of
/// the first gets a large reply from that sender, or else from another contract of its shard.
/// `prepare_call` gets the home and the sender before the handler's call, and `finish_call` runs after it.
fn is_handler_answered(
    calls_sender: bool,
    prepare_call: fn(&mut Harness, Handle, Handle),
    finish_call: fn(&mut Harness, Handle, Handle),
) -> bool {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let credential = open_idle_session(&mut harness, home, 0);
    let shard = harness.get_vat_id(home).shard().0 % 2 + 1;
    let [sender, other_contract] = [(); 2].map(|()| spawn_checker(&mut harness, home, shard).root);
    let target = if calls_sender { sender } else { other_contract };
    harness.call::<()>(home, "set_reference", &("target", target)).unwrap();
    let submit_call = |harness: &mut Harness, sequence, target_slot, method: &str, arguments: &dyn Encode| {
        let (payload, handles) = encode_payload(arguments);
        let (payload, handles) = (payload.into(), handles.iter().map(|_| ClientHandle::Slot(target_slot)).collect());
        let command = Command::Call { target_slot, method: method.into(), payload, handles, is_urgent: false };
        let request =
            SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event: sequence - 1, command };
        exchange_request(harness, home, request).into_iter().find_map(|response| match response {
            SessionResponse::Event { event, .. } if event.kind == EventKind::Reply { sequence, status: 0 } => {
                Some(event)
            }
            _ => None,
        })
    };
    let slot = submit_call(&mut harness, 2, ROOT_SLOT, "get_reference", &("target",)).unwrap().references[0].slot;
    let listener: Handle = harness.call(home, "lookup", &("alice/listener-0",)).unwrap();
    let is_stopped = (0..100).any(|_| {
        let sent_count: u64 = harness.call(sender, "send_messages", &(listener, 0, 40, 100_000)).unwrap();
        harness.advance_time(Duration::from_secs(1));
        sent_count == 0
    });
    assert!(is_stopped);
    prepare_call(&mut harness, home, sender);
    if submit_call(&mut harness, 3, slot, "answer_request", &(target, 1, 1_000)).is_some() {
        return true;
    }
    finish_call(&mut harness, home, sender);
    is_call_answered(&mut harness, home, credential, 3)
}

#[test]
fn large_reply_passes_the_stop_of_a_session_that_calls_have_filled() {
    assert!(is_handler_answered(false, |_, _, _| {}, |_, _, _| panic!("the reply has waited")));
}

#[test]
fn reply_releases_the_stopped_calls_of_its_sender() {
    assert!(is_handler_answered(
        true,
        |_, _, _| {},
        |_, _, _| panic!("the reply waits behind the sender's one-way calls")
    ));
}

fn crash_shards(harness: &mut Harness, home: Handle, sender: Handle) {
    for vat in [home, sender] {
        harness.crash_shard_of(vat);
        harness.advance_time(Duration::from_secs(3));
    }
}

#[test]
fn handler_is_answered_after_accepted_calls_have_exceeded_the_reserve() {
    let exceed_reserve = |harness: &mut Harness, home, sender| {
        for index in 0..12 {
            let other_home = harness.create_account(&format!("sender-{index}"));
            let other_sender = spawn_checker(harness, other_home, 1).root;
            assert_eq!(send_large_call(harness, other_home, other_sender, 0), 1);
        }
        let event_bytes = get_usage(harness, home)["session_event_bytes"];
        crash_shards(harness, home, sender);
        assert!(get_usage(harness, home)["session_event_bytes"] < event_bytes + 100_000, "a failover released calls");
    };
    assert!(is_handler_answered(true, exceed_reserve, |_, _, _| {}));
}

fn lower_event_quota(harness: &mut Harness, _home: Handle, _sender: Handle) {
    set_quota(harness, "max_session_event_bytes", 48 << 20);
}

#[test]
fn handler_is_answered_far_beyond_the_event_quota() {
    assert!(is_handler_answered(true, lower_event_quota, |_, _, _| {}), "the reply waits for the quota");
}

#[test]
fn handler_of_the_first_event_can_make_a_call() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_session_event_bytes", 1 << 20);
    let shard = harness.get_vat_id(home).shard().0;
    let sender = spawn_checker(&mut harness, home, shard).root;
    let credential = open_session(&mut harness, home, sender, 0);
    let commands = [
        ("send_messages", encode_payload(&(create_own_handle(1), 0, 12, 100_000))),
        ("get_counts", encode_payload(&NoArguments)),
    ];
    for (sequence, (method, (payload, handles))) in (1..).zip(commands) {
        let (payload, handles) = (payload.into(), handles.iter().map(|_| ClientHandle::Own(1)).collect());
        let command =
            Command::Call { target_slot: ROOT_SLOT, method: method.into(), payload, handles, is_urgent: false };
        exchange_request(
            &mut harness,
            home,
            SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event: 0, command },
        );
        assert!(is_call_answered(&mut harness, home, credential, sequence), "{method} got no reply");
    }
}

/// Returns the home and a session that has requested 107 large replies, each after a small call, and confirmed none.
fn fill_reserve_with_replies() -> (Harness, Handle, SessionCredential) {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let credential = open_idle_session(&mut harness, home, 0);
    let target = spawn_checker(&mut harness, home, 1).root;
    harness.call::<()>(home, "set_reference", &("target", target)).unwrap();
    let submit_call = |harness: &mut Harness, sequence, target_slot, method: &str, arguments: &dyn Encode| {
        let (payload, handles) = encode_payload(arguments);
        let (payload, handles) = (payload.into(), handles.iter().map(|_| ClientHandle::Slot(target_slot)).collect());
        let command = Command::Call { target_slot, method: method.into(), payload, handles, is_urgent: false };
        exchange_request(
            harness,
            home,
            SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event: 1, command },
        );
    };
    submit_call(&mut harness, 2, ROOT_SLOT, "get_reference", &("target",));
    for sequence in 3..110 {
        // A new account's flow is not stopped yet.
        let other_home = harness.create_account(&format!("sender-{sequence}"));
        let sender = spawn_checker(&mut harness, other_home, 1).root;
        let listener: Handle = harness.call(other_home, "lookup", &("alice/listener-0",)).unwrap();
        assert_eq!(harness.call(sender, "send_messages", &(listener, 0, 1)), Ok(1u64));
        submit_call(&mut harness, sequence, ROOT_SLOT + 1, "answer_request", &(target, 1, PADDING_BYTES));
    }
    (harness, home, credential)
}

#[test]
fn small_calls_do_not_renew_the_reserve_of_a_session() {
    let (mut harness, home, _) = fill_reserve_with_replies();
    let event_bytes = get_usage(&mut harness, home)["session_event_bytes"];
    assert!((72 << 20..74 << 20).contains(&event_bytes), "{event_bytes}");
}

#[test]
fn handlers_are_answered_beyond_the_reserve_of_their_session() {
    let (mut harness, home, credential) = fill_reserve_with_replies();
    assert!(is_call_answered(&mut harness, home, credential, 3));
    assert!(is_call_answered(&mut harness, home, credential, 109), "the replies have used up the reserve");
}

/// `bob` fills one session of `alice` far beyond her quota, while another of her sessions awaits a large result from `carol`.
#[test]
fn flood_of_one_account_discards_no_result_of_another() {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = 3 << 20;
    let mut harness = Harness::new(options);
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| harness.create_account(name));
    set_quota(&mut harness, "max_session_event_bytes", 1 << 20);
    open_idle_session(&mut harness, alice, 0);
    let callee = harness.spawn(carol, HOSTILE, &NoArguments).unwrap().root;
    let target = harness.share_reference(callee, alice).unwrap();
    let call = harness.start_call(target, "withhold_reply", &NoArguments);

    let listener: Handle = harness.call(bob, "lookup", &("alice/listener-0",)).unwrap();
    for sender in [1, 2, 3].map(|shard| spawn_checker(&mut harness, bob, shard).root) {
        harness.start_call(sender, "send_messages", &(listener, 0, 4, PADDING_BYTES));
    }
    harness.advance_time(Duration::from_secs(10));
    let event_bytes = get_usage(&mut harness, alice)["session_event_bytes"];
    assert!(event_bytes > 8 << 20, "only {event_bytes} bytes are saved");

    harness.call::<usize>(callee, "answer_calls", &(1, 1000)).unwrap();
    assert_eq!(harness.wait_for_reply::<ByteString>(call).map(|result| result.0.len()), Ok(1000));
}

#[test]
fn released_commands_pass_the_event_quota_at_a_limited_rate() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_session_event_bytes", 1);
    let credential = open_session(&mut harness, home, home, 0);
    let (shard, epoch, mut admitted_sequence) = (credential.session.shard(), Some(0), 0);
    // Returns how many of 1,500 further commands are admitted within a second. Each has a reply, because its slot is empty.
    let mut submit_commands = |harness: &mut Harness, last_sequence| {
        harness.cluster().send_request(shard, SessionRequest::Release { credential, epoch, last_sequence });
        for sequence in admitted_sequence + 1..=admitted_sequence + 1500 {
            let command = Command::Attenuate { slot: 99, methods: None, expiry_us: None };
            let request = SessionRequest::Submit { credential, epoch, sequence, confirmed_event: 0, command };
            harness.cluster().send_request(shard, request);
        }
        harness.advance_time(Duration::from_millis(800));
        let request = SessionRequest::Resume {
            credential,
            epoch,
            probe_id: 1,
            confirmed_event: 0,
            received_event: u64::MAX,
            is_renewal: false,
        };
        let last_event =
            exchange_request(harness, home, request).into_iter().rev().find_map(|response| match response {
                SessionResponse::Resumed { last_event, .. } => Some(last_event),
                _ => None,
            });
        let previous_sequence = std::mem::replace(&mut admitted_sequence, last_event.expect("the session exists"));
        admitted_sequence - previous_sequence
    };
    let initial_count = submit_commands(&mut harness, 0);
    assert_eq!([0, initial_count + 10].map(|sequence| submit_commands(&mut harness, sequence)), [0, 10]);
    for _ in 0..2 {
        let admitted_count = submit_commands(&mut harness, u64::MAX);
        assert!((900..=1100).contains(&admitted_count), "{admitted_count} commands were admitted");
    }
    let allowance = StorageAllowance { used_reserve_percent: 100, ..StorageAllowance::new_smallest() };
    harness.cluster().set_storage_allowance(allowance);
    assert_eq!(submit_commands(&mut harness, u64::MAX), 0);
}

/// Submits 1,000 calls of `get_account` after `admitted_sequence`, and returns the last admitted sequence a second later.
fn submit_account_calls(
    harness: &mut Harness,
    home: Handle,
    credential: SessionCredential,
    admitted_sequence: u64,
    confirmed_event: u64,
) -> u64 {
    let epoch = Some(0);
    for sequence in admitted_sequence + 1..=admitted_sequence + 1000 {
        let (method, payload, handles) =
            ("get_account".into(), encode_payload(&NoArguments).0.into(), Default::default());
        let command = Command::Call { target_slot: ROOT_SLOT, method, payload, handles, is_urgent: false };
        let request = SessionRequest::Submit { credential, epoch, sequence, confirmed_event, command };
        harness.cluster().send_request(credential.session.shard(), request);
    }
    harness.advance_time(Duration::from_millis(800));
    let (probe_id, received_event) = (1, u64::MAX);
    let request =
        SessionRequest::Resume { credential, epoch, probe_id, confirmed_event, received_event, is_renewal: false };
    let admitted_sequence =
        exchange_request(harness, home, request).into_iter().rev().find_map(|response| match response {
            SessionResponse::Resumed { session, admitted_sequence, .. } if session == credential.session => {
                Some(admitted_sequence)
            }
            _ => None,
        });
    admitted_sequence.expect("the session exists")
}

/// See `journal/stops.md`.
#[test]
#[should_panic(expected = "the handler's call waits behind its refusals")]
fn known_issue_handler_that_repeats_refused_calls_gets_an_answer_to_each() {
    let (mut harness, home, credential) = fill_reserve_with_replies();
    let mut admitted_sequence = 109;
    while admitted_sequence < 100_000 {
        let next_sequence = submit_account_calls(&mut harness, home, credential, admitted_sequence, 1);
        if next_sequence == admitted_sequence {
            let event_bytes = get_usage(&mut harness, home)["session_event_bytes"];
            assert!(event_bytes > 79 << 20, "the session has saved only {event_bytes} bytes");
            panic!("the handler's call waits behind its refusals, after sequence {admitted_sequence}");
        }
        admitted_sequence = next_sequence;
    }
}

/// See `journal/bugs/rust-dropped-calls-stall.md`.
#[test]
#[should_panic(expected = "the replies exceed max_session_event_bytes")]
fn known_issue_dropped_session_stays_within_the_event_quota() {
    const QUOTA_BYTES: u64 = 256 << 10;
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    set_quota(&mut harness, "max_session_event_bytes", QUOTA_BYTES);
    let credential = open_session(&mut harness, home, home, 0);
    let mut admitted_sequence = 0;
    let mut measure_event_bytes = |last_sequence| {
        exchange_request(&mut harness, home, SessionRequest::Release { credential, epoch: Some(0), last_sequence });
        for _ in 0..10 {
            admitted_sequence = submit_account_calls(&mut harness, home, credential, admitted_sequence, 0);
        }
        get_usage(&mut harness, home)["session_event_bytes"]
    };
    let event_bytes = measure_event_bytes(0);
    assert!(event_bytes < 2 * QUOTA_BYTES, "the session has saved {event_bytes} bytes before its release");
    let event_bytes = measure_event_bytes(u64::MAX);
    assert!(event_bytes < 2 * QUOTA_BYTES, "the replies exceed max_session_event_bytes: {event_bytes} bytes");
}
