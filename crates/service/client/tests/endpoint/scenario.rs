//! Several sans-IO clients that use one session of the real kernel as the driver does, over an unreliable network.
//!
//! Calls are numbered in the order of their submission, and each reply repeats the number of its call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_client::ClientError;
use kenvat_client::protocol::session::{
    Command, EventKind, SessionCredential, SessionKey, SessionRequest, SessionResponse,
};
use kenvat_client::protocol::{Timestamp, VatId};
use kenvat_client::sans_io::{SessionEvent, SessionOptions, SessionState, SessionTable};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::shard::{SHARD, Shard, create_call, decode_number};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);
const MILLISECOND: Duration = Duration::from_millis(1);

pub type Result<T = ()> = std::result::Result<T, String>;

/// The stage of the driver's `Session::deliver_commands`.
#[derive(Clone, Copy, PartialEq)]
enum BackgroundTask {
    AwaitsAdmission,
    AwaitsProbe(u64),
}

pub struct Client {
    pub table: SessionTable<u64>,
    pub has_handle: bool,
    pub has_crashed: bool,
    /// The probe whose answer completes `Client::resume_session`.
    pub resume_probe_id: Option<u64>,
    task: Option<BackgroundTask>,
    pub awaited_calls: BTreeSet<u64>,
    /// The earliest time of the next delivery to the shard, and to the client.
    pub delivery_times: [Timestamp; 2],
}

impl Client {
    fn new() -> Self {
        Self {
            table: SessionTable::new(SessionOptions::default()),
            has_handle: false,
            has_crashed: false,
            resume_probe_id: None,
            task: None,
            awaited_calls: BTreeSet::new(),
            delivery_times: [Timestamp::ZERO; 2],
        }
    }
}

#[derive(Clone, Debug)]
enum Packet {
    Request(SessionRequest),
    Response(SessionResponse),
}

pub struct Call {
    pub client: usize,
    pub epoch: u64,
    pub sequence: u64,
    /// Whether its client has reported an unknown outcome to a caller.
    pub is_abandoned: bool,
}

pub struct Scenario {
    pub shard: Shard,
    pub now: Timestamp,
    pub credential: SessionCredential,
    pub clients: Vec<Client>,
    /// By number, from 1.
    pub calls: BTreeMap<u64, Call>,
    packets: BTreeMap<(Timestamp, u64), (usize, Packet)>,
    packet_count: u64,
    /// The probability of each of loss, duplication and a long delay.
    pub fault_probability: f64,
    /// Whether positions list no numbers without a reply, as after many later drops.
    pub forgets_replyless_runs: bool,
    pub random: SmallRng,
    pub is_verbose: bool,
}

impl Scenario {
    /// The first client has opened the session.
    pub fn new(seed: u64, client_count: usize) -> Self {
        let (mut shard, mut clients) = (Shard::new(), Vec::from_iter((0..client_count).map(|_| Client::new())));
        let (table, key, now) = (&mut clients[0].table, SessionKey([1; 16]), Timestamp::ZERO);
        table.open_session(&shard.token, key, now);
        shard.send_request(0, table.poll_request().unwrap().1);
        shard.run_for(MILLISECOND);
        table.handle_response(shard.poll_response().unwrap().1, now);
        let Some(SessionEvent::Opened { session, .. }) = table.poll_event() else { panic!("the session did not open") };
        clients[0].has_handle = true;
        Self {
            shard,
            now,
            credential: SessionCredential { session, key },
            clients,
            calls: BTreeMap::new(),
            packets: BTreeMap::new(),
            packet_count: 0,
            fault_probability: 0.0,
            forgets_replyless_runs: false,
            random: SmallRng::seed_from_u64(seed),
            is_verbose: false,
        }
    }

    pub fn session(&self) -> VatId {
        self.credential.session
    }

    pub fn get_state(&self, index: usize) -> Option<&SessionState<u64>> {
        self.clients[index].table.get_session(self.session())
    }

    pub fn log_step(&self, index: usize, step: std::fmt::Arguments) {
        if self.is_verbose {
            println!(
                "{:?} client {index}: {}",
                self.now,
                Vec::from_iter(step.to_string().split("\\0").take(9)).concat()
            );
        }
    }

