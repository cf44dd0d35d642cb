//! Seeded sequences of calls, drops, resumes and faults of several clients that use one session in turn.
//!
//! Only the handle of the latest resume makes calls and confirms events. Calls are numbered in the order of their
//! submission, so the shard must run them in ascending order. `KENVAT_TAKEOVER_SEED` runs and prints one seed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kenvat_client::Token;
use kenvat_client::protocol::client::Party;
use kenvat_client::protocol::session::{Command, EventKind, SessionCredential, SessionRequest, SessionResponse};
use kenvat_client::protocol::{Timestamp, VatId};
use kenvat_client::sans_io::{LinkId, RoutingOptions, SessionEvent, SessionOptions, SessionState, SessionTable};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::model::{Model, create_call};

const MAX_CLIENT_COUNT: usize = 3;
const SEED_COUNT: u64 = 20_000;
const STEP_COUNT: usize = 40;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);

/// The stage of the driver's `Session::deliver_commands`.
#[derive(Clone, Copy, PartialEq)]
enum BackgroundTask {
    AwaitsAdmission,
    AwaitsProbe(u64),
}

struct Client {
    table: SessionTable<u64>,
    link: LinkId,
    has_handle: bool,
    has_crashed: bool,
    /// The probe whose answer completes `Client::resume_session`.
    resume_probe_id: Option<u64>,
    task: Option<BackgroundTask>,
    awaited_calls: BTreeSet<u64>,
    /// The calls that wait for a fence, and have never been sent.
    held_calls: BTreeSet<u64>,
    /// The earliest time of the next delivery to the shard, and to the client.
    delivery_times: [Timestamp; 2],
}

impl Client {
    fn new(link: LinkId, seed: u64) -> Self {
        Self {
            table: SessionTable::with_seed(SessionOptions::default(), seed),
            link,
            has_handle: false,
            has_crashed: false,
            resume_probe_id: None,
            task: None,
            awaited_calls: BTreeSet::new(),
            held_calls: BTreeSet::new(),
            delivery_times: [Timestamp::ZERO; 2],
        }
    }
}

enum Packet {
    Request(SessionRequest),
    Response(SessionResponse),
}

struct Scenario {
    model: Model,
    credential: SessionCredential,
    clients: Vec<Client>,
    /// The client of the latest resume.
    owner: usize,
    /// Whether another client can resume the session while a handle has `held_calls`. Their order is then not checked. See
    /// `journal/bugs/rust-takeover-has-no-order.md`.
    allows_held_predecessor: bool,
    call_count: u64,
    /// The calls since the last change of `owner`, which all must run unless they end with an unknown outcome.
    required_calls: BTreeSet<u64>,
    /// The client of each call that was among its `held_calls` at a drop of its handle or a crash.
    dropped_held_calls: BTreeMap<u64, usize>,
    packets: BTreeMap<(Timestamp, u64), (usize, Packet)>,
    packet_count: u64,
    fault_probability: f64,
    random: SmallRng,
    is_verbose: bool,
}

fn decode_number(payload: &[u8]) -> u64 {
    u64::from_le_bytes(payload.try_into().unwrap())
}

impl Scenario {
    /// The first client has opened the session.
    fn new(seed: u64, client_count: usize) -> Self {
        let mut model =
            Model::new(RoutingOptions { gateway_count: MAX_CLIENT_COUNT, ..RoutingOptions::default() }, seed);
        let session = model.open_sessions(1)[0];
        model.run_until(|model| model.links.len() >= MAX_CLIENT_COUNT);
        model.intercept_responses();
        let credential = model.get_state(session).credential();
        let mut random = SmallRng::seed_from_u64(seed);
        let mut clients =
            Vec::from_iter(model.links.keys().take(client_count).map(|&link| Client::new(link, random.random())));
        let (table, token) = (&mut clients[0].table, Token { shard: session.shard(), secret: [1; 32] });
        let (request_id, party) = (table.open_session(&token, credential.key, model.now), Party::AUTHENTICATED);
        table.handle_response(SessionResponse::Opened { request_id, session, root_vat: session, party }, model.now);
        clients[0].has_handle = true;
        Self {
            credential,
            clients,
            model,
            owner: 0,
            allows_held_predecessor: false,
            call_count: 0,
            required_calls: BTreeSet::new(),
            dropped_held_calls: BTreeMap::new(),
            packets: BTreeMap::new(),
            packet_count: 0,
            fault_probability: 0.0,
            random,
            is_verbose: false,
        }
    }

