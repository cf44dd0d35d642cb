//! Connects the real sans-IO client to the simulated network.

mod calls;

use std::collections::BTreeMap;

pub use calls::{CallError, Object};
use futures::channel::oneshot;
use kenvat_client::ClientError;
use kenvat_client::sans_io::{Endpoint, EndpointEvent, LinkAction, LinkId, SessionEvent};
use kenvat_protocol::client::ClientResponse;
use kenvat_protocol::cluster::NodeState;
use kenvat_protocol::codec::Reader;
use kenvat_protocol::operator::OperatorResult;
use kenvat_protocol::session::{Event, EventKind, SessionResponse};
use kenvat_protocol::{ConnectionId, HashMap, Timestamp, VatId};

use crate::cluster::{ClientInput, Cluster};
use crate::violation::{Result, ensure};
use crate::{Check, Violation};

/// The session and its root vat.
type OpenResult = std::result::Result<(VatId, VatId), ClientError>;
type ReplySender = oneshot::Sender<Event>;

pub struct Client {
    endpoint: Endpoint<ReplySender>,
    links: BTreeMap<ConnectionId, LinkId>,
    connections: BTreeMap<LinkId, ConnectionId>,
    pending_opens: HashMap<u64, oneshot::Sender<OpenResult>>,
    pending_operator_requests: HashMap<u64, oneshot::Sender<OperatorResult>>,
    /// Every event that any leader has sent, by session and index.
    received_events: HashMap<(VatId, u64), Event>,
    /// The status and the payload, by session and sequence number.
    received_replies: HashMap<(VatId, u64), (u32, bytes::Bytes)>,
}

impl Client {
    pub fn new(addresses: Vec<String>, seed: u64) -> Self {
        let endpoint = Endpoint::new(addresses, Default::default(), Default::default(), seed, Timestamp::ZERO);
        let (links, connections, pending_opens, pending_operator_requests, received_events, received_replies) =
            Default::default();
        Self {
            endpoint,
            links,
            connections,
            pending_opens,
            pending_operator_requests,
            received_events,
            received_replies,
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.endpoint.next_deadline()
    }

    /// Handles the client's inputs, timers and outputs, and returns whether there were any outputs.
    pub fn exchange_events(&mut self, cluster: &mut Cluster) -> Result<bool> {
        let now = cluster.now;
        while let Some((connection, input)) = cluster.client_inputs.pop_front() {
            if let ClientInput::Frame(frame) = &input {
                self.check_frame(frame)?;
            }
            match (self.links.get(&connection), input) {
                (Some(&link), ClientInput::Opened(worker)) => self.endpoint.handle_link_opened(link, worker, now),
                (Some(&link), ClientInput::Frame(frame)) => self.endpoint.handle_frame(link, &frame, now),
                (Some(&link), ClientInput::Closed) => self.endpoint.handle_link_closed(link, now),
                (None, _) => {}
            }
        }
        let mut is_active = self.endpoint.next_deadline() <= now;
        if is_active {
            self.endpoint.handle_timeout(now);
        }
        while let Some(event) = self.endpoint.poll_event(now) {
            is_active = true;
            match event {
                EndpointEvent::Link(action) => self.perform_link_action(action, cluster),
                EndpointEvent::Session(event) => self.handle_session_event(event)?,
                EndpointEvent::Operator { request_id, result } => {
                    complete_request(&mut self.pending_operator_requests, request_id, result);
                }
                // The endpoint continues through another node.
                EndpointEvent::ProtocolError { reason } if is_refusal_of_removed_node(&reason, cluster) => {}
                EndpointEvent::ProtocolError { reason } => return Err(Violation::from_unexpected(reason)),
            }
        }
        Ok(is_active)
    }

    /// Two different events with one index mean that the client saw a turn that was then discarded. So do two
    /// different replies to one call, of which one may be early.
    fn check_frame(&mut self, frame: &[u8]) -> Result {
        let mut reader = Reader::new(frame);
        while !reader.is_empty() {
            let response = reader.read_value().map_err(Violation::from_unexpected)?;
            let ClientResponse::Session { response, .. } = response else { continue };
            let (session, sequence, reply) = match response {
                SessionResponse::Event { session, event } => {
                    let first = self.received_events.entry((session, event.index)).or_insert_with(|| event.clone());
                    ensure!(*first == event, Durability, "session {session} received {first:?} and then {event:?}");
                    let EventKind::Reply { sequence, status } = event.kind else { continue };
                    (session, sequence, (status, event.payload))
                }
                SessionResponse::EarlyReply { session, sequence, status, payload, .. } => {
                    (session, sequence, (status, payload))
                }
                _ => continue,
            };
            let first = self.received_replies.entry((session, sequence)).or_insert_with(|| reply.clone());
            ensure!(
                *first == reply,
                Durability,
                "call {sequence} of session {session} gave {first:?} and then {reply:?}"
            );
        }
        Ok(())
    }

    fn perform_link_action(&mut self, action: LinkAction, cluster: &mut Cluster) {
        match action {
            LinkAction::Connect { link, address, worker_index } => {
                let connection = cluster.connect_client(&address, worker_index);
                self.links.insert(connection, link);
                self.connections.insert(link, connection);
            }
            LinkAction::Flush { link } => {
                while let Some(frame) = self.endpoint.poll_frame(link) {
                    cluster.send_client_frame(self.connections[&link], frame.into());
                }
            }
            LinkAction::Close { link } => {
                if let Some(connection) = self.connections.remove(&link) {
                    self.links.remove(&connection);
                    cluster.close_connection(connection);
                }
            }
        }
    }

    fn handle_session_event(&mut self, event: SessionEvent<ReplySender>) -> Result {
        match event {
            SessionEvent::Opened { request_id, session, root_vat } => {
                complete_request(&mut self.pending_opens, request_id, Ok((session, root_vat)));
            }
            SessionEvent::OpenRefused { request_id, error } => {
                complete_request(&mut self.pending_opens, request_id, Err(error));
            }
            SessionEvent::Reply { tag, event } => _ = tag.send(event),
            // No workload closes a session, revokes a token or waits long enough for an expiry.
            SessionEvent::Unanswered { reason, .. } => {
                return Err(Violation::new(Check::Durability, format!("an open session ended: {reason}")));
            }
            SessionEvent::Changed { .. }
            | SessionEvent::ClaimAnswered { .. }
            | SessionEvent::CallReported { .. }
            | SessionEvent::RepliesReported { .. } => {}
        }
        Ok(())
    }
}

fn complete_request<T>(requests: &mut HashMap<u64, oneshot::Sender<T>>, request_id: u64, result: T) {
    if let Some(sender) = requests.remove(&request_id) {
        _ = sender.send(result);
    }
}

fn is_refusal_of_removed_node(reason: &str, cluster: &Cluster) -> bool {
    let nodes = cluster.iter_workers().flat_map(|(_, worker)| &worker.cluster_map().nodes);
    let mut removed_nodes = nodes.filter(|node| node.state == NodeState::Removed);
    removed_nodes.any(|node| reason == format!("node {} is removed from the cluster", node.id))
}
