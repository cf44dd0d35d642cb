//! Decodes frames from peers and clients, and hands each record to its receiver.

use std::time::Duration;

use bytes::Bytes;
use kenvat_kernel::KernelInput;
use kenvat_protocol::client::{ClientAddress, ClientRequest, ClientResponse, NodeEndpoint, Party};
use kenvat_protocol::codec::{DecodeError, Reader, decode_value};
use kenvat_protocol::session::SessionRequest;
use kenvat_protocol::{Clock, ConnectionId, ShardId, WorkerId};

use super::Worker;
use crate::frame::{self, Content, ControlMessage, FrameHeader, LinkMessage, Record, RoutedRecord, WorkerMessage};

/// Above the largest module upload, and small enough that a forwarded request always fits a peer frame.
const MAX_CLIENT_REQUEST_BYTES: usize = 16 << 20;

impl Worker {
    /// Returns who `connection` is charged to.
    pub fn get_client_party(&self, connection: ConnectionId) -> Party {
        self.clients.get_party(connection)
    }

    /// Returns whether the map shows this worker's node as removed. It then serves no client.
    pub fn is_own_node_removed(&self) -> bool {
        self.is_removed(self.id.node())
    }

    pub fn handle_peer_frame(&mut self, from: WorkerId, frame: Bytes, clock: Clock) {
        self.set_clock(clock);
        if let Err(error) = self.dispatch_frame(from, &frame) {
            tracing::warn!(worker = %self.id, %from, %error, "dropping the rest of a malformed peer frame");
        }
    }

    pub fn handle_client_frame(&mut self, connection: ConnectionId, frame: Bytes, clock: Clock) {
        self.set_clock(clock);
        let has_flooded = self.clients.register_connection(connection);
        let (mut reader, mut request_count) = (Reader::new(&frame), 0);
        while !reader.is_empty() {
            request_count += 1;
            match read_client_request(&mut reader) {
                // The map of a removed node is never updated, so it may hold a replaced token. The client sees a failed node.
                Ok((ClientRequest::Ping, _)) if self.is_own_node_removed() => {}
                Ok(_) if self.is_own_node_removed() => {
                    let reason = format!("node {} is removed from the cluster", self.id.node());
                    return self.clients.send_response(connection, &ClientResponse::ProtocolError { reason });
                }
                Ok((request, _)) if has_flooded && self.exceeds_allowance(connection, &request) => request_count -= 1,
                Ok((request, size_bytes)) => self.handle_client_request(connection, request, size_bytes),
                Err(reason) => {
                    return self.clients.send_response(connection, &ClientResponse::ProtocolError { reason });
                }
            }
        }
        self.clients.record_requests(connection, request_count);
    }

    #[cold]
    fn exceeds_allowance(&mut self, connection: ConnectionId, request: &ClientRequest) -> bool {
        let ClientRequest::Session { request, .. } = request else { return false };
        let sender = request.get_sender();
        sender
            .is_some_and(|(credential, _)| !self.clients.admit_request(connection, credential.session, self.clock.now))
    }

    /// Returns a connection whose requests are nearly all dropped, and for how long it should not be read.
    pub fn poll_flooding_client(&mut self) -> Option<(ConnectionId, Duration)> {
        self.clients.floods.pop()
    }

    pub(super) fn dispatch_local_records(&mut self) {
        if let Some(records) = self.router.take_local_records() {
            self.dispatch_records(self.id, &records).expect("this worker encoded the records");
        }
    }

    fn dispatch_frame(&mut self, from: WorkerId, frame: &Bytes) -> Result<(), DecodeError> {
        let header = FrameHeader::read(&mut Reader::new(frame))?;
        let (records, map_version) = (frame.slice(FrameHeader::BYTES..), self.cluster_map().version);
        if self.is_removed(from.node()) {
            // No other frame goes to a removed node, so this is how it learns of its removal.
            if header.map_version < map_version && self.corrected_senders.insert((from, ShardId::CONTROL)) {
                self.handle_link_message(from, LinkMessage::MapRequest);
            }
            return Ok(());
        }
        if self.is_own_node_removed() {
            return Ok(());
        }
        if !self.map_forks.was_refused(from, header.map_version, self.clock.now) {
            self.router.request_newer_map(from, header, self.clock.now);
        }
        if self.fenced_nodes.contains(&from.node()) {
            return Ok(());
        }
        self.router.links.handle_stamp(from, header, self.read_arrival_clock().now);
        self.router.links.handle_frame(from, header, self.clock.now);
        if header.is_answer && from.node() != self.id.node() {
            self.last_peer_answer_at = Some(self.clock.now);
        }
        self.dispatch_records(from, &records)
    }

