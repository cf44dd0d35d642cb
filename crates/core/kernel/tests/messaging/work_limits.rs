//! The limits on the work that one client causes on a shard.

use std::time::Duration;

use kenvat_harness::interface::{Amount, LedgerOptions, OverloadCause, Supply};
use kenvat_harness::{
    Faults, Handle, Harness, HarnessOptions, NoArguments, PendingCall, Result, ShardId, SpawnOptions, Status,
};
use kenvat_protocol::session::{
    Command, EventKind, MAX_CONFIRMED_REPLY_COUNT, ROOT_SLOT, ReplyReport, SessionCredential, SessionKey,
    SessionRequest, SessionResponse,
};
use kenvat_protocol::state::StateKey;
use kenvat_protocol::tables::SESSION_EVENTS;

use crate::queue_quotas::call_without_confirming;
use crate::support::set_quota;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Runs the cluster without the harness's own sessions, and returns its responses.
pub fn collect_responses(harness: &mut Harness, duration: Duration) -> Vec<SessionResponse> {
    let cluster = harness.cluster();
    let deadline = cluster.clock().now + duration;
    while cluster.clock().now < deadline {
        cluster.run_step(deadline);
    }
    std::iter::from_fn(|| cluster.poll_response()).collect()
}

/// Opens a session to a new counter, and adds 1 with each of its first `call_count` commands.
fn open_counter_session(harness: &mut Harness, call_count: u64) -> (SessionCredential, Handle) {
    let home = harness.create_account("alice");
    let counter = harness.spawn(home, kenvat_modules::COUNTER, &NoArguments).unwrap().root;
    let token = harness.export_token(home, counter).unwrap();
    (call_without_confirming(harness, token, SessionKey([0; 16]), ("add", &(1,)), call_count, 1), counter)
}

fn create_add_request(credential: SessionCredential, sequence: u64, confirmed_event: u64) -> SessionRequest {
    let (method, payload) = ("add".into(), kenvat_harness::interface::encode_payload(&(1,)).0.into());
    let command =
        Command::Call { target_slot: ROOT_SLOT, method, payload, handles: Default::default(), is_urgent: false };
    SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event, command }
}

#[test]
fn refused_commands_pause_their_sessions() {
    /// The initial budget covers 75,000 refusals, and each second 25,000 more.
    const CALL_COUNT: usize = 150_000;
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let mut calls = Vec::new();
    for _ in 0..CALL_COUNT / 500 {
        calls.extend([(); 500].map(|()| harness.start_call(Handle { value: 999, ..home }, "get", &NoArguments)));
        harness.advance_time(MILLISECOND);
    }
    harness.advance_time(700 * MILLISECOND);
    calls.retain(|&call| harness.poll_reply::<()>(call).is_none());
    assert!((45_000..75_000).contains(&calls.len()), "{} commands wait after one second", calls.len());
    for call in calls {
        assert_eq!(harness.wait_for_reply::<()>(call).unwrap_err().status(), Status::InvalidReference);
    }
}

#[test]
fn query_of_replies_that_needs_no_read_is_answered_without_a_budget() {
    for is_read_needed in [false, true] {
        let mut harness = Harness::default();
        let (credential, _) = open_counter_session(&mut harness, 3);
        let (session, shard) = (credential.session, credential.session.shard());
        harness
            .cluster()
            .send_request(shard, SessionRequest::ConfirmReplies { credential, epoch: Some(0), indexes: vec![2] });
        collect_responses(&mut harness, 100 * MILLISECOND);
        if is_read_needed {
            harness.cluster().crash_shard(shard);
            collect_responses(&mut harness, 1000 * MILLISECOND);
        }
        // Each of these costs 1 ms, so they use up every budget that the passing time grants.
        let flood_request =
            SessionRequest::ConfirmReplies { credential, epoch: Some(0), indexes: vec![0; MAX_CONFIRMED_REPLY_COUNT] };
        let mut reports = Vec::new();
        for query_id in 0..100 {
            (0..20).for_each(|_| harness.cluster().send_request(shard, flood_request.clone()));
            let query = SessionRequest::QueryReplies { credential, epoch: Some(0), query_id, indexes: vec![1, 2, 3] };
            harness.cluster().send_request(shard, query);
            reports = collect_responses(&mut harness, 20 * MILLISECOND);
            reports.retain(|response| matches!(response, SessionResponse::RepliesReported { .. }));
        }
        let report = ReplyReport { last_index: 3, confirmed_indexes: vec![2] };
        let expected_report = SessionResponse::RepliesReported { session, query_id: 99, report };
        assert_eq!(reports, Vec::from_iter((!is_read_needed).then_some(expected_report)));
    }
}

