//! Sessions with an idle timeout, and an account's list of its sessions.

use std::time::Duration;

use kenvat_harness::interface::Decode;
use kenvat_harness::{Handle, Harness, NoArguments, Status, VatId};
use kenvat_protocol::session::{SessionCredential, SessionKey, SessionRequest, SessionResponse};
use kenvat_protocol::tables::SESSION_TIMEOUTS;
use kenvat_protocol::{ShardId, Token, TokenHash};

use crate::support::{assert_error, get_usage};

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct SessionEntry {
    session: u64,
    idle_ms: u64,
    idle_timeout_ms: u64,
}

#[derive(Decode)]
#[value(crate = kenvat_harness::interface)]
struct SessionPage {
    items: Vec<SessionEntry>,
    next: Option<u64>,
}

#[derive(Decode)]
#[value(crate = kenvat_harness::interface)]
struct ExportedToken {
    shard: u32,
}

struct Fixture {
    harness: Harness,
    home: Handle,
    token: Token,
}

impl Fixture {
    fn new() -> Self {
        let mut harness = Harness::default();
        let (home, secret) = (harness.create_account("alice"), [5; 32]);
        let hash = hex::encode(TokenHash::from_secret(&secret).0);
        let ExportedToken { shard } = harness.call(home, "export_token", &(home, hash)).unwrap();
        Self { harness, home, token: Token { shard: ShardId(shard), secret } }
    }

    fn advance_time(&mut self, duration_s: u64) -> Vec<SessionResponse> {
        let cluster = self.harness.cluster();
        let deadline = cluster.clock().now + Duration::from_secs(duration_s);
        while cluster.clock().now < deadline {
            cluster.run_step(deadline);
        }
        std::iter::from_fn(|| cluster.poll_response()).collect()
    }

    fn open_sessions(
        &mut self,
        keys: std::ops::Range<u128>,
        idle_timeout_ms: Option<u64>,
    ) -> Vec<Result<SessionCredential, String>> {
        for key in keys {
            let (request_id, key) = (key as u64, SessionKey(key.to_le_bytes()));
            let request = SessionRequest::Open { request_id, token_secret: self.token.secret, key, idle_timeout_ms };
            self.harness.cluster().send_request(self.token.shard, request);
        }
        let convert_response = |response| match response {
            SessionResponse::Opened { request_id, session, .. } => {
                Ok(SessionCredential { session, key: SessionKey(u128::from(request_id).to_le_bytes()) })
            }
            response => Err(format!("{response:?}")),
        };
        self.advance_time(1).into_iter().map(convert_response).collect()
    }

    fn open_session(&mut self, key: u128, idle_timeout_ms: Option<u64>) -> SessionCredential {
        self.open_sessions(key..key + 1, idle_timeout_ms).remove(0).unwrap()
    }

    fn send_request(&mut self, credential: SessionCredential) {
        let request = SessionRequest::Resume {
            credential,
            epoch: None,
            probe_id: 1,
            confirmed_event: 0,
            received_event: 0,
            is_renewal: false,
        };
        self.harness.cluster().send_request(self.token.shard, request);
    }

    fn list_sessions(&mut self, min_idle_ms: u64) -> Vec<SessionEntry> {
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let page: SessionPage = self.harness.call(self.home, "list_sessions", &(min_idle_ms, cursor)).unwrap();
            entries.extend(page.items);
            cursor = page.next;
            if cursor.is_none() {
                return entries;
            }
        }
    }

    fn is_open(&mut self, credential: SessionCredential) -> bool {
        self.list_sessions(0).iter().any(|entry| entry.session == credential.session.0)
    }

    fn count_timeout_records(&mut self) -> usize {
        self.harness.run_until_idle();
        self.harness
            .cluster()
            .get_state(self.token.shard)
            .values
            .keys()
            .filter(|key| key.table == SESSION_TIMEOUTS)
            .count()
    }
}