    pub fn submit_call(&mut self, index: usize) {
        self.try_call(index, create_call).unwrap();
    }

    pub fn try_call(
        &mut self,
        index: usize,
        create_call: impl Fn(u64) -> Command,
    ) -> std::result::Result<(), ClientError> {
        let (number, session, client) = (self.calls.len() as u64 + 1, self.session(), &mut self.clients[index]);
        let sequence = client.table.submit_command(session, create_call(number), Some(number), self.now)?;
        client.awaited_calls.insert(number);
        let epoch = self.get_state(index).and_then(SessionState::epoch).unwrap();
        self.calls.insert(number, Call { client: index, epoch, sequence, is_abandoned: false });
        self.log_step(index, format_args!("submits call {number} with sequence {sequence} in epoch {epoch}"));
        Ok(())
    }

    /// Follows the driver's `Client::resume_session`.
    pub fn resume_session(&mut self, index: usize) {
        self.log_step(index, format_args!("resumes"));
        self.clients[index].table.restore_session(self.credential, self.now);
        self.clients[index].resume_probe_id = self.get_state(index).map(SessionState::sent_probe_id);
        self.clients[index].has_handle = true;
    }

    pub fn complete_resume(&mut self, index: usize) -> Result {
        self.resume_session(index);
        self.run_for_ms(15)?;
        assert_eq!(self.clients[index].resume_probe_id, None);
        Ok(())
    }

    pub fn delay_requests(&mut self, index: usize, delay_ms: u64) {
        self.clients[index].delivery_times[0] = self.now + Duration::from_millis(delay_ms);
    }

    pub fn reconnect_client(&mut self, index: usize) {
        self.log_step(index, format_args!("loses its connection"));
        self.packets.retain(|_, (client_index, _)| *client_index != index);
        self.clients[index].table.resume_shard(SHARD, self.now);
    }

    /// The client's requests stay in the network. It is never used again, so that no later process gets their responses.
    pub fn crash_client(&mut self, index: usize) {
        self.log_step(index, format_args!("crashes"));
        self.clients[index] = Client { has_crashed: true, ..Client::new() };
    }

    pub fn drop_handle(&mut self, index: usize) {
        if std::mem::take(&mut self.clients[index].has_handle) {
            self.log_step(index, format_args!("drops its handle"));
            let client = &mut self.clients[index];
            client.awaited_calls.clear();
            if client.resume_probe_id.take().is_some() {
                client.table.cancel_restore(self.credential.session, self.now);
            }
            self.release_session(index);
        }
    }

    /// Follows the drop of the driver's last `Registration`.
    fn release_session(&mut self, index: usize) {
        let (session, now, client) = (self.session(), self.now, &mut self.clients[index]);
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
        let is_answered = |probe_id| {
            state.end_error().is_some() || (state.answered_probe_id() >= probe_id && state.is_synchronized())
        };
        if client.task == Some(BackgroundTask::AwaitsAdmission) && !state.has_unadmitted_commands() {
            client.task = Some(BackgroundTask::AwaitsProbe(state.sent_probe_id()));
        }
        let is_done = |task: &mut _| matches!(*task, BackgroundTask::AwaitsProbe(probe_id) if is_answered(probe_id));
        let has_task_ended = client.task.take_if(is_done).is_some();
        if client.resume_probe_id.take_if(|probe_id| is_answered(*probe_id)).is_some() {
            client.table.cancel_restore(session, self.now);
        }
        if has_task_ended && !client.has_handle {
            self.release_session(index);
        }
    }

    fn send_packet(&mut self, index: usize, packet: Packet) {
        let [is_lost, is_duplicated, is_delayed] = [(); 3].map(|()| self.random.random_bool(self.fault_probability));
        let delivery_time = &mut self.clients[index].delivery_times[usize::from(matches!(packet, Packet::Response(_)))];
        *delivery_time = (*delivery_time).max(self.now + MILLISECOND);
        let long_delay = Duration::from_millis(self.random.random_range(1..500));
        for (delay, is_sent) in [(long_delay * u32::from(is_delayed), !is_lost), (long_delay, is_duplicated)] {
            self.packet_count += 1;
            if is_sent {
                self.packets.insert((*delivery_time + delay, self.packet_count), (index, packet.clone()));
            }
        }
    }

