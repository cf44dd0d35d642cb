//! A model of a cluster with one shard, on a virtual clock, connected to the real sans-IO client.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kenvat_client::Token;
use kenvat_client::protocol::client::Party;
use kenvat_client::protocol::client::{ClientRequest, ClientResponse, NodeEndpoint};
use kenvat_client::protocol::codec::{Reader, encode_value};
use kenvat_client::protocol::session::{
    CallState, Command, Event, EventKind, MAX_FENCED_SEQUENCE_COUNT, ReplylessSequences, SessionCredential, SessionKey,
    SessionRequest, SessionResponse,
};
use kenvat_client::protocol::{NodeId, Role, ShardId, Timestamp, VatId, WorkerId};
use kenvat_client::sans_io::{
    Endpoint, EndpointEvent, LinkAction, LinkId, RoutingOptions, SessionEvent, SessionOptions, SessionState,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const NODE_COUNT: u32 = 5;
const SHARD: ShardId = ShardId(1);

const MOVED_ADDRESS_SUFFIX: &str = ".moved";
const GAP_REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub fn create_call(number: u64) -> Command {
    let payload = Bytes::copy_from_slice(&number.to_le_bytes());
    Command::Call { target_slot: 0, method: "echo".into(), payload, handles: Default::default(), is_urgent: false }
}

pub struct ShardSession {
    key: SessionKey,
    link: LinkId,
    pub admitted_sequence: u64,
    /// The payload of each admitted call.
    pub executed: Vec<Bytes>,
    events: Vec<Event>,
    pub confirmed_event: u64,
    /// The indexes of the replies that were confirmed singly.
    confirmed_replies: BTreeSet<u64>,
    next_gap_report: Timestamp,
    replyless: ReplylessSequences,
    /// The sequence number and the payload of each admitted call that [`Model::send_deferred_reply`] has yet to answer.
    pub deferred_calls: Vec<(u64, Bytes)>,
}

impl ShardSession {
    fn count_saved_events(&self) -> u64 {
        let deleted_count = self.confirmed_replies.range(self.confirmed_event + 1..).count();
        (self.events.len() - deleted_count) as u64 - self.confirmed_event
    }

    /// Follows the kernel's `ActiveSession::report_call`.
    fn get_call_state(&self, sequence: u64) -> CallState {
        if self.replyless.contains(sequence) {
            CallState::Replyless
        } else if sequence > self.admitted_sequence || self.deferred_calls.iter().any(|call| call.0 == sequence) {
            CallState::Unanswered
        } else {
            CallState::Answered { last_event: self.events.len() as u64 }
        }
    }
}

enum Packet {
    Request(LinkId, ClientRequest),
    Response(LinkId, ClientResponse),
}

pub struct Model {
    pub now: Timestamp,
    pub client: Endpoint<u64>,
    pub client_events: Vec<SessionEvent<u64>>,
    pub sessions: BTreeMap<VatId, ShardSession>,
    pub node_count: u32,
    pub leader: Option<u32>,
    /// These nodes answer nothing.
    pub paused_nodes: BTreeSet<u32>,
    /// These nodes answer pings, but reach no other node.
    pub isolated_nodes: BTreeSet<u32>,
    /// The probability of each of loss, duplication and a long delay, for session records.
    pub fault_probability: f64,
    /// The node through which each session request was sent.
    pub request_nodes: Vec<u32>,
    pub links: BTreeMap<LinkId, u32>,
    /// These nodes have added [`MOVED_ADDRESS_SUFFIX`] to their addresses, and accept no connection at the old ones.
    pub moved_nodes: BTreeSet<u32>,
    /// A session with this many unconfirmed events admits no command.
    pub max_saved_event_count: u64,
    /// The probability that an admitted call joins [`ShardSession::deferred_calls`], as an offer does.
    pub deferral_probability: f64,
    /// Whether each call makes the shard forget all earlier runs of [`ReplylessSequences`], as many later runs would.
    pub forgets_replyless_runs: bool,
    /// The most saved events in the answer to one `Resume`.
    pub max_resent_event_count: usize,
    term: u64,
    random: SmallRng,
    packets: BTreeMap<(Timestamp, u64), Packet>,
    packet_count: u64,
}

fn create_client(options: RoutingOptions, seed: u64, now: Timestamp) -> Endpoint<u64> {
    Endpoint::new(vec!["1".into(), "2".into()], SessionOptions::default(), options, seed, now)
}

impl Model {
    pub fn new(options: RoutingOptions, seed: u64) -> Self {
        Self {
            now: Timestamp::ZERO,
            client: create_client(options, seed, Timestamp::ZERO),
            client_events: Vec::new(),
            sessions: BTreeMap::new(),
            node_count: NODE_COUNT,
            leader: Some(NODE_COUNT),
            paused_nodes: BTreeSet::new(),
            isolated_nodes: BTreeSet::new(),
            fault_probability: 0.0,
            request_nodes: Vec::new(),
            links: BTreeMap::new(),
            moved_nodes: BTreeSet::new(),
            max_saved_event_count: u64::MAX,
            deferral_probability: 0.0,
            forgets_replyless_runs: false,
            max_resent_event_count: 8,
            term: 1,
            random: SmallRng::seed_from_u64(seed),
            packets: BTreeMap::new(),
            packet_count: 0,
        }
    }

    pub fn restart_client(&mut self) {
        self.client = create_client(RoutingOptions::default(), 0, self.now);
        self.links.clear();
        self.packets.clear();
    }

    /// Removes the commands that the client has just sent from the network, as a paused node would hold them.
    pub fn intercept_commands(&mut self) -> Vec<(LinkId, SessionRequest)> {
        self.drain_client();
        let commands = std::mem::take(&mut self.packets).into_values().filter_map(|packet| match packet {
            Packet::Request(link, ClientRequest::Session { request: request @ SessionRequest::Submit { .. }, .. }) => {
                Some((link, request))
            }
            _ => None,
        });
        commands.collect()
    }

    /// Removes all packets from the network, and returns the shard's responses among them.
    pub fn intercept_responses(&mut self) -> Vec<(LinkId, SessionResponse)> {
        let responses = std::mem::take(&mut self.packets).into_values().filter_map(|packet| match packet {
            Packet::Response(link, ClientResponse::Session { response, .. }) => Some((link, response)),
            _ => None,
        });
        responses.collect()
    }

    pub fn open_sessions(&mut self, count: usize) -> Vec<VatId> {
        for _ in 0..count {
            let (token, key) = (Token { shard: SHARD, secret: [1; 32] }, SessionKey(self.random.random()));
            self.client.sessions_mut().open_session(&token, key, self.now);
        }
        self.run_until(|model| model.client_events.len() == count);
        self.client_events.clear();
        self.sessions.keys().copied().collect()
    }

    pub fn submit_call(&mut self, session: VatId, number: u64) {
        self.client.sessions_mut().submit_command(session, create_call(number), Some(number), self.now).unwrap();
    }

    pub fn get_state(&self, session: VatId) -> &SessionState<u64> {
        self.client.sessions().get_session(session).unwrap()
    }

    pub fn elect_leader(&mut self, node: u32, is_announced: bool) {
        (self.leader, self.term) = (Some(node), self.term + 1);
        let notice =
            ClientResponse::LeaderChanged { shard: SHARD, leader: WorkerId::new(NodeId(node), 0), term: self.term };
        for link in Vec::from_iter(self.links.keys().copied().filter(|_| is_announced)) {
            self.schedule_packet(Packet::Response(link, notice.clone()), 1);
        }
    }

    /// Returns how much virtual time passed.
    pub fn run_until(&mut self, is_reached: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !is_reached(self) {
            assert!(
                self.now - start_time < Duration::from_secs(600),
                "the condition was not reached; links: {:?}",
                self.links
            );
            self.advance_one_millisecond();
        }
        self.now - start_time
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.advance_one_millisecond());
    }

    pub fn add_event(&mut self, session: VatId, kind: EventKind, payload: Bytes) {
        let state = self.sessions.get_mut(&session).unwrap();
        let event = Event { index: state.events.len() as u64 + 1, kind, payload, references: Default::default() };
        state.events.push(event.clone());
        let link = state.link;
        self.respond(link, SessionResponse::Event { session, event });
    }

    /// Answers the oldest deferred call as a ledger of another shard does: an early reply precedes the event.
    pub fn send_deferred_reply(&mut self, session: VatId) {
        let state = self.sessions.get_mut(&session).unwrap();
        let (sequence, payload) = state.deferred_calls.remove(0);
        let (link, after_event) = (state.link, state.events.len() as u64);
        self.respond(
            link,
            SessionResponse::EarlyReply { session, sequence, status: 0, payload: payload.clone(), after_event },
        );
        self.add_event(session, EventKind::Reply { sequence, status: 0 }, payload);
    }

    fn advance_one_millisecond(&mut self) {
        self.drain_client();
        self.now = self.now + Duration::from_millis(1);
        while let Some(entry) = self.packets.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let packet = entry.remove();
            let (Packet::Request(link, _) | Packet::Response(link, _)) = packet;
            match packet {
                _ if self.links.get(&link).is_none_or(|node| self.paused_nodes.contains(node)) => {}
                Packet::Request(_, request) => self.handle_request(link, request),
                Packet::Response(_, response) => self.client.handle_frame(link, &encode_value(&response), self.now),
            }
        }
        if self.client.next_deadline() <= self.now {
            self.client.handle_timeout(self.now);
        }
        self.drain_client();
    }

    fn get_address(&self, node: u32) -> String {
        format!("{node}{}", if self.moved_nodes.contains(&node) { MOVED_ADDRESS_SUFFIX } else { "" })
    }

    fn drain_client(&mut self) {
        while let Some(event) = self.client.poll_event(self.now) {
            match event {
                EndpointEvent::Link(LinkAction::Connect { link, address, .. }) => {
                    let node = address.trim_end_matches(MOVED_ADDRESS_SUFFIX).parse().unwrap();
                    self.links.insert(link, node);
                    if !self.paused_nodes.contains(&node) && address == self.get_address(node) {
                        self.client.handle_link_opened(link, WorkerId::new(NodeId(node), 0), self.now);
                    }
                }
                EndpointEvent::Link(LinkAction::Flush { link }) => self.send_frames(link),
                EndpointEvent::Link(LinkAction::Close { link }) => _ = self.links.remove(&link),
                EndpointEvent::Session(SessionEvent::Changed { .. } | SessionEvent::CallReported { .. }) => {}
                EndpointEvent::Session(event) => self.client_events.push(event),
                other => panic!("unexpected {other:?}"),
            }
        }
    }

    fn send_frames(&mut self, link: LinkId) {
        while let Some(frame) = self.client.poll_frame(link) {
            let mut reader = Reader::new(&frame);
            while !reader.is_empty() {
                match reader.read_value().unwrap() {
                    request @ ClientRequest::Session { .. } => {
                        self.request_nodes.push(self.links[&link]);
                        self.send_unreliably(|| Packet::Request(link, request.clone()));
                    }
                    request => self.schedule_packet(Packet::Request(link, request), 1),
                }
            }
        }
    }

    fn schedule_packet(&mut self, packet: Packet, delay_ms: u64) {
        self.packet_count += 1;
        self.packets.insert((self.now + Duration::from_millis(delay_ms), self.packet_count), packet);
    }

    fn send_unreliably(&mut self, create_packet: impl Fn() -> Packet) {
        let [is_lost, is_duplicated, is_delayed] = [(); 3].map(|()| self.random.random_bool(self.fault_probability));
        let long_delay_ms = self.random.random_range(2..500);
        if !is_lost {
            self.schedule_packet(create_packet(), if is_delayed { long_delay_ms } else { 1 });
        }
        if is_duplicated {
            self.schedule_packet(create_packet(), long_delay_ms);
        }
    }

    fn respond(&mut self, link: LinkId, response: SessionResponse) {
        let Some(leader) = self.leader.map(|node| WorkerId::new(NodeId(node), 0)) else { return };
        self.send_unreliably(|| Packet::Response(link, ClientResponse::Session { leader, response: response.clone() }));
    }

    fn handle_request(&mut self, link: LinkId, request: ClientRequest) {
        let create_node =
            |node: u32| NodeEndpoint { node: NodeId(node), address: self.get_address(node), worker_count: 1 };
        let response = match request {
            ClientRequest::Ping => ClientResponse::Pong,
            ClientRequest::ListNodes => ClientResponse::Nodes((1..=self.node_count).map(create_node).collect()),
            ClientRequest::Session { request, .. }
                if self.leader.is_some() && !self.isolated_nodes.contains(&self.links[&link]) =>
            {
                return self.handle_session_request(link, request);
            }
            _ => return,
        };
        self.schedule_packet(Packet::Response(link, response), 1);
    }

    pub fn handle_session_request(&mut self, link: LinkId, request: SessionRequest) {
        match request {
            SessionRequest::Open { request_id, key, .. } => {
                let session = VatId::new(SHARD, Role::Session, request_id);
                let state = ShardSession {
                    key,
                    link,
                    admitted_sequence: 0,
                    executed: Vec::new(),
                    events: Vec::new(),
                    confirmed_event: 0,
                    confirmed_replies: BTreeSet::new(),
                    next_gap_report: Timestamp::ZERO,
                    replyless: ReplylessSequences::default(),
                    deferred_calls: Vec::new(),
                };
                self.sessions.entry(session).or_insert(state);
                self.respond(
                    link,
                    SessionResponse::Opened { request_id, session, root_vat: session, party: Party::AUTHENTICATED },
                );
            }
            SessionRequest::Submit { credential, sequence, confirmed_event, command } => {
                if self.authenticate(link, credential, confirmed_event).is_some() {
                    self.admit_command(link, credential.session, sequence, command);
                }
            }
            SessionRequest::Resume { credential, probe_id, confirmed_event, received_event } => {
                let max_count = self.max_resent_event_count;
                let Some(state) = self.authenticate(link, credential, confirmed_event) else { return };
                let (session, confirmed_event) = (credential.session, state.confirmed_event);
                let saved_events =
                    state.events.iter().skip(received_event.max(confirmed_event) as usize).take(max_count);
                let responses = saved_events.map(|event| match state.confirmed_replies.get(&event.index) {
                    Some(&index) => SessionResponse::EventsSkipped { session, indexes: index..=index },
                    None => SessionResponse::Event { session, event: event.clone() },
                });
                for response in Vec::from_iter(responses) {
                    self.respond(link, response);
                }
                self.respond(link, self.report_position(session, probe_id));
            }
            SessionRequest::ConfirmReplies { credential, indexes } => {
                if let Some(state) = self.authenticate(link, credential, 0) {
                    state.confirmed_replies.extend(&indexes);
                    self.respond(link, SessionResponse::RepliesConfirmed { session: credential.session, indexes });
                }
            }
            SessionRequest::QueryCall { credential, query_id, sequence } => {
                if let Some(state) = self.authenticate(link, credential, 0) {
                    let (session, state) = (credential.session, state.get_call_state(sequence));
                    self.respond(link, SessionResponse::CallReported { session, query_id, sequence, state });
                }
            }
            SessionRequest::QueryReplies { .. } => unreachable!("only the driver queries replies"),
            SessionRequest::Close { credential } => {
                self.sessions.remove(&credential.session);
                self.authenticate(link, credential, 0);
            }
        }
    }

    /// Follows the kernel's `ActiveSession::submit_command`.
    fn admit_command(&mut self, link: LinkId, session: VatId, sequence: u64, command: Command) {
        let state = self.sessions.get_mut(&session).unwrap();
        let Some(skipped_count) = sequence.checked_sub(state.admitted_sequence + 1) else { return };
        let max_skipped_count = if command == Command::Fence { MAX_FENCED_SEQUENCE_COUNT } else { 0 };
        if skipped_count > max_skipped_count || state.count_saved_events() >= self.max_saved_event_count {
            if state.next_gap_report <= self.now {
                state.next_gap_report = self.now + GAP_REPORT_INTERVAL;
                self.respond(link, self.report_position(session, 0));
            }
            return;
        }
        (state.admitted_sequence, state.next_gap_report) = (sequence, Timestamp::ZERO);
        let Command::Call { payload, .. } = command else {
            return state.replyless.append_run(sequence - skipped_count..=sequence);
        };
        state.executed.push(payload.clone());
        if self.forgets_replyless_runs {
            state.replyless = ReplylessSequences::default();
        }
        if self.deferral_probability > 0.0 && self.random.random_bool(self.deferral_probability) {
            state.deferred_calls.push((sequence, payload));
        } else {
            self.add_event(session, EventKind::Reply { sequence, status: 0 }, payload);
        }
    }

    /// Makes the shard forget the session's commands and events, as a loss of committed data would.
    pub fn roll_back(&mut self, session: VatId) {
        let state = self.sessions.get_mut(&session).unwrap();
        (state.admitted_sequence, state.confirmed_event, state.events) = (0, 0, Vec::new());
    }

    pub fn report_position(&self, session: VatId, probe_id: u64) -> SessionResponse {
        let ShardSession { admitted_sequence, confirmed_event, ref events, ref replyless, .. } =
            self.sessions[&session];
        let (last_event, replyless, party) = (events.len() as u64, replyless.clone(), Party::AUTHENTICATED);
        SessionResponse::Resumed {
            session,
            probe_id,
            admitted_sequence,
            confirmed_event,
            last_event,
            last_possible_gap: 0,
            replyless,
            party,
        }
    }

    fn authenticate(
        &mut self,
        link: LinkId,
        credential: SessionCredential,
        confirmed_event: u64,
    ) -> Option<&mut ShardSession> {
        let SessionCredential { session, key } = credential;
        if self.sessions.get(&session).is_none_or(|state| state.key != key) {
            self.respond(link, SessionResponse::Ended { session, key, reason: "unknown".into() });
            return None;
        }
        let state = self.sessions.get_mut(&session)?;
        (state.link, state.confirmed_event) = (link, state.confirmed_event.max(confirmed_event));
        Some(state)
    }
}
