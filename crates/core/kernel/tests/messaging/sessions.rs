//! The session protocol, request by request. Creating an account is the effect that must happen once.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, Encode, encode_payload};
use kenvat_harness::{
    Cluster, Handle, Harness, HarnessOptions, NoArguments, ShardId, SpawnOptions, Status, VatId, create_own_handle,
};
use kenvat_protocol::client::Party;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::session::{
    CallState, ClaimAnswer, ClaimMode, ClientHandle, Command, Event, EventKind, Grant, MAX_BUILT_IN_PAYLOAD_BYTES,
    MAX_FENCED_SEQUENCE_COUNT, MAX_SAVED_EVENT_BYTES, ROOT_SLOT, ReplyReport, ReplylessSequences, SESSION_IDLE_TIMEOUT,
    SessionCredential, SessionKey, SessionRequest, SessionResponse,
};
use kenvat_protocol::tables::{SESSION_EVENTS, SESSION_NUMBERING, SESSION_SKIPS, SESSION_UNANSWERED_CALLS, create_key};
use kenvat_protocol::{Role, TokenHash};

use crate::support::{assert_error, get_usage, measure_settled_state};

const KEY: SessionKey = SessionKey([7; 16]);

struct Client {
    cluster: Cluster,
    credential: SessionCredential,
    /// What [`Self::create_position`] expects.
    replyless: ReplylessSequences,
    last_possible_gap: u64,
    party: Party,
}

impl Client {
    fn new() -> Self {
        let cluster = Cluster::new(HarnessOptions::default());
        let credential = SessionCredential { session: VatId(0), key: KEY };
        let mut client = Self {
            cluster,
            credential,
            replyless: ReplylessSequences::default(),
            last_possible_gap: 0,
            party: Party::ANONYMOUS,
        };
        client.credential.session = client.open_session();
        client
    }

    fn open_session(&mut self) -> VatId {
        self.open_session_with_secret(self.cluster.admin_token().secret)
    }

    fn open_session_with_secret(&mut self, token_secret: [u8; 32]) -> VatId {
        match self.send_request(SessionRequest::Open { request_id: 1, token_secret, key: KEY, idle_timeout_ms: None })[..]
        {
            [SessionResponse::Opened { session, party, .. }] => {
                self.party = party;
                session
            }
            ref responses => panic!("expected Opened, got {responses:?}"),
        }
    }

    fn collect_responses(&mut self, duration: Duration) -> Vec<SessionResponse> {
        let deadline = self.cluster.clock().now + duration;
        while self.cluster.clock().now < deadline {
            self.cluster.run_step(deadline);
        }
        std::iter::from_fn(|| self.cluster.poll_response()).collect()
    }

    fn send_request(&mut self, request: SessionRequest) -> Vec<SessionResponse> {
        self.cluster.send_request(ShardId::ROOT, request);
        self.collect_responses(Duration::from_secs(1))
    }

    fn submit_command(&mut self, sequence: u64, command: Command) -> Vec<SessionResponse> {
        self.send_request(SessionRequest::Submit {
            credential: self.credential,
            epoch: Some(0),
            sequence,
            confirmed_event: 0,
            command,
        })
    }

    fn resume_session(&mut self, confirmed_event: u64) -> Vec<SessionResponse> {
        let credential = self.credential;
        self.send_request(SessionRequest::Resume {
            credential,
            epoch: Some(0),
            probe_id: 9,
            confirmed_event,
            received_event: 0,
            is_renewal: false,
        })
    }

    fn create_position(
        &self,
        probe_id: u64,
        [admitted_sequence, confirmed_event, last_event]: [u64; 3],
    ) -> SessionResponse {
        let session = self.credential.session;
        let (replyless, party) = (self.replyless.clone(), self.party);
        SessionResponse::Resumed {
            session,
            probe_id,
            admitted_sequence,
            confirmed_event,
            last_event,
            last_possible_gap: self.last_possible_gap,
            replyless,
            party,
        }
    }
}