#[test]
fn discarded_requests_count_towards_the_slice() {
    let mut harness = Harness::default();
    let (credential, _) = open_counter_session(&mut harness, 1);
    let shard = credential.session.shard();
    // A slice takes 2,048 requests, and an iteration lasts 0.5 ms.
    (0..40_000).for_each(|_| harness.cluster().send_request(shard, create_add_request(credential, 1, 0)));
    let probe = SessionRequest::Resume {
        credential,
        epoch: Some(0),
        probe_id: 1,
        confirmed_event: 1,
        received_event: 1,
        is_renewal: false,
    };
    harness.cluster().send_request(shard, probe);
    assert_eq!(collect_responses(&mut harness, 8 * MILLISECOND), []);
    assert!(matches!(collect_responses(&mut harness, 8 * MILLISECOND)[..], [SessionResponse::Resumed { .. }]));
}

/// A record in the place of a confirmed event survives only if no scan visits the confirmed events' keys.
#[test]
fn deletion_of_an_ended_session_starts_after_its_confirmed_events() {
    let mut harness = Harness::default();
    let (credential, _) = open_counter_session(&mut harness, 5);
    let shard = credential.session.shard();
    harness.cluster().send_request(shard, create_add_request(credential, 6, 3));
    collect_responses(&mut harness, 100 * MILLISECOND);
    let keys = [1, 4, 6].map(|index| StateKey::new(SESSION_EVENTS, [credential.session.index(), index, 0]));
    let find_keys =
        |harness: &mut Harness| keys.map(|key| harness.cluster().get_state(shard).values.contains_key(&key));
    assert_eq!(find_keys(&mut harness), [false, true, true]);
    harness.cluster().get_state(shard).values.insert(keys[0], Vec::new());
    harness.cluster().send_request(shard, SessionRequest::Close { credential, epoch: Some(0) });
    collect_responses(&mut harness, 100 * MILLISECOND);
    assert_eq!(find_keys(&mut harness), [true, false, false]);
}

/// Unlike a client's frame, each repeated command has its own delay, loss and duplication.
#[test]
fn separately_reordered_resends_run_once_and_in_order() {
    const CALL_COUNT: u64 = 100;
    for seed in 0..5 {
        let mut harness = Harness::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let (credential, counter) = open_counter_session(&mut harness, 0);
        harness.cluster().set_faults(Faults::FREQUENT);
        let (shard, mut answered_sequences) = (credential.session.shard(), std::collections::BTreeSet::new());
        for round in 0.. {
            assert!(round < 10 * CALL_COUNT, "seed {seed}: only {answered_sequences:?} are answered");
            for sequence in 1..=CALL_COUNT {
                harness.cluster().send_request(shard, create_add_request(credential, sequence, 0));
            }
            let probe = SessionRequest::Resume {
                credential,
                epoch: Some(0),
                probe_id: 1,
                confirmed_event: 0,
                received_event: 0,
                is_renewal: false,
            };
            harness.cluster().send_request(shard, probe);
            for response in collect_responses(&mut harness, 20 * MILLISECOND) {
                if let SessionResponse::Event { event, .. } = response
                    && let EventKind::Reply { sequence, .. } = event.kind
                {
                    assert_eq!(kenvat_harness::interface::decode_payload(&event.payload, &mut []), Ok(sequence));
                    answered_sequences.insert(sequence);
                }
            }
            if answered_sequences.len() as u64 == CALL_COUNT {
                break;
            }
        }
        assert_eq!(harness.call(counter, "get_count", &NoArguments), Ok(CALL_COUNT));
    }
}

/// A ledger, a purse in a session of `alice`, and a purse of another account.
struct LedgerClients {
    harness: Harness,
    flooder: Handle,
    neighbor: Handle,
    /// Of the neighbor's account, on the flooder's shard.
    counter: Handle,
}

impl LedgerClients {
    /// `is_local` means that the flooder's session is on the ledger's shard.
    fn new(is_local: bool) -> Self {
        let mut harness = Harness::new(HarnessOptions { shard_count: 100, ..HarnessOptions::default() });
        let [alice, bob] = ["alice", "bob"].map(|name| harness.create_account(name));
        let mint = harness.create_ledger(bob, &LedgerOptions::<Handle>::new("coin", Supply::Units(1))).unwrap();
        let neighbor: Handle = harness.call(mint, "get_treasury", &NoArguments).unwrap();
        let ledger_shard = harness.get_vat_id(neighbor).shard();
        let shard = Some(if is_local { ledger_shard } else { ShardId(ledger_shard.0 % 100 + 1) });
        // A session is on the shard of its token's target.
        let options = SpawnOptions { shard, ..SpawnOptions::default() };
        let registry = harness.spawn_with_options(alice, kenvat_modules::REGISTRY, &NoArguments, options).unwrap().root;
        let (value, purse) =
            (kenvat_harness::interface::ByteString(Vec::new()), harness.share_reference(neighbor, alice));
        harness.call::<()>(registry, "put", &("purse", value, vec![purse.unwrap()])).unwrap();
        let root = harness.export_token(alice, registry).and_then(|token| harness.open_session(token)).unwrap();
        let (_, handles): (kenvat_harness::interface::ByteString, Vec<Handle>) =
            harness.call(root, "get", &("purse",)).unwrap();
        let options = SpawnOptions { shard, ..SpawnOptions::default() };
        let counter = harness.spawn_with_options(bob, kenvat_modules::COUNTER, &NoArguments, options).unwrap().root;
        Self { harness, flooder: handles[0], neighbor, counter }
    }