    fn session(&self) -> VatId {
        self.credential.session
    }

    fn log_step(&self, index: usize, step: std::fmt::Arguments) {
        if self.is_verbose {
            println!("{:?} client {index}: {step}", self.model.now);
        }
    }

    fn run_random_step(&mut self) -> Result<(), String> {
        let (index, now, session) = (self.random.random_range(0..self.clients.len()), self.model.now, self.session());
        let is_usable = self.clients[self.owner].has_handle && self.clients[self.owner].resume_probe_id.is_none();
        match self.random.random_range(0..21) {
            0..7 if is_usable => (0..self.random.random_range(1..4)).for_each(|_| self.submit_call()),
            0..7 if self.clients[self.owner].has_handle => {}
            0..7 if !self.clients[self.owner].has_crashed => self.resume_session(self.owner),
            0..7 | 10..12 if self.clients[index].has_crashed => {}
            0..7 => self.resume_session(index),
            7..9 => self.drop_handle(self.owner),
            9 => self.drop_handle(index),
            10..12 => {
                let predecessor = &self.clients[self.owner];
                let must_drop = (!predecessor.held_calls.is_empty() && !self.allows_held_predecessor)
                    || predecessor.resume_probe_id.is_some();
                if index != self.owner && (must_drop || self.random.random()) {
                    self.drop_handle(self.owner);
                }
                self.resume_session(index);
            }
            12 => _ = self.clients[index].awaited_calls.pop_first(),
            13 | 14 if is_usable => self.clients[self.owner].table.confirm_events(session, u64::MAX, now),
            13 | 14 => {}
            15 => self.model.max_saved_event_count = [0, 1, 2, 4, u64::MAX, u64::MAX][self.random.random_range(0..6)],
            16 => self.reconnect_client(index),
            17 => {
                let delay = Duration::from_millis(self.random.random_range(1..1_000));
                self.clients[index].delivery_times[self.random.random_range(0..2)] = now + delay;
            }
            18 if index > 0 && self.random.random_bool(0.3) => self.crash_client(index),
            _ if self.model.sessions[&session].deferred_calls.is_empty() => {}
            _ => self.model.send_deferred_reply(session),
        }
        let duration_ms = [0, 0, 1, 1, 2, 3, 5, 10, 100, 700][self.random.random_range(0..10)];
        self.run_for(Duration::from_millis(duration_ms))
    }

    fn submit_call(&mut self) {
        self.call_count += 1;
        let (number, session, client) = (self.call_count, self.session(), &mut self.clients[self.owner]);
        let sequence = client.table.submit_command(session, create_call(number), Some(number), self.model.now).unwrap();
        client.awaited_calls.insert(number);
        client.held_calls.insert(number);
        self.required_calls.insert(number);
        self.log_step(self.owner, format_args!("submits call {number} with sequence {sequence}"));
    }

    /// Follows the driver's `Client::resume_session`.
    fn resume_session(&mut self, index: usize) {
        if index != self.owner {
            self.required_calls.clear();
        }
        self.log_step(index, format_args!("resumes"));
        let (session, client) = (self.session(), &mut self.clients[index]);
        client.table.restore_session(self.credential, self.model.now);
        client.resume_probe_id = client.table.get_session(session).map(SessionState::sent_probe_id);
        (self.owner, client.has_handle) = (index, true);
    }