    /// Sends the output of the shard and the clients, and checks the replies to awaited calls.
    pub fn drain_output(&mut self) -> Result {
        while let Some((index, mut response)) = self.shard.poll_response() {
            if index >= self.clients.len() {
                continue;
            }
            if let SessionResponse::Resumed { replyless, .. } = &mut response
                && self.forgets_replyless_runs
            {
                *replyless = Default::default();
            }
            // A ledger of another shard would have caused this response.
            if let SessionResponse::Event { session, ref event } = response
                && let EventKind::Reply { sequence, status } = event.kind
                && self.random.random_bool(0.3)
            {
                let (payload, after_event) = (event.payload.clone(), event.index - 1);
                let early_reply = SessionResponse::EarlyReply { session, sequence, status, payload, after_event };
                self.send_packet(index, Packet::Response(early_reply));
            }
            self.send_packet(index, Packet::Response(response));
        }
        for index in 0..self.clients.len() {
            self.poll_tasks(index);
            while let Some((_, request)) = self.clients[index].table.poll_request() {
                self.send_packet(index, Packet::Request(request));
            }
            while let Some(event) = self.clients[index].table.poll_event() {
                match event {
                    SessionEvent::Reply { tag, event } => {
                        self.clients[index].awaited_calls.remove(&tag);
                        if decode_number(&event.payload) != tag {
                            return Err(format!("wrong reply: call {tag} got {event:?}"));
                        }
                    }
                    SessionEvent::Unanswered { tag, reason } => {
                        self.log_step(index, format_args!("call {tag} ends: {reason}"));
                        self.calls.get_mut(&tag).unwrap().is_abandoned = self.clients[index].awaited_calls.remove(&tag);
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) -> Result {
        let end_time = self.now + Duration::from_millis(duration_ms);
        loop {
            self.drain_output()?;
            let packet_time = self.packets.first_key_value().map_or(Timestamp::MAX, |((time, _), _)| *time);
            let next_time = self.clients.iter().map(|client| client.table.next_deadline()).fold(packet_time, Ord::min);
            let now = self.now.max(next_time.min(end_time));
            self.shard.run_for(now - std::mem::replace(&mut self.now, now));
            if next_time > end_time {
                return Ok(());
            }
            self.clients.iter_mut().for_each(|client| client.table.handle_timeout(now));
            while let Some(entry) = self.packets.first_entry().filter(|entry| entry.key().0 <= now) {
                let (index, packet) = entry.remove();
                self.log_step(index, format_args!("{packet:?}"));
                match packet {
                    Packet::Request(request) => self.send_request(index, request),
                    Packet::Response(response) => self.clients[index].table.handle_response(response, now),
                }
            }
        }
    }

    /// Delivers `request` at once. The responses to a `connection` without a client are discarded.
    pub fn send_request(&mut self, connection: usize, request: SessionRequest) {
        self.shard.send_request(connection, request);
        self.shard.run_for(MILLISECOND);
    }

    /// Ends the faults, and waits for all awaited calls, resumes and background tasks.
    pub fn recover(&mut self) -> Result {
        self.fault_probability = 0.0;
        self.shard.set_low_event_quota(false);
        let (session, deadline) = (self.session(), self.now + RECOVERY_TIMEOUT);
        let is_busy = |client: &Client| {
            !client.awaited_calls.is_empty()
                || client.task.is_some()
                || client.resume_probe_id.is_some()
                || client.table.get_session(session).is_some_and(SessionState::has_unadmitted_commands)
        };
        while let Some(index) = self.clients.iter().position(is_busy) {
            if self.now > deadline {
                return Err(format!("hang: client {index} awaits calls {:?}", self.clients[index].awaited_calls));
            }
            self.shard.answer_deferred_call();
            self.run_for_ms(500)?;
        }
        // The requests of crashed clients may still be on their way.
        while self.packets.values().any(|(index, _)| self.clients[*index].has_crashed) {
            self.run_for_ms(500)?;
        }
        Ok(())
    }

    /// Recovers, and checks the calls that have run.
    #[track_caller]
    pub fn assert_executed_calls(&mut self, expected_numbers: &[u64]) -> Result {
        self.recover()?;
        assert_eq!(self.shard.list_executed_calls(), expected_numbers);
        Ok(())
    }
}