fn create_call(method: &str, arguments: &dyn Encode) -> Command {
    let payload = encode_payload(arguments).0.into();
    Command::Call {
        target_slot: ROOT_SLOT,
        method: method.into(),
        payload,
        handles: Default::default(),
        is_urgent: false,
    }
}

fn create_account_command() -> Command {
    create_call("create_account", &("alice", ByteString(vec![1; 32])))
}

#[track_caller]
fn get_reply_status(responses: &[SessionResponse]) -> Status {
    match responses {
        [SessionResponse::Event { event: Event { kind: EventKind::Reply { status, .. }, .. }, .. }] => {
            Status::from_code(*status).unwrap()
        }
        _ => panic!("expected one reply, got {responses:?}"),
    }
}

#[track_caller]
fn assert_ended(responses: &[SessionResponse]) {
    assert!(matches!(responses, [SessionResponse::Ended { .. }]), "{responses:?}");
}

#[test]
fn repeated_command_runs_once_and_its_reply_is_saved_until_confirmed() {
    let mut client = Client::new();
    let responses = client.submit_command(1, create_account_command());
    assert_eq!(get_reply_status(&responses), Status::Ok);
    client.cluster.crash_shard(ShardId::ROOT);
    assert_eq!(client.submit_command(1, create_account_command()), []);
    assert_eq!(client.resume_session(0), [responses[0].clone(), client.create_position(9, [1, 0, 1])]);
    assert_eq!(client.resume_session(u64::MAX), [client.create_position(9, [1, 1, 1])]);
    assert_eq!(client.submit_command(1, create_account_command()), []);
}

#[test]
fn command_after_a_gap_is_reported_and_not_run() {
    let mut client = Client::new();
    assert_eq!(client.submit_command(2, create_account_command()), [client.create_position(0, [0, 0, 0])]);
    assert_eq!(get_reply_status(&client.submit_command(1, create_account_command())), Status::Ok);
}

#[test]
fn fence_makes_skipped_commands_duplicates_across_a_failover() {
    let (mut client, fence_sequence) = (Client::new(), 1 + MAX_FENCED_SEQUENCE_COUNT);
    for sequence in [fence_sequence + 1, u64::MAX] {
        assert_eq!(client.submit_command(sequence, Command::Fence), [client.create_position(0, [0, 0, 0])]);
    }
    assert_eq!(client.submit_command(fence_sequence, Command::Fence), []);
    client.replyless.append_run(1..=fence_sequence);
    client.cluster.crash_shard(ShardId::ROOT);
    for delayed_command in [create_account_command(), Command::Fence] {
        assert_eq!(client.submit_command(1, delayed_command), []);
    }
    assert_eq!(get_reply_status(&client.submit_command(fence_sequence + 1, create_account_command())), Status::Ok);
}

impl Client {
    fn claim_session(&mut self, expected_epoch: u64, mode: ClaimMode) -> ClaimAnswer {
        let request = SessionRequest::Claim { credential: self.credential, request_id: 1, expected_epoch, mode };
        match self.send_request(request).pop() {
            Some(SessionResponse::ClaimAnswered { answer, .. }) => answer,
            response => panic!("expected ClaimAnswered, got {response:?}"),
        }
    }

    fn obtain_grant(&mut self, expected_epoch: u64, mode: ClaimMode) -> Grant {
        let ClaimAnswer::Granted(grant) = self.claim_session(expected_epoch, mode) else { panic!("it was refused") };
        grant
    }

    fn submit_in_epoch(&mut self, epoch: Option<u64>, sequence: u64, command: Command) -> Vec<SessionResponse> {
        self.send_request(SessionRequest::Submit {
            credential: self.credential,
            epoch,
            sequence,
            confirmed_event: 0,
            command,
        })
    }

    fn count_keys(&mut self, table: u8) -> usize {
        self.cluster.get_state(ShardId::ROOT).values.keys().filter(|key| key.table == table).count()
    }
}