    fn dispatch_records(&mut self, from: WorkerId, records: &Bytes) -> Result<(), DecodeError> {
        let mut reader = Reader::new(records);
        while !reader.is_empty() {
            match frame::read_record(&mut reader)? {
                Record::Replication(message) => {
                    self.replicator.handle_message(from, records.slice_ref(message), self.clock.now, &mut self.storage);
                }
                Record::Link(message) => self.handle_link_message(from, message),
                Record::Routed { record, .. } if self.fenced_nodes.contains(&record.origin.node()) => {}
                Record::Routed { destination, record } if destination == self.id => {
                    self.deliver_record(record, records)?
                }
                Record::Routed { destination, record } => self.relay_record(from, destination, record),
            }
        }
        Ok(())
    }

    fn handle_link_message(&mut self, from: WorkerId, message: LinkMessage) {
        match message {
            LinkMessage::MapRequest => {
                let map = Box::new(self.cluster_map().clone());
                self.router.links.send_link_message(from, &LinkMessage::Map(map));
            }
            LinkMessage::Map(map) => self.handle_peer_map(from, *map),
            LinkMessage::WorkingSet { shard, role, working_set } => {
                self.handle_working_set(from, shard, role, working_set)
            }
            LinkMessage::SuccessorPrepared { shard } => self.replicator.confirm_successor(shard, from),
            LinkMessage::DiskLimits(limits) => self.record_disk_limits(from, limits),
            LinkMessage::DiskUse { shard, disk_use } => self.record_disk_use(from, shard, disk_use),
            LinkMessage::LostNode(node) => self.adopt_declaration(node),
            LinkMessage::ClockRequest(request) => self.handle_clock_request(from, request),
            LinkMessage::ClockResponse(response) => self.handle_clock_response(from, response),
            LinkMessage::CopyArchiveQueue { shard } => self.record_copy_request(shard),
            LinkMessage::ProcessAlarm { alarm, duration } => self.record_process_alarm(from.node(), alarm, duration),
            LinkMessage::LeaderAnnouncement(hint) => {
                self.router.set_has_run(hint.shard, true);
                self.handle_leader_hint(hint);
                // The query tells the leader of the later term for which its announcement was ignored.
                if self.router.get_leader_hint(hint.shard) != Some(hint) {
                    self.router.query_leader(hint.shard, self.clock.now);
                }
                if hint.leader == from {
                    self.router.broadcast_leader(hint);
                }
            }
        }
    }

    /// Delivers a record whose destination is this worker. Its body is a part of `records`.
    fn deliver_record(&mut self, record: RoutedRecord<'_>, records: &Bytes) -> Result<(), DecodeError> {
        let RoutedRecord { content, origin, body, .. } = record;
        let led_shard = content.shard().and_then(|shard| self.led_shards.get_mut(&shard));
        match (content, led_shard, &mut self.control_leader) {
            (Content::Packet { from, .. }, Some(led_shard), _) => {
                led_shard.queue_input(KernelInput::Packet { from, packet: records.slice_ref(body) }, body.len());
            }
            (Content::Session { connection, .. }, Some(led_shard), _) => {
                let (from, request) = (ClientAddress { worker: origin, connection }, decode_value(body)?);
                led_shard.queue_input(KernelInput::Request { from, request }, body.len());
            }
            (Content::Control, _, Some(leader)) => leader.handle_message(origin, decode_value(body)?, self.clock.now),
            (Content::Worker, ..) => self.handle_worker_message(origin, decode_value(body)?),
            _ => self.redirect_record(record),
        }
        Ok(())
    }

    /// Only the relay sees that the destination has failed. The sender may have missed its successor's announcement,
    /// and acknowledgments and reports are never retried, so they would not make it ask.
    fn relay_record(&mut self, from: WorkerId, destination: WorkerId, record: RoutedRecord<'_>) {
        if let Some(shard) = record.content.shard().filter(|_| self.router.links.is_failed(destination)) {
            self.router.query_leader(shard, self.clock.now);
            if self.router.get_leader_hint(shard).is_some_and(|hint| hint.leader != destination) {
                return self.redirect_record(record);
            }
        }
        self.router.relay_record(from, destination, record);
    }