#[test]
fn session_ends_within_ten_seconds_after_its_idle_timeout_also_across_failovers() {
    for has_failovers in [false, true] {
        let mut fixture = Fixture::new();
        let (short, long, unlimited) = (
            fixture.open_session(1, Some(60_000)),
            fixture.open_session(2, Some(3_600_000)),
            fixture.open_session(3, None),
        );
        for _ in 0..8 {
            fixture.send_request(short);
            fixture.advance_time(1);
            if has_failovers {
                fixture.harness.crash_all_shards();
            }
            fixture.advance_time(57);
            assert!(fixture.is_open(short));
        }
        fixture.advance_time(13);
        assert_eq!([short, long, unlimited].map(|session| fixture.is_open(session)), [false, true, true]);
        fixture.send_request(short);
        assert!(matches!(fixture.advance_time(1)[..], [SessionResponse::Ended { .. }]));
        fixture.advance_time(3600);
        assert_eq!([long, unlimited].map(|session| fixture.is_open(session)), [false, true]);
        assert_eq!(fixture.count_timeout_records(), 0);
    }
}

#[test]
fn client_has_time_to_reach_a_new_leader() {
    let mut fixture = Fixture::new();
    let session = fixture.open_session(1, Some(60_000));
    fixture.advance_time(58);
    fixture.harness.crash_all_shards();
    fixture.advance_time(25);
    assert!(fixture.is_open(session));
    fixture.advance_time(10);
    assert!(!fixture.is_open(session));
}

#[test]
fn many_sessions_are_listed_once_and_expire_together() {
    let mut fixture = Fixture::new();
    let initial_count = get_usage(&mut fixture.harness, fixture.home)["session_count"];
    let sessions = fixture.open_sessions(0..1500, Some(60_000));
    let mut entries = fixture.list_sessions(0);
    entries.retain(|entry| entry.idle_timeout_ms == 60_000);
    assert!(
        entries.iter().map(|entry| entry.session).eq(sessions.into_iter().map(|session| session.unwrap().session.0))
    );
    fixture.advance_time(71);
    assert_eq!(get_usage(&mut fixture.harness, fixture.home)["session_count"], initial_count);
    for timeout_ms in [0, 59_999, 100 * 24 * 3_600_000 + 1, u64::MAX] {
        let result = fixture.open_sessions(0..1, Some(timeout_ms)).remove(0);
        assert!(result.unwrap_err().contains("is not from 60000 to 8640000000"));
    }
}

#[test]
fn only_the_account_and_the_operator_close_a_session_and_only_if_it_is_still_idle() {
    let mut fixture = Fixture::new();
    let (first, second) = (fixture.open_session(1, Some(3_600_000)), fixture.open_session(2, None));
    fixture.advance_time(600);
    get_usage(&mut fixture.harness, fixture.home);
    let entries = fixture.list_sessions(500_000);
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| VatId(entry.session))), [first.session, second.session]);
    assert!(entries.iter().all(|entry| (590_000..=603_000).contains(&entry.idle_ms)), "{entries:?}");
    fixture.send_request(second);
    fixture.advance_time(1);

    let (home, other_home, administration) =
        (fixture.home, fixture.harness.create_account("bob"), fixture.harness.administration());
    let harness = &mut fixture.harness;
    assert_eq!(harness.call(other_home, "close_session", &(first.session.0,)), Ok(false));
    assert_eq!(harness.call(administration, "close_session", &("bob", first.session.0)), Ok(false));
    assert_eq!(harness.call(home, "close_session", &(second.session.0, 500_000)), Ok(false));
    for expected_result in [true, false] {
        assert_eq!(harness.call(home, "close_session", &(first.session.0, 500_000)), Ok(expected_result));
        assert_eq!(harness.call(administration, "close_session", &("alice", second.session.0)), Ok(expected_result));
    }
    let home_id = harness.get_vat_id(home).0;
    assert_error(
        harness.call::<bool>(home, "close_session", &(home_id,)),
        Status::InvalidArgument,
        "not a session's id",
    );
    assert_error(
        harness.call::<bool>(home, "close_session", &NoArguments),
        Status::InvalidArgument,
        "too few arguments",
    );
    assert_eq!(fixture.count_timeout_records(), 0);
}

#[test]
fn session_is_not_idle_between_the_requests_of_a_waiting_client() {
    let mut fixture = Fixture::new();
    let credential = fixture.open_session(1, None);
    let close_if_idle =
        |fixture: &mut Fixture| fixture.harness.call(fixture.home, "close_session", &(credential.session.0, 1));
    for _ in 0..3 {
        fixture.advance_time(21);
        assert_eq!(close_if_idle(&mut fixture), Ok(false));
        fixture.send_request(credential);
    }
    fixture.advance_time(41);
    assert_eq!(close_if_idle(&mut fixture), Ok(true));
}