#[test]
fn claim_is_granted_once_and_supersedes_the_earlier_epoch_across_a_failover() {
    let mut client = Client::new();
    let Grant { epoch, first_sequence, .. } = client.obtain_grant(0, ClaimMode::Reserve);
    client.cluster.crash_shard(ShardId::ROOT);
    assert_eq!(client.claim_session(0, ClaimMode::Reserve), ClaimAnswer::Refused { epoch: 1 });
    let session = client.credential.session;
    assert_eq!(client.submit_command(1, create_account_command()), [SessionResponse::Superseded { session, epoch: 0 }]);
    let responses = client.submit_in_epoch(Some(epoch), first_sequence, create_account_command());
    assert_eq!(get_reply_status(&responses), Status::Ok);
}

#[test]
fn reserved_number_skips_nothing_once_its_epoch_has_a_command() {
    let mut client = Client::new();
    let Grant { epoch, first_sequence, .. } = client.obtain_grant(0, ClaimMode::Reserve);
    assert_eq!(
        client.submit_in_epoch(None, first_sequence, create_account_command()),
        [client.create_position(0, [0, 0, 0])]
    );
    client.submit_in_epoch(Some(epoch), 1, create_call("list_accounts", &NoArguments));
    let responses = client.submit_in_epoch(Some(epoch), first_sequence, create_account_command());
    assert_eq!(responses, [client.create_position(0, [1, 0, 1])]);
}

#[test]
fn early_command_of_an_earlier_epoch_does_not_run_behind_a_successors_command() {
    let mut client = Client::new();
    let (credential, command) = (client.credential, create_account_command());
    let list_accounts = create_call("list_accounts", &NoArguments);
    for request in [
        SessionRequest::Submit { credential, epoch: Some(0), sequence: 2, confirmed_event: 0, command },
        SessionRequest::Claim { credential, request_id: 1, expected_epoch: 0, mode: ClaimMode::Reserve },
        SessionRequest::Submit { credential, epoch: Some(1), sequence: 1, confirmed_event: 0, command: list_accounts },
    ] {
        client.cluster.send_request(ShardId::ROOT, request);
    }
    client.collect_responses(Duration::from_secs(1));
    assert_eq!(get_reply_status(&client.submit_in_epoch(Some(1), 2, create_account_command())), Status::Ok);
}

#[test]
fn skips_are_remembered_until_a_claim_passes_them_or_the_session_ends() {
    let mut client = Client::new();
    let grants = [0, 1, 2].map(|epoch| client.obtain_grant(epoch, ClaimMode::Skip { oldest_sequence: 1 }));
    assert_eq!(client.count_keys(SESSION_SKIPS), 3);
    client.cluster.crash_shard(ShardId::ROOT);
    client.obtain_grant(3, ClaimMode::Skip { oldest_sequence: grants[1].admitted_sequence });
    assert_eq!(client.count_keys(SESSION_SKIPS), 3);
    client.obtain_grant(4, ClaimMode::Skip { oldest_sequence: u64::MAX });
    assert_eq!(client.count_keys(SESSION_SKIPS), 1);
    assert_ended(&client.send_request(SessionRequest::Close { credential: client.credential, epoch: Some(5) }));
    assert_eq!([SESSION_SKIPS, SESSION_NUMBERING].map(|table| client.count_keys(table)), [0, 0]);
}

#[test]
fn session_that_version_0_3_0_has_saved_keeps_its_replyless_numbers_and_can_be_claimed() {
    let mut client = Client::new();
    client.submit_command(9, Command::Fence);
    client.replyless.append_run(1..=9);
    client.cluster.stop_shard(ShardId::ROOT);
    let key = create_key(SESSION_NUMBERING, client.credential.session.index());
    client.cluster.get_state(ShardId::ROOT).values.insert(key, encode_value(&client.replyless).to_vec());
    client.cluster.start_shard(ShardId::ROOT);
    let grant = client.obtain_grant(0, ClaimMode::Skip { oldest_sequence: 1 });
    assert_eq!(grant.replyless_runs, [1..=10 + MAX_FENCED_SEQUENCE_COUNT]);
}