    fn complete_resume(&mut self, index: usize) -> Result<(), String> {
        self.resume_session(index);
        self.run_for(Duration::from_millis(10))?;
        assert_eq!(self.clients[index].resume_probe_id, None);
        Ok(())
    }

    fn delay_requests(&mut self, index: usize, delay_ms: u64) {
        self.clients[index].delivery_times[0] = self.model.now + Duration::from_millis(delay_ms);
    }

    fn reconnect_client(&mut self, index: usize) {
        self.log_step(index, format_args!("loses its connection"));
        self.packets.retain(|_, (client_index, _)| *client_index != index);
        self.clients[index].table.resume_shard(self.credential.session.shard(), self.model.now);
    }

    /// The client's requests stay in the network. It is never used again, so that no later process gets their responses.
    fn crash_client(&mut self, index: usize) {
        self.log_step(index, format_args!("crashes"));
        self.dropped_held_calls.extend(self.clients[index].held_calls.iter().map(|&number| (number, index)));
        self.clients[index] = Client { has_crashed: true, ..Client::new(self.clients[index].link, 0) };
        if index == self.owner {
            self.required_calls.clear();
        }
    }

    fn drop_handle(&mut self, index: usize) {
        if std::mem::take(&mut self.clients[index].has_handle) {
            self.log_step(index, format_args!("drops its handle"));
            let client = &mut self.clients[index];
            client.awaited_calls.clear();
            self.dropped_held_calls.extend(client.held_calls.iter().map(|&number| (number, index)));
            client.resume_probe_id = None;
            self.release_session(index);
        }
    }

    /// Follows the drop of the driver's last `Registration`.
    fn release_session(&mut self, index: usize) {
        let (session, now, client) = (self.session(), self.model.now, &mut self.clients[index]);
        if client.table.release_session(session, now) || client.table.flush_confirmations(session, now) {
            client.task = Some(BackgroundTask::AwaitsAdmission);
        } else if client.task.is_none() {
            client.table.remove_session(session);
        }
    }

    /// Continues the client's resume and its background task.
    fn poll_tasks(&mut self, index: usize) {
        let (session, client) = (self.session(), &mut self.clients[index]);
        let Some(state) = client.table.get_session(session) else { return };
        let is_answered = |probe_id| state.answered_probe_id() >= probe_id && state.is_synchronized();
        if client.task == Some(BackgroundTask::AwaitsAdmission) && !state.has_unadmitted_commands() {
            client.task = Some(BackgroundTask::AwaitsProbe(state.sent_probe_id()));
        }
        let is_done = |task: &mut _| matches!(*task, BackgroundTask::AwaitsProbe(probe_id) if is_answered(probe_id));
        let has_task_ended = client.task.take_if(is_done).is_some();
        if client.resume_probe_id.take_if(|probe_id| is_answered(*probe_id)).is_some() {
            client.table.require_fence(session, self.model.now);
        }
        if has_task_ended && !client.has_handle {
            self.release_session(index);
        }
    }

    fn send_packet(&mut self, index: usize, create_packet: impl Fn() -> Packet) {
        let [is_lost, is_delayed] = [(); 2].map(|()| self.random.random_bool(self.fault_probability));
        let packet = create_packet();
        let delivery_time = &mut self.clients[index].delivery_times[usize::from(matches!(packet, Packet::Response(_)))];
        *delivery_time = (*delivery_time).max(self.model.now + Duration::from_millis(1));
        let delay = Duration::from_millis(if is_delayed { self.random.random_range(1..500) } else { 0 });
        self.packet_count += 1;
        if !is_lost {
            self.packets.insert((*delivery_time + delay, self.packet_count), (index, packet));
        }
    }