    /// Makes a call of the flooder that costs about 1 ms, and 2 of the neighbor per millisecond. Returns the flooder's calls.
    fn run_flood(&mut self, duration_ms: u64) -> Vec<PendingCall> {
        let Self { harness, flooder, neighbor, counter } = self;
        let (mut calls, mut neighbor_calls) = (Vec::new(), Vec::new());
        let items = Amount::from_items((0..1_400).map(|item| item << 40));
        for _ in 0..duration_ms {
            calls.push(harness.start_call(*flooder, "transfer", &(*flooder, &items)));
            neighbor_calls.extend(
                [(*neighbor, "get_balance"), (*counter, "get_count")]
                    .map(|(target, method)| harness.start_call(target, method, &NoArguments)),
            );
            harness.advance_time(MILLISECOND);
        }
        neighbor_calls.into_iter().for_each(|call| _ = harness.wait_for_reply::<Amount>(call).unwrap());
        calls
    }

    /// Floods for `duration_ms`, and returns how many of the calls are refused as `over_rate`.
    fn count_refusals(&mut self, duration_ms: u64) -> usize {
        let results = self.run_flood(duration_ms).into_iter().map(|call| self.harness.wait_for_reply::<()>(call));
        results.filter(|result| result.as_ref().unwrap_err().overload_cause() == Some(OverloadCause::OverRate)).count()
    }
}

#[test]
fn large_calls_are_refused_beyond_the_pool_until_the_operator_reserves_their_rate() {
    let mut clients = LedgerClients::new(true);
    let refused_count = clients.count_refusals(2_000);
    assert!(refused_count > 500, "{refused_count} of 2,000 calls were refused");
    set_quota(&mut clients.harness, "fuel_per_second", 12_000_000_000);
    clients.harness.advance_time(Duration::from_secs(1));
    assert_eq!(clients.count_refusals(2_000), 0);
}

#[test]
fn window_of_a_session_on_another_shard_shrinks_beyond_the_pool() {
    let mut clients = LedgerClients::new(false);
    let calls = clients.run_flood(2_000);
    let results = Vec::from_iter(calls.into_iter().filter_map(|call| clients.harness.poll_reply::<()>(call)));
    let is_executed = |result: &&Result<()>| result.as_ref().unwrap_err().overload_cause().is_none();
    let executed_count = results.iter().filter(is_executed).count();
    assert!((100..1_400).contains(&executed_count), "{executed_count} of 2,000 calls have run");
}

#[test]
fn ordinary_calls_of_a_client_are_not_slowed_beside_another_account() {
    for is_local in [true, false] {
        let LedgerClients { mut harness, flooder, counter, .. } = LedgerClients::new(is_local);
        let mut calls = Vec::new();
        for _ in 0..1_000 {
            harness.start_call(counter, "get_count", &NoArguments);
            calls.extend([(); 50].map(|()| harness.start_call(flooder, "get_balance", &NoArguments)));
            harness.advance_time(MILLISECOND);
        }
        harness.advance_time(50 * MILLISECOND);
        assert!(calls.into_iter().all(|call| harness.poll_reply(call) == Some(Ok(1u64))), "is_local {is_local}");
    }
}

#[test]
fn cancel_is_admitted_beyond_the_rate_of_its_account() {
    for is_local in [true, false] {
        let mut clients = LedgerClients::new(is_local);
        let cancels = [(); 30].map(|()| {
            clients.run_flood(100);
            clients.harness.start_urgent_call(clients.flooder, "cancel_offer", &(1,))
        });
        for cancel in cancels {
            assert_eq!(clients.harness.wait_for_reply::<()>(cancel), Ok(()), "is_local {is_local}");
        }
    }
}

#[test]
fn usage_has_the_recent_use_and_the_reservation() {
    let mut harness = Harness::new(HarnessOptions { shard_count: 4, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    let counter = harness.spawn(home, kenvat_modules::COUNTER, &NoArguments).unwrap().root;
    for _ in 0..5_000 {
        harness.start_call(counter, "get_count", &NoArguments);
        harness.advance_time(MILLISECOND);
    }
    type Values = std::collections::BTreeMap<String, u64>;
    let report: std::collections::BTreeMap<String, Values> = harness.call(home, "get_usage", &NoArguments).unwrap();
    let [used_rate, reserved_rate] = ["used_ns_per_s", "reserved_ns_per_s"].map(|name| report["usage"][name]);
    assert!((5_000_000..40_000_000).contains(&used_rate), "1,000 calls per second use {used_rate} ns");
    assert!((2 * used_rate..4 * used_rate).contains(&reserved_rate), "{reserved_rate} ns are reserved for {used_rate}");
}