#[test]
fn delayed_duplicates_do_not_revive_a_closed_session() {
    let mut client = Client::new();
    assert_eq!(client.open_session(), client.credential.session);
    client.submit_command(1, create_account_command());
    assert_ended(&client.send_request(SessionRequest::Close { credential: client.credential, epoch: Some(0) }));
    client.cluster.crash_shard(ShardId::ROOT);
    assert_ne!(client.open_session(), client.credential.session);
    assert_ended(&client.submit_command(1, create_account_command()));
}

#[test]
fn wrong_key_id_or_token_gets_nothing() {
    let mut client = Client::new();
    client.submit_command(1, create_account_command());
    let valid = client.credential;
    for (session, key) in [
        (valid.session, SessionKey([8; 16])),
        (VatId::new(ShardId::ROOT, Role::Contract, valid.session.index()), KEY),
        (VatId(u64::MAX), KEY),
    ] {
        client.credential = SessionCredential { session, key };
        assert_ended(&client.resume_session(1));
        client.cluster.crash_shard(ShardId::ROOT);
        assert_ended(&client.send_request(SessionRequest::Close { credential: client.credential, epoch: Some(0) }));
    }
    let responses = client.send_request(SessionRequest::Open {
        request_id: 2,
        token_secret: [0; 32],
        key: KEY,
        idle_timeout_ms: None,
    });
    assert!(matches!(responses[..], [SessionResponse::OpenRefused { request_id: 2, .. }]));
    client.credential = valid;
    assert_eq!(client.resume_session(0).len(), 2, "the saved reply is untouched");
}

#[test]
fn leader_without_a_quorum_answers_nothing() {
    let mut client = Client::new();
    client.submit_command(1, create_call("list_accounts", &NoArguments));
    client.cluster.set_commits_paused(ShardId::ROOT, true);
    assert_eq!(client.resume_session(0), []);
    assert_eq!(
        client.send_request(SessionRequest::Open {
            request_id: 2,
            token_secret: [0; 32],
            key: KEY,
            idle_timeout_ms: None
        }),
        []
    );
    assert_eq!(client.submit_command(2, create_call("unknown", &NoArguments)), []);
    assert_eq!(client.submit_command(3, create_account_command()), []);
    assert_eq!(client.cluster.sum_metric("channel_packets_total"), 0);
    client.cluster.set_commits_paused(ShardId::ROOT, false);
    assert_eq!(client.collect_responses(Duration::from_secs(1)).len(), 5);
}

#[test]
fn leader_without_a_quorum_holds_bounded_input() {
    let mut client = Client::new();
    client.cluster.set_commits_paused(ShardId::ROOT, true);
    let command = create_call("upload", &(ByteString(vec![0; 1 << 20]),));
    (1..=100).for_each(|sequence| _ = client.submit_command(sequence, command.clone()));
    assert!(client.cluster.sum_metric("uncommitted_bytes") < 20 << 20);
    let dropped_count = client.cluster.sum_metric("dropped_requests_total");
    assert!((60..75).contains(&dropped_count), "{dropped_count}");
    client.cluster.set_commits_paused(ShardId::ROOT, false);
    assert_eq!(client.collect_responses(Duration::from_secs(1)).len() as u64, 100 - dropped_count);
}

#[test]
fn invalid_commands_get_error_replies() {
    let mut client = Client::new();
    let create_raw_call = |target_slot, method_length, payload_bytes, handles: Vec<ClientHandle>| Command::Call {
        target_slot,
        is_urgent: false,
        method: "m".repeat(method_length),
        payload: vec![0; payload_bytes].into(),
        handles: handles.into(),
    };
    let cases = [
        (create_raw_call(1, 1, 1, vec![]), Status::InvalidReference),
        (create_raw_call(0, 1, 1, vec![ClientHandle::Slot(u64::MAX)]), Status::InvalidReference),
        (create_raw_call(0, 65, 1, vec![]), Status::LimitExceeded),
        (create_raw_call(0, 1, MAX_BUILT_IN_PAYLOAD_BYTES + 1, vec![]), Status::LimitExceeded),
        (create_raw_call(0, 1, 1, vec![ClientHandle::Own(0); 1025]), Status::LimitExceeded),
        (Command::Attenuate { slot: 5, methods: None, expiry_us: None }, Status::InvalidReference),
        (
            Command::Attenuate { slot: 0, methods: Some(vec![String::new(); 33]), expiry_us: None },
            Status::LimitExceeded,
        ),
        (Command::Drop { slots: vec![1; 1 << 17] }, Status::LimitExceeded),
    ];
    for (sequence, (command, expected_status)) in (1..).zip(cases) {
        assert_eq!(get_reply_status(&client.submit_command(sequence, command)), expected_status, "case {sequence}");
    }
}

