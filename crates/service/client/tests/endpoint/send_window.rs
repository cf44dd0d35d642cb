//! The limit on the commands that a session has in flight.

use std::time::Duration;

use kenvat_client::protocol::session::{AdmissionWindow, Command, SessionKey, SessionRequest, SessionResponse};
use kenvat_client::protocol::throttle::get_session_scope;
use kenvat_client::protocol::{Timestamp, VatId};
use kenvat_client::sans_io::{SessionEvent, SessionOptions, SessionTable};

use crate::shard::{Shard, create_deferred_call, create_padded_call};

const MILLISECOND: Duration = Duration::from_millis(1);

struct Client {
    table: SessionTable<()>,
    shard: Shard,
    now: Timestamp,
    sessions: Vec<VatId>,
    sent_count: usize,
    reply_count: usize,
}

impl Client {
    fn new(session_count: u8) -> Self {
        let (table, shard) = (SessionTable::new(SessionOptions::default()), Shard::new());
        let mut client =
            Self { table, shard, now: Timestamp::ZERO, sessions: Vec::new(), sent_count: 0, reply_count: 0 };
        for index in 0..session_count {
            client.table.open_session(&client.shard.token, SessionKey([index; 16]), client.now);
        }
        client.run_for_ms(2);
        client
    }

    fn run_for_ms(&mut self, duration_ms: usize) {
        for _ in 0..duration_ms {
            while let Some((_, request)) = self.table.poll_request() {
                self.sent_count += usize::from(matches!(request, SessionRequest::Submit { .. }));
                self.shard.send_request(0, request);
            }
            self.shard.run_for(MILLISECOND);
            self.now = self.now + MILLISECOND;
            while let Some((_, response)) = self.shard.poll_response() {
                self.table.handle_response(response, self.now);
            }
            self.table.handle_timeout(self.now);
            while let Some(event) = self.table.poll_event() {
                match event {
                    SessionEvent::Opened { session, .. } => self.sessions.push(session),
                    SessionEvent::Reply { .. } => self.reply_count += 1,
                    _ => {}
                }
            }
        }
    }

    fn submit_call(&mut self, session_index: usize, command: Command) -> bool {
        self.table.submit_command(self.sessions[session_index], command, Some(()), self.now).is_ok()
    }
}

/// Together, the calls are three times what the shard queues for one account.
fn assert_each_command_is_sent_once(session_count: u8) {
    const CALL_COUNT: usize = 32_000;
    let mut client = Client::new(session_count);
    for number in 0..CALL_COUNT {
        assert!(
            client.submit_call(number % usize::from(session_count), create_padded_call("echo", number as u64, 1_500))
        );
    }
    for _ in 0..1_000 {
        if client.reply_count < CALL_COUNT {
            client.run_for_ms(10);
        }
    }
    assert_eq!(client.reply_count, CALL_COUNT);
    assert_eq!(client.sent_count, CALL_COUNT, "commands were sent again");
}

#[test]
fn many_sessions_of_one_account_send_each_command_of_their_backlogs_once() {
    assert_each_command_is_sent_once(32);
}

/// Their least windows together exceed the queue.
#[test]
#[should_panic(expected = "commands were sent again")]
fn known_issue_hundreds_of_sessions_send_each_command_of_their_backlogs_once() {
    assert_each_command_is_sent_once(250);
}

/// A session gets advice only with its own calls, so a burst of sessions that each call rarely is not shed by its clients.
#[test]
#[should_panic(expected = "the idle session has no window")]
fn known_issue_idle_session_follows_the_advice_that_its_shard_gives_to_others() {
    let mut client = Client::new(2);
    let (session, window) = (client.sessions[0], AdmissionWindow { open_us: 10_000 });
    client.table.handle_response(SessionResponse::Throttled { session, account: None, window }, client.now);
    let window = client.table.get_admission_window(client.sessions[1], client.now);
    assert!(window.is_some(), "the idle session has no window");
}

#[test]
fn probes_open_the_window_for_calls_that_get_no_reply() {
    const CALL_COUNT: usize = 3_000;
    let mut client = Client::new(1);
    for _ in 0..CALL_COUNT {
        assert!(client.submit_call(0, Command::Drop { slots: vec![7] }));
    }
    client.run_for_ms(100);
    assert_eq!(client.sent_count, CALL_COUNT);
}

#[test]
fn advice_expires_once_the_shard_has_admitted_the_waiting_calls() {
    let mut client = Client::new(1);
    let (session, window) = (client.sessions[0], AdmissionWindow { open_us: 10_000 });
    client.table.handle_response(SessionResponse::Throttled { session, account: None, window }, client.now);
    assert!(client.submit_call(0, create_padded_call("echo", 1, 8)));
    client.now = client.now + 500 * MILLISECOND;
    assert_eq!(client.table.get_admission_window(session, client.now).map(|window| window.open_us / 10), Some(1_000));
    client.run_for_ms(2);
    assert_eq!(client.table.get_admission_window(session, client.now), None);
}

#[test]
fn overload_admits_no_ordinary_call_behind_commands_that_wait_in_the_client() {
    let mut client = Client::new(2);
    (0..2_000).for_each(|number| assert!(client.submit_call(0, create_deferred_call(number))));
    for session in client.sessions.clone() {
        let (account, window) = (Some(get_session_scope(session)), AdmissionWindow { open_us: 40_000 });
        client.table.handle_response(SessionResponse::Throttled { session, account, window }, client.now);
    }
    assert_eq!([0, 1].map(|index| client.submit_call(index, create_deferred_call(0))), [false, true]);
    let window = client.table.get_admission_window(client.sessions[0], client.now);
    assert_eq!(window, Some(AdmissionWindow { open_us: 0 }), "the gateway passes this window to its clients");
    let mut cancel = create_deferred_call(0);
    if let Command::Call { is_urgent, .. } = &mut cancel {
        *is_urgent = true;
    }
    assert!(client.submit_call(0, cancel));
}
