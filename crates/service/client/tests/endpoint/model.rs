//! A model of the nodes around one real shard, on a virtual clock, connected to the real sans-IO client.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_client::protocol::client::{ClientRequest, ClientResponse, NodeEndpoint};
use kenvat_client::protocol::codec::{Reader, encode_value};
use kenvat_client::protocol::session::{Command, SessionKey, SessionRequest, SessionResponse};
use kenvat_client::protocol::{NodeId, Timestamp, VatId, WorkerId};
use kenvat_client::sans_io::{
    Endpoint, EndpointEvent, LinkAction, LinkId, RoutingOptions, SessionEvent, SessionOptions, SessionState,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::shard::{SHARD, Shard, create_call};

pub const NODE_COUNT: u32 = 5;
const MOVED_ADDRESS_SUFFIX: &str = ".moved";

enum Packet {
    Request(LinkId, ClientRequest),
    Response(LinkId, ClientResponse),
}

pub struct Model {
    pub now: Timestamp,
    pub client: Endpoint<u64>,
    pub client_events: Vec<SessionEvent<u64>>,
    pub shard: Shard,
    pub node_count: u32,
    /// Node `n` is in zone `n % zone_count`.
    pub zone_count: u32,
    pub leader: Option<u32>,
    /// These nodes answer nothing.
    pub paused_nodes: BTreeSet<u32>,
    /// These nodes answer pings, but reach no other node.
    pub isolated_nodes: BTreeSet<u32>,
    pub slow_nodes: BTreeSet<u32>,
    /// The probability of each of loss, duplication and a long delay, for session records.
    pub fault_probability: f64,
    /// The node through which each session request was sent.
    pub request_nodes: Vec<u32>,
    pub links: BTreeMap<LinkId, u32>,
    /// These nodes have added [`MOVED_ADDRESS_SUFFIX`] to their addresses, and accept no connection at the old ones.
    pub moved_nodes: BTreeSet<u32>,
    /// The shard's view of the links. Those of an earlier client are `None`.
    connections: Vec<Option<LinkId>>,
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
            shard: Shard::new(),
            node_count: NODE_COUNT,
            zone_count: 1,
            leader: Some(NODE_COUNT),
            paused_nodes: BTreeSet::new(),
            isolated_nodes: BTreeSet::new(),
            slow_nodes: BTreeSet::new(),
            fault_probability: 0.0,
            request_nodes: Vec::new(),
            links: BTreeMap::new(),
            moved_nodes: BTreeSet::new(),
            connections: Vec::new(),
            term: 1,
            random: SmallRng::seed_from_u64(seed),
            packets: BTreeMap::new(),
            packet_count: 0,
        }
    }

    pub fn restart_client(&mut self) {
        self.client = create_client(RoutingOptions::default(), 0, self.now);
        self.links.clear();
        self.connections.fill(None);
        self.packets.clear();
    }

    /// Removes the commands that the client has just sent from the network, as a paused node would hold them. Each has its
    /// connection for [`Shard::send_request`].
    pub fn intercept_commands(&mut self) -> Vec<(usize, SessionRequest)> {
        self.drain_client();
        let commands = std::mem::take(&mut self.packets).into_values().filter_map(|packet| match packet {
            Packet::Request(link, ClientRequest::Session { request: request @ SessionRequest::Submit { .. }, .. }) => {
                Some((self.find_connection(link), request))
            }
            _ => None,
        });
        commands.collect()
    }

    pub fn open_sessions(&mut self, count: usize) -> Vec<VatId> {
        for _ in 0..count {
            self.client.sessions_mut().open_session(&self.shard.token, SessionKey(self.random.random()), self.now);
        }
        self.run_until(|model| model.client_events.len() == count);
        let get_session =
            |event| if let SessionEvent::Opened { session, .. } = event { session } else { panic!("{event:?}") };
        self.client_events.drain(..).map(get_session).collect()
    }

    pub fn submit_call(&mut self, session: VatId, number: u64) {
        self.submit_command(session, create_call(number), number);
    }

    pub fn submit_command(&mut self, session: VatId, command: Command, tag: u64) {
        self.client.sessions_mut().submit_command(session, command, Some(tag), self.now).unwrap();
    }

    pub fn get_state(&self, session: VatId) -> &SessionState<u64> {
        self.client.sessions().get_session(session).unwrap()
    }

    pub fn elect_leader(&mut self, node: u32, is_announced: bool) {
        (self.leader, self.term) = (Some(node), self.term + 1);
        self.shard.replace_leader();
        let notice =
            ClientResponse::LeaderChanged { shard: SHARD, leader: WorkerId::new(NodeId(node), 0), term: self.term };
        for link in Vec::from_iter(self.links.keys().copied().filter(|_| is_announced)) {
            self.schedule_packet(Packet::Response(link, notice.clone()), 1);
        }
    }

    /// Returns how much virtual time passed.
    pub fn run_until(&mut self, mut is_reached: impl FnMut(&mut Self) -> bool) -> Duration {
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
        self.shard.run_for(Duration::from_millis(1));
        while let Some((connection, response)) = self.shard.poll_response() {
            if let Some(link) = self.connections[connection] {
                self.respond(link, response);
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
        let create_node = |node: u32| NodeEndpoint {
            node: NodeId(node),
            address: self.get_address(node),
            worker_count: 1,
            zone: (node % self.zone_count).to_string(),
            is_in_leader_zone: true,
            is_slow: self.slow_nodes.contains(&node),
        };
        let response = match request {
            ClientRequest::Ping => ClientResponse::Pong,
            ClientRequest::GetTime(request_value) => ClientResponse::Time { request_value, time_us: request_value },
            ClientRequest::ListNodes => ClientResponse::Nodes((1..=self.node_count).map(create_node).collect()),
            ClientRequest::Session { request, .. }
                if self.leader.is_some() && !self.isolated_nodes.contains(&self.links[&link]) =>
            {
                let connection = self.find_connection(link);
                return self.shard.send_request(connection, request);
            }
            _ => return,
        };
        self.schedule_packet(Packet::Response(link, response), 1);
    }

    fn find_connection(&mut self, link: LinkId) -> usize {
        self.connections.iter().position(|&other| other == Some(link)).unwrap_or_else(|| {
            self.connections.push(Some(link));
            self.connections.len() - 1
        })
    }
}