#[test]
fn session_expires_only_after_the_idle_timeout() {
    let mut client = Client::new();
    client.submit_command(1, create_account_command());
    for _ in 0..2 {
        assert_eq!(client.collect_responses(SESSION_IDLE_TIMEOUT), []);
        assert_eq!(client.resume_session(0).len(), 2);
    }
    assert_ended(&client.collect_responses(SESSION_IDLE_TIMEOUT.mul_f64(1.03)));
    assert_ended(&client.submit_command(1, create_account_command()));
}

#[test]
fn dropped_slot_stays_empty() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let copy = harness.attenuate(home, None, None).unwrap();
    get_usage(&mut harness, copy);
    harness.submit_command(home, Command::Drop { slots: vec![copy.value, copy.value, ROOT_SLOT, 99] });
    assert_ne!(harness.attenuate(home, None, None).unwrap(), copy);
    for _ in 0..2 {
        assert_error(harness.call::<()>(copy, "get_usage", &NoArguments), Status::InvalidReference, "slot 1");
        harness.crash_all_shards();
    }
}

#[test]
fn closed_session_leaves_no_state() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let token = harness.export_token(home, home).unwrap();
    let (expected_record_count, _) = measure_settled_state(&mut harness);
    let root = harness.open_session(token).unwrap();
    for _ in 0..2000 {
        harness.submit_command(root, Command::Attenuate { slot: ROOT_SLOT, methods: None, expiry_us: None });
    }
    harness.close_session(root);
    harness.crash_all_shards();
    assert!(harness.cluster().get_state(token.shard).values.len() > 2000, "deletion takes several batches");
    assert_eq!(measure_settled_state(&mut harness).0, expected_record_count);
}

#[test]
fn evicted_sessions_continue_where_they_were() {
    let mut options = HarnessOptions::default();
    options.kernel.max_resident_sessions = 2;
    let mut harness = Harness::new(options);
    let home = harness.create_account("alice");
    let token = harness.export_token(home, home).unwrap();
    let mut references: Vec<Handle> = (0..20).map(|_| harness.open_session(token).unwrap()).collect();
    for round in 1..=3 {
        for reference in &mut references {
            *reference = harness.attenuate(*reference, None, None).unwrap();
            assert_eq!(reference.value, round);
        }
        harness.wait_until("sessions are evicted", |harness| {
            (harness.cluster().sum_metric("resident_sessions") < 15).then_some(())
        });
    }
}

#[test]
fn new_leader_loads_sessions_only_when_they_are_used() {
    let mut client = Client::new();
    let token_secret = client.cluster.admin_token().secret;
    let mut responses = Vec::new();
    // The shard's request queue does not hold all of them at once.
    for request_ids in [0..50_000, 50_000..100_000] {
        for request_id in request_ids {
            let key = SessionKey(u128::from(request_id).to_le_bytes());
            client.cluster.send_request(
                ShardId::ROOT,
                SessionRequest::Open { request_id, token_secret, key, idle_timeout_ms: None },
            );
        }
        responses.extend(client.collect_responses(Duration::from_secs(1)));
    }
    assert_eq!(responses.iter().filter(|response| response.is_authenticated()).count(), 100_000);
    client.cluster.crash_shard(ShardId::ROOT);
    assert_eq!(client.resume_session(0), [client.create_position(9, [0, 0, 0])]);
    assert_eq!(client.cluster.sum_metric("resident_sessions"), 1);
}