    /// Passes a record on to the leader of its shard, and corrects its sender.
    fn redirect_record(&mut self, record: RoutedRecord<'_>) {
        let Some(shard) = record.content.shard() else { return };
        let is_leading =
            self.led_shards.contains_key(&shard) || shard == ShardId::CONTROL && self.control_leader.is_some();
        let Some(hint) = self.router.get_leader_hint(shard).filter(|hint| is_leading || hint.leader != self.id) else {
            return self.router.query_leader(shard, self.clock.now);
        };
        self.router.redirect_record(hint.leader, record);
        if self.corrected_senders.insert((record.origin, shard)) {
            self.router.send_to_worker(record.origin, &WorkerMessage::LeaderHint(hint));
        }
    }

    fn handle_worker_message(&mut self, origin: WorkerId, message: WorkerMessage) {
        match message {
            WorkerMessage::ClientResponse { connection, response } => self.clients.send_response(connection, &response),
            WorkerMessage::OperatorRequest { connection, request_id, authority, request } => {
                if !authority.is_replaced(self.cluster_map().admin_token.generation) {
                    let client = ClientAddress { worker: origin, connection };
                    self.execute_operator_request(client, request_id, authority, request);
                }
            }
            WorkerMessage::LeaderQuery { shard, known_term, has_leader } => {
                self.replicator.handle_known_term(shard, known_term, self.clock.now, &mut self.storage);
                if let Some(hint) =
                    self.router.get_leader_hint(shard).filter(|hint| !has_leader || hint.term > known_term)
                {
                    self.router.send_to_worker(origin, &WorkerMessage::LeaderHint(hint));
                }
            }
            WorkerMessage::DroppedRequests { connection, count } => {
                self.clients.record_dropped_requests(connection, count)
            }
            WorkerMessage::TokenConfirmed(confirmation) => self.handle_token_confirmation(confirmation),
            WorkerMessage::MapCorrection { replaced, map } => self.handle_map_correction(replaced, *map),
            WorkerMessage::LeaderHint(hint) => {
                if self.router.get_leader_hint(hint.shard) != Some(hint) {
                    self.handle_leader_hint(hint);
                }
            }
        }
    }

    fn handle_client_request(&mut self, connection: ConnectionId, request: ClientRequest, size_bytes: usize) {
        let client = ClientAddress { worker: self.id, connection };
        match request {
            ClientRequest::Session { shard, request } => match self.led_shards.get_mut(&shard) {
                Some(led_shard) => led_shard.queue_input(KernelInput::Request { from: client, request }, size_bytes),
                None => self.forward_session_request(connection, shard, &request),
            },
            ClientRequest::Operator { request_id, secret, request } => {
                self.handle_operator_request(client, request_id, &secret, request);
            }
            ClientRequest::ListNodes if self.clients.is_authenticated(connection) => {
                let nodes = NodeEndpoint::list_members(self.cluster_map());
                self.clients.send_response(connection, &ClientResponse::Nodes(nodes));
            }
            ClientRequest::ListNodes => {}
            ClientRequest::Ping => self.clients.send_response(connection, &ClientResponse::Pong),
            ClientRequest::GetTime(request_value) if self.cluster_clock.is_known() => {
                let response = ClientResponse::Time { request_value, time_us: self.clock.unix_time_us };
                self.clients.send_response(connection, &response);
            }
            ClientRequest::GetTime(_) => {}
        }
    }

    fn forward_session_request(&mut self, connection: ConnectionId, shard: ShardId, request: &SessionRequest) {
        let shard_count = self.cluster_map().shard_count();
        if (1..=shard_count).contains(&shard.0) {
            if !matches!(request, SessionRequest::Submit { .. }) {
                self.router.query_leader(shard, self.clock.now);
            }
            self.router.send_to_leader(Content::Session { shard, connection }, request);
        } else if let SessionRequest::Open { request_id, .. } = *request
            && shard_count > 0
        {
            // If the shard does exist, the client repeats its request through another worker.
            self.router
                .send_to_leader(Content::Control, &ControlMessage::UnknownShard { connection, request_id, shard });
        }
    }
}

/// Also returns the request's encoded size.
fn read_client_request(reader: &mut Reader<'_>) -> Result<(ClientRequest, usize), String> {
    let initial_length = reader.remaining().len();
    let request = reader.read_value().map_err(|error| error.to_string())?;
    match initial_length - reader.remaining().len() {
        size_bytes @ ..=MAX_CLIENT_REQUEST_BYTES => Ok((request, size_bytes)),
        size_bytes => Err(format!("request size {size_bytes} exceeds the limit of {MAX_CLIENT_REQUEST_BYTES} bytes")),
    }
}