    /// Sends the output of the shard and the clients, and checks the replies to awaited calls.
    fn drain_output(&mut self) -> Result<(), String> {
        for (link, response) in self.model.intercept_responses() {
            let index = self.clients.iter().position(|client| client.link == link).unwrap();
            self.send_packet(index, || Packet::Response(response.clone()));
        }
        for index in 0..self.clients.len() {
            self.poll_tasks(index);
            while let Some((_, request)) = self.clients[index].table.poll_request() {
                if let SessionRequest::Submit { command: Command::Call { payload, .. }, .. } = &request {
                    self.clients[index].held_calls.remove(&decode_number(payload));
                }
                self.send_packet(index, || Packet::Request(request.clone()));
            }
            while let Some(event) = self.clients[index].table.poll_event() {
                match event {
                    SessionEvent::Reply { tag, event } => {
                        let number = decode_number(&event.payload);
                        if self.clients[index].awaited_calls.remove(&tag) && number != tag {
                            return Err(format!("wrong reply: call {tag} got the reply to call {number}"));
                        }
                    }
                    SessionEvent::Unanswered { tag, reason } => {
                        self.log_step(index, format_args!("call {tag} ends: {reason}"));
                        let is_awaited = self.clients[index].awaited_calls.remove(&tag);
                        if is_awaited && self.clients.len() == 1 {
                            return Err(format!("false takeover: call {tag} of the only client ended with {reason:?}"));
                        }
                        if is_awaited && self.must_await_reply(tag) {
                            return Err(format!("false takeover: deferred call {tag} ended with {reason:?}"));
                        }
                        self.clients[index].held_calls.remove(&tag);
                        self.required_calls.remove(&tag);
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Returns whether the shard has admitted call `number` of the current owner, and has yet to answer it.
    fn must_await_reply(&self, number: u64) -> bool {
        let deferred_calls = &self.model.sessions[&self.session()].deferred_calls;
        !self.allows_held_predecessor
            && self.required_calls.contains(&number)
            && deferred_calls.iter().any(|(_, payload)| decode_number(payload) == number)
    }

    fn run_for(&mut self, duration: Duration) -> Result<(), String> {
        let end_time = self.model.now + duration;
        loop {
            self.drain_output()?;
            let packet_time = self.packets.first_key_value().map_or(Timestamp::MAX, |((time, _), _)| *time);
            let next_time = self.clients.iter().map(|client| client.table.next_deadline()).fold(packet_time, Ord::min);
            let now = self.model.now.max(next_time.min(end_time));
            self.model.now = now;
            if next_time > end_time {
                return Ok(());
            } else if next_time < packet_time {
                self.clients.iter_mut().for_each(|client| client.table.handle_timeout(now));
                continue;
            }
            match self.packets.pop_first().unwrap().1 {
                (index, Packet::Request(request)) => {
                    self.log_step(index, format_args!("-> {request:?}"));
                    self.model.handle_session_request(self.clients[index].link, request);
                }
                (index, Packet::Response(response)) => {
                    self.log_step(index, format_args!("<- {response:?}"));
                    self.clients[index].table.handle_response(response, now);
                }
            }
        }
    }

    /// Ends the faults, and waits for all awaited calls and background tasks.
    fn recover(&mut self) -> Result<(), String> {
        (self.fault_probability, self.model.max_saved_event_count) = (0.0, u64::MAX);
        let (session, deadline) = (self.session(), self.model.now + RECOVERY_TIMEOUT);
        let is_busy = |client: &Client| {
            !client.awaited_calls.is_empty()
                || client.task.is_some()
                || client.resume_probe_id.is_some()
                || client.table.get_session(session).is_some_and(SessionState::has_unadmitted_commands)
        };
        while let Some(index) = self.clients.iter().position(is_busy) {
            if self.model.now > deadline {
                return Err(format!("hang: client {index} awaits calls {:?}", self.clients[index].awaited_calls));
            }
            while !self.model.sessions[&session].deferred_calls.is_empty() {
                self.model.send_deferred_reply(session);
            }
            self.run_for(Duration::from_secs(1))?;
        }
        Ok(())
    }

    /// See `journal/bugs/rust-dropped-sessions-collide.md`.
    fn can_collide(&self, number: u64, other_number: u64) -> bool {
        let find_client = |number| self.dropped_held_calls.get(&number);
        find_client(number).zip(find_client(other_number)).is_some_and(|(index, other_index)| index != other_index)
    }

    fn list_executed_calls(&self) -> Vec<u64> {
        self.model.sessions[&self.session()].executed.iter().map(|payload| decode_number(payload)).collect()
    }

    fn run_random_steps(&mut self) -> Result<(), String> {
        self.fault_probability = [0.0, 0.03, 0.2][self.random.random_range(0..3)];
        self.model.deferral_probability = 0.3;
        self.allows_held_predecessor = self.random.random_bool(0.3);
        (0..STEP_COUNT).try_for_each(|_| self.run_random_step())?;
        self.recover()?;
        let numbers = self.list_executed_calls();
        if BTreeSet::from_iter(&numbers).len() < numbers.len() {
            return Err(format!("repeated call: the calls {numbers:?} ran"));
        }
        if self.allows_held_predecessor {
            return Ok(());
        }
        for (offset, &earlier) in numbers.iter().enumerate() {
            if numbers[offset + 1..].iter().any(|&later| later < earlier && !self.can_collide(earlier, later)) {
                return Err(format!("wrong order: the calls {numbers:?} ran"));
            }
        }
        let is_lost =
            |number: &&u64| !numbers.contains(number) && !(1..**number).any(|other| self.can_collide(**number, other));
        match self.required_calls.iter().find(is_lost) {
            Some(number) => Err(format!("lost call: {number} is not among {numbers:?}")),
            None => Ok(()),
        }
    }
}

#[test]
fn clients_that_use_a_session_in_turn_get_their_own_replies_and_keep_their_order() {
    let printed_seed = std::env::var("KENVAT_TAKEOVER_SEED").ok().map(|text| text.parse().unwrap());
    for seed in printed_seed.map_or(0..SEED_COUNT, |seed| seed..seed + 1) {
        let mut scenario = Scenario::new(seed, 1 + seed as usize % MAX_CLIENT_COUNT);
        scenario.is_verbose = printed_seed.is_some();
        assert_eq!(scenario.run_random_steps(), Ok(()), "seed {seed}");
    }
}

#[test]
fn clients_that_use_a_session_in_turn_do_not_depend_on_old_replyless_runs() {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::new(seed, 1 + seed as usize % MAX_CLIENT_COUNT);
        scenario.model.forgets_replyless_runs = true;
        assert_eq!(scenario.run_random_steps(), Ok(()), "seed {seed}");
    }
}

#[test]
fn awaited_call_that_a_successors_fence_has_skipped_ends() -> Result<(), String> {
    let mut scenario = Scenario::new(0, 2);
    scenario.delay_requests(0, 200);
    scenario.submit_call();
    scenario.complete_resume(1)?;
    scenario.submit_call();
    scenario.run_for(Duration::from_millis(10))?;
    // The successor's reply stays unconfirmed, and reaches the first client before the position does.
    scenario.crash_client(1);
    scenario.recover()?;
    assert_eq!(scenario.list_executed_calls(), [2]);
    Ok(())
}

#[test]
fn client_that_resumes_with_unadmitted_calls_skips_those_of_the_client_in_between() -> Result<(), String> {
    let mut scenario = Scenario::new(0, 2);
    scenario.model.max_saved_event_count = 0;
    for index in 0..2 {
        scenario.submit_call();
        scenario.drop_handle(index);
        scenario.complete_resume(1 - index)?;
    }
    scenario.delay_requests(1, 5_000);
    scenario.submit_call();
    scenario.recover()?;
    assert_eq!(scenario.list_executed_calls(), [1, 3]);
    Ok(())
}

#[test]
fn idle_session_repeats_a_lost_resume() -> Result<(), String> {
    let mut scenario = Scenario::new(0, 1);
    scenario.resume_session(0);
    scenario.drain_output()?;
    scenario.reconnect_client(0);
    scenario.recover()
}

/// Returns a scenario in which client 1 has resumed the session while call 1 of client 0 waits behind a delayed fence.
fn take_over_held_call(seed: u64) -> Result<Scenario, String> {
    let mut scenario = Scenario::new(seed, 2);
    scenario.allows_held_predecessor = true;
    scenario.complete_resume(0)?;
    scenario.delay_requests(0, 50);
    scenario.submit_call();
    scenario.complete_resume(1)?;
    Ok(scenario)
}

#[test]
fn only_one_of_two_clients_whose_fences_arrive_together_sends_its_call() -> Result<(), String> {
    for seed in 0..20 {
        let mut scenario = take_over_held_call(seed)?;
        scenario.clients[1].delivery_times = scenario.clients[0].delivery_times;
        scenario.submit_call();
        scenario.recover()?;
        assert_eq!(scenario.list_executed_calls().len(), 1, "seed {seed}");
    }
    Ok(())
}

/// See `journal/bugs/rust-fences-have-equal-numbers.md`.
#[test]
#[should_panic(expected = "got the reply")]
fn known_issue_racing_clients_with_equal_random_fences_share_no_reply() {
    let mut scenario = Scenario::new(0, 2);
    scenario.allows_held_predecessor = true;
    scenario.clients = Vec::from_iter(scenario.clients.iter().map(|client| Client::new(client.link, 0)));
    scenario.complete_resume(0).unwrap();
    scenario.delay_requests(0, 50);
    scenario.submit_call();
    scenario.complete_resume(1).unwrap();
    scenario.clients[1].delivery_times = scenario.clients[0].delivery_times;
    scenario.submit_call();
    scenario.recover().unwrap();
}

#[test]
fn held_call_does_not_run_if_its_second_fence_arrives_after_a_successors_call() -> Result<(), String> {
    for seed in 0..20 {
        let mut scenario = take_over_held_call(seed)?;
        // No reply reveals the call of the successor.
        scenario.model.deferral_probability = 1.0;
        scenario.delay_requests(0, 100);
        scenario.run_for(Duration::from_millis(50))?;
        scenario.submit_call();
        scenario.recover()?;
        assert_eq!(scenario.list_executed_calls(), [2], "seed {seed}");
    }
    Ok(())
}

#[test]
fn call_behind_partly_admitted_dropped_calls_shares_no_number_with_a_successor() -> Result<(), String> {
    for delay_ms in 0..10 {
        let mut scenario = Scenario::new(delay_ms, 2);
        scenario.model.max_saved_event_count = 1;
        scenario.complete_resume(0)?;
        (0..3).for_each(|_| scenario.submit_call());
        scenario.drop_handle(0);
        scenario.complete_resume(0)?;
        scenario.submit_call();
        scenario.complete_resume(1)?;
        scenario.model.max_saved_event_count = u64::MAX;
        for duration_ms in [5, delay_ms] {
            scenario.reconnect_client(0);
            scenario.run_for(Duration::from_millis(duration_ms))?;
        }
        (0..3).for_each(|_| scenario.submit_call());
        scenario.recover()?;
        assert_eq!(scenario.list_executed_calls()[..3], [1, 2, 3], "delay_ms {delay_ms}");
    }
    Ok(())
}

/// See `journal/bugs/rust-takeover-has-no-order.md`.
#[test]
#[should_panic(expected = "the successor's call did not run")]
fn known_issue_successors_call_runs_after_a_predecessors_held_call() {
    let mut scenario = take_over_held_call(0).unwrap();
    scenario.run_for(Duration::from_millis(100)).unwrap();
    assert_eq!(scenario.list_executed_calls(), [1]);
    scenario.submit_call();
    scenario.recover().unwrap();
    assert_eq!(scenario.list_executed_calls(), [1, 2], "the successor's call did not run");
}

/// See `journal/bugs/rust-takeover-has-no-order.md`.
#[test]
#[should_panic(expected = "the calls [2, 1] ran")]
fn known_issue_held_call_does_not_run_after_a_successors_dropped_call() {
    let mut scenario = take_over_held_call(0).unwrap();
    scenario.submit_call();
    scenario.drop_handle(1);
    scenario.recover().unwrap();
    let numbers = scenario.list_executed_calls();
    assert!(numbers.is_sorted(), "the calls {numbers:?} ran");
}

#[test]
fn first_fence_of_a_predecessor_ends_no_call_behind_unadmitted_calls() -> Result<(), String> {
    let mut scenario = Scenario::new(0, 2);
    scenario.model.max_saved_event_count = 0;
    for index in 0..2 {
        scenario.submit_call();
        scenario.drop_handle(index);
        scenario.complete_resume(1 - index)?;
    }
    scenario.delay_requests(0, 5_000);
    scenario.submit_call();
    scenario.recover()?;
    assert_eq!(scenario.list_executed_calls(), [2, 3]);
    Ok(())
}

#[test]
fn skipped_call_ends_although_the_shard_has_forgotten_its_fence() -> Result<(), String> {
    let mut scenario = Scenario::new(0, 2);
    scenario.delay_requests(0, 5_000);
    scenario.submit_call();
    forget_fence_and_recover(scenario)
}

#[test]
fn skipped_call_before_held_calls_ends_although_the_shard_has_forgotten_its_fence() -> Result<(), String> {
    let mut scenario = Scenario::new(0, 2);
    scenario.model.max_saved_event_count = 0;
    scenario.submit_call();
    scenario.complete_resume(0)?;
    scenario.delay_requests(0, 5_000);
    scenario.submit_call();
    scenario.model.max_saved_event_count = u64::MAX;
    forget_fence_and_recover(scenario)
}

/// Client 1 resumes the session until the shard has forgotten its first fence, and confirms no event.
fn forget_fence_and_recover(mut scenario: Scenario) -> Result<(), String> {
    scenario.model.max_resent_event_count = usize::MAX;
    for _ in 0..70 {
        scenario.complete_resume(1)?;
        scenario.submit_call();
        scenario.drop_handle(1);
        scenario.run_for(Duration::from_millis(10))?;
    }
    scenario.recover()
}

/// Returns a scenario in which client 1 awaits `call_count` calls from 2 on, and has missed the reply to call 1 that client 0
/// has confirmed.
fn miss_reply_of_predecessor(call_count: u64) -> Result<Scenario, String> {
    let mut scenario = Scenario::new(0, 2);
    scenario.model.deferral_probability = 1.0;
    for (index, call_count) in [(0, 1), (1, call_count)] {
        scenario.complete_resume(index)?;
        (0..call_count).for_each(|_| scenario.submit_call());
        scenario.run_for(Duration::from_secs(1))?;
    }
    scenario.delay_requests(1, 5_000);
    scenario.reconnect_client(0);
    scenario.run_for(Duration::from_millis(10))?;
    scenario.model.send_deferred_reply(scenario.session());
    scenario.run_for(Duration::from_millis(4_000))?;
    assert_eq!(scenario.model.sessions[&scenario.session()].confirmed_event, 1);
    Ok(scenario)
}

#[test]
fn successors_call_gets_its_reply_after_a_predecessor_has_confirmed_another() -> Result<(), String> {
    let mut scenario = miss_reply_of_predecessor(1)?;
    scenario.run_for(Duration::from_secs(60))?;
    assert_eq!(scenario.clients[1].awaited_calls, [2].into());
    scenario.recover()?;
    assert!(scenario.required_calls.contains(&2), "call 2 ended with an unknown outcome");
    Ok(())
}

#[test]
fn missed_replies_end_only_their_own_calls_among_thousands() -> Result<(), String> {
    let mut scenario = miss_reply_of_predecessor(3_000)?;
    let session = scenario.session();
    scenario.model.sessions.get_mut(&session).unwrap().deferred_calls.rotate_right(1);
    scenario.model.send_deferred_reply(session);
    scenario.model.sessions.get_mut(&session).unwrap().confirmed_event = 2;
    scenario.model.intercept_responses();
    scenario.packets.clear();
    scenario.clients[1].delivery_times = [scenario.model.now; 2];
    scenario.reconnect_client(1);
    scenario.run_for(Duration::from_millis(50))?;
    assert!(scenario.clients[1].awaited_calls.iter().copied().eq(2..3_001), "only the last call has lost its reply");
    Ok(())
}

#[test]
fn queried_call_waits_for_a_saved_reply_behind_many_events() -> Result<(), String> {
    let mut scenario = miss_reply_of_predecessor(1)?;
    let session = scenario.session();
    scenario.model.max_resent_event_count = 2;
    for _ in 0..20 {
        scenario.model.add_event(session, EventKind::Message { object_id: 1, method: "notify".into() }, Bytes::new());
    }
    scenario.model.send_deferred_reply(session);
    scenario.model.intercept_responses();
    scenario.packets.clear();
    scenario.crash_client(0);
    scenario.clients[1].delivery_times = [scenario.model.now; 2];
    scenario.reconnect_client(1);
    scenario.recover()?;
    assert!(scenario.required_calls.contains(&2), "call 2 ended with an unknown outcome");
    Ok(())
}

#[test]
fn call_whose_reply_was_missed_ends_although_its_query_is_lost_and_events_keep_arriving() -> Result<(), String> {
    let mut scenario = miss_reply_of_predecessor(1)?;
    let (session, now) = (scenario.session(), scenario.model.now);
    scenario.model.send_deferred_reply(session);
    scenario.model.sessions.get_mut(&session).unwrap().confirmed_event = 2;
    scenario.model.intercept_responses();
    scenario.packets.clear();
    scenario.clients[1].delivery_times = [now; 2];
    scenario.reconnect_client(1);
    scenario.run_for(Duration::from_millis(2))?;
    let is_query = |packet: &Packet| matches!(packet, Packet::Request(SessionRequest::QueryCall { .. }));
    assert_eq!(scenario.packets.extract_if(.., |_, (_, packet)| is_query(packet)).count(), 1);
    for _ in 0..100 {
        scenario.model.add_event(session, EventKind::Message { object_id: 1, method: "notify".into() }, Bytes::new());
        scenario.run_for(Duration::from_millis(100))?;
    }
    assert_eq!(scenario.clients[1].awaited_calls, [].into());
    Ok(())
}

/// See `journal/bugs/rust-dropped-sessions-collide.md`.
#[test]
#[should_panic(expected = "dropped call 3 did not run")]
fn known_issue_dropped_call_runs_after_a_predecessor_has_crashed_with_a_held_call() {
    let mut scenario = Scenario::new(0, 2);
    scenario.model.max_saved_event_count = 0;
    scenario.submit_call();
    scenario.drop_handle(0);
    scenario.complete_resume(1).unwrap();
    // The first fence of client 1 is still in the network at its crash.
    scenario.delay_requests(1, 100);
    scenario.submit_call();
    scenario.drain_output().unwrap();
    scenario.crash_client(1);
    scenario.complete_resume(0).unwrap();
    scenario.submit_call();
    scenario.drop_handle(0);
    scenario.run_for(Duration::from_millis(50)).unwrap();
    scenario.delay_requests(0, 200);
    scenario.recover().unwrap();
    assert!(scenario.list_executed_calls().contains(&3), "dropped call 3 did not run");
}