#[test]
fn session_with_too_many_unconfirmed_events_waits_for_a_confirmation() {
    let mut client = Client::new();
    let (own_object, secret) = (create_own_handle(1), [3; 32]);
    let payload = encode_payload(&(own_object, ByteString(TokenHash::from_secret(&secret).0.into()))).0.into();
    let handles = vec![ClientHandle::Own(1)].into();
    client.submit_command(
        1,
        Command::Call { target_slot: ROOT_SLOT, method: "export_token".into(), payload, handles, is_urgent: false },
    );
    let receiver = (client.credential, client.party);
    client.credential.session = client.open_session_with_secret(secret);

    let command = create_call("notify", &(ByteString(vec![0; 1_000_000]),));
    let accepted_count = MAX_SAVED_EVENT_BYTES.div_ceil(1_000_000);
    (1..=accepted_count).for_each(|sequence| assert_eq!(client.submit_command(sequence, command.clone()).len(), 2));
    client.cluster.crash_shard(ShardId::ROOT);
    assert_eq!(get_reply_status(&client.submit_command(accepted_count + 1, command)), Status::Overloaded);

    (client.credential, client.party) = receiver;
    client.last_possible_gap = accepted_count + 1;
    let position = client.create_position(0, [1, 0, accepted_count + 1]);
    assert_eq!(client.submit_command(2, create_account_command()), [position]);
    assert_eq!(client.resume_session(10).len(), 3, "two events fill the answer to one Resume");
    assert_eq!(get_reply_status(&client.submit_command(2, create_account_command())), Status::Ok);
}

#[test]
fn command_that_overtakes_its_predecessor_runs_without_a_resend() {
    let mut client = Client::new();
    for sequence in [3, 2, 1] {
        let (credential, command) = (client.credential, create_call("find_account", &("alice",)));
        client.cluster.send_request(
            ShardId::ROOT,
            SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event: 0, command },
        );
    }
    client.collect_responses(Duration::from_secs(1));
    assert_eq!(client.resume_session(3), [client.create_position(9, [3, 3, 3])]);
}

#[test]
fn query_tells_unanswered_calls_from_confirmed_ones_across_failovers() {
    const LAST_SEQUENCE: u64 = 3_000;
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let options = SpawnOptions { shard: Some(ShardId::ROOT), ..SpawnOptions::default() };
    let counter = harness.spawn_with_options(home, kenvat_modules::COUNTER, &NoArguments, options).unwrap().root;
    let token = harness.export_token(home, counter).unwrap();
    let mut client = Client::new();
    std::mem::swap(&mut client.cluster, harness.cluster());
    client.collect_responses(Duration::from_secs(1));
    client.credential.session = client.open_session_with_secret(token.secret);

    // More words than the progress record holds have a slow call, and every second of those ends within a minute.
    let get_delay_ms = |sequence: u64| {
        [3_600_000, 30_000, 0][if sequence.is_multiple_of(50) { (sequence / 50 % 2) as usize } else { 2 }]
    };
    for sequence in 1..=LAST_SEQUENCE {
        let (credential, command) = (client.credential, create_call("add_later", &(1, get_delay_ms(sequence))));
        client.cluster.send_request(
            ShardId::ROOT,
            SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event: 0, command },
        );
        client.collect_responses(Duration::from_millis(2));
    }
    for (elapsed_s, max_answered_delay_ms) in [(1, 0), (60, 30_000)] {
        client.collect_responses(Duration::from_secs(elapsed_s));
        client.cluster.crash_shard(ShardId::ROOT);
        client.resume_session(u64::MAX);
        for sequence in (25..=LAST_SEQUENCE + 25).step_by(25) {
            let credential = client.credential;
            client.cluster.send_request(
                ShardId::ROOT,
                SessionRequest::QueryCall { credential, epoch: Some(0), query_id: 1, sequence },
            );
            let responses = client.collect_responses(Duration::from_millis(50));
            let [SessionResponse::CallReported { state, .. }] = responses[..] else { panic!("{responses:?}") };
            let is_unanswered = sequence > LAST_SEQUENCE || get_delay_ms(sequence) > max_answered_delay_ms;
            assert_eq!(state == CallState::Unanswered, is_unanswered, "call {sequence} is {state:?}");
        }
    }
    let count_words = |client: &mut Client| {
        let keys = client.cluster.get_state(ShardId::ROOT).values.keys();
        keys.filter(|key| key.table == SESSION_UNANSWERED_CALLS).count()
    };
    assert!(count_words(&mut client) > 0);
    client.send_request(SessionRequest::Close { credential: client.credential, epoch: Some(0) });
    assert_eq!(count_words(&mut client), 0);
}

#[test]
fn single_confirmed_replies_are_skipped_and_counted_once() {
    // After a crash the sizes of the events are not in memory.
    for (crashes_before, crashes_after) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut client = Client::new();
        let (credential, session) = (client.credential, client.credential.session);
        let events =
            Vec::from_iter((1..=6).flat_map(|sequence| client.submit_command(sequence, create_account_command())));
        if crashes_before {
            client.cluster.crash_shard(ShardId::ROOT);
            client.resume_session(0);
        }
        let indexes = vec![0, 2, 3, 3, 6, 7, u64::MAX];
        let responses = client.send_request(SessionRequest::ConfirmReplies {
            credential,
            epoch: Some(0),
            indexes: indexes.clone(),
        });
        assert_eq!(responses, [SessionResponse::RepliesConfirmed { session, indexes }]);
        if crashes_after {
            client.cluster.crash_shard(ShardId::ROOT);
        }
        let [first_gap, last_gap] = [2..=3, 6..=6].map(|indexes| SessionResponse::EventsSkipped { session, indexes });
        client.last_possible_gap = 6;
        let report = ReplyReport { last_index: u64::MAX, confirmed_indexes: vec![2, 3, 6] };
        let indexes = (1..=7).chain([u64::MAX]).collect();
        let responses =
            client.send_request(SessionRequest::QueryReplies { credential, epoch: Some(0), query_id: 1, indexes });
        assert_eq!(responses, [SessionResponse::RepliesReported { session, query_id: 1, report }]);
        let position = client.create_position(9, [6, 0, 6]);
        let expected_responses = [&events[0], &first_gap, &events[3], &events[4], &last_gap, &position];
        assert_eq!(client.resume_session(0), expected_responses.map(Clone::clone));
        assert_eq!(client.resume_session(2).pop(), Some(client.create_position(9, [6, 2, 6])));

        // Both requests delete event 5 before either has committed.
        client.cluster.send_request(
            ShardId::ROOT,
            SessionRequest::ConfirmReplies { credential, epoch: Some(0), indexes: vec![5] },
        );
        assert_eq!(client.resume_session(u64::MAX).pop(), Some(client.create_position(9, [6, 6, 6])));
        assert!(client.cluster.get_state(ShardId::ROOT).values.keys().all(|key| key.table != SESSION_EVENTS));
        assert_eq!(client.submit_command(7, create_account_command()).len(), 1);
    }
}

#[test]
fn confirm_replies_ignores_the_index_of_a_message() {
    for crashes in [false, true] {
        let mut client = Client::new();
        let (credential, session, secret) = (client.credential, client.credential.session, [3; 32]);
        let arguments = (create_own_handle(1), ByteString(TokenHash::from_secret(&secret).0.into()));
        let (payload, handles) = (encode_payload(&arguments).0.into(), vec![ClientHandle::Own(1)].into());
        client.submit_command(
            1,
            Command::Call { target_slot: ROOT_SLOT, method: "export_token".into(), payload, handles, is_urgent: false },
        );
        client.credential.session = client.open_session_with_secret(secret);
        client.submit_command(1, create_call("notify", &NoArguments));
        if crashes {
            client.cluster.crash_shard(ShardId::ROOT);
            client.resume_session(0);
        }
        client.send_request(SessionRequest::ConfirmReplies { credential, epoch: Some(0), indexes: vec![1, 2] });
        let responses = client.send_request(SessionRequest::QueryReplies {
            credential,
            epoch: Some(0),
            query_id: 1,
            indexes: vec![1, 2],
        });
        let report = ReplyReport { last_index: 2, confirmed_indexes: vec![1] };
        assert_eq!(responses, [SessionResponse::RepliesReported { session, query_id: 1, report }]);
    }
}
