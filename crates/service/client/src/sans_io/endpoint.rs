//! A whole client without its sockets: sessions, routing, operator requests and frames.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kenvat_protocol::client::{ClientRequest, ClientResponse, GRID_CLIENT_FRAME_INTERVAL, PROGRESS_REPORT_INTERVAL};
use kenvat_protocol::codec::Reader;
use kenvat_protocol::operator::{OperatorRequest, OperatorResult};
use kenvat_protocol::session::SessionRequest;
use kenvat_protocol::versions::{FORMAT_VERSION_5, FormatVersion, RELEASE_VERSIONS};
use kenvat_protocol::{Timestamp, WorkerId};

use super::cluster_time::ClusterTime;
use super::link::SLOW_TRANSFER_TIMEOUT;
use super::router::RequestRouter;
use super::table::get_response_shard;
use super::{LinkAction, LinkId, RoutingOptions, SessionEvent, SessionOptions, SessionTable};

const OPERATOR_RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// From this many sessions on, [`RoutingOptions::busy_frame_interval`] applies.
const BUSY_SESSION_COUNT: usize = 16;

#[derive(Debug)]
pub enum EndpointEvent<T> {
    Link(LinkAction),
    Session(SessionEvent<T>),
    Operator {
        request_id: u64,
        result: OperatorResult,
    },
    /// One side could not decode the other's frame. The link is closed and dialed again.
    ProtocolError {
        reason: String,
    },
}

struct PendingOperatorRequest {
    request: ClientRequest,
    target: Option<WorkerId>,
    link: Option<LinkId>,
    start_time: Timestamp,
    retry_time: Timestamp,
    /// Until this time, the response may be waiting behind others on a slow link.
    transfer_end_time: Timestamp,
    /// Selects the gateway, so that each attempt takes another.
    attempt: u64,
}

impl PendingOperatorRequest {
    fn extend_transfer(&mut self, end_time: Timestamp) {
        self.transfer_end_time = self.transfer_end_time.max(end_time);
        self.retry_time = self.retry_time.max(end_time);
    }
}

/// After any call, drain [`Self::poll_event`] and note [`Self::next_deadline`].
pub struct Endpoint<T> {
    sessions: SessionTable<T>,
    router: RequestRouter,
    operator_requests: BTreeMap<u64, PendingOperatorRequest>,
    last_operator_request_id: u64,
    /// The `attempt` that last reached each worker. The next request starts there, because other gateways may be cut off.
    answered_attempts: BTreeMap<WorkerId, u64>,
    /// The highest that a node has accepted, and so one that all nodes can read.
    format_version: FormatVersion,
    cluster_time: ClusterTime,
    events: VecDeque<EndpointEvent<T>>,
}

impl<T> Endpoint<T> {
    /// `seed` decides which nodes become gateways. It should differ between clients.
    pub fn new(
        addresses: Vec<String>,
        session_options: SessionOptions,
        routing_options: RoutingOptions,
        seed: u64,
        now: Timestamp,
    ) -> Self {
        Self {
            sessions: SessionTable::new(session_options),
            router: RequestRouter::new(addresses, routing_options, seed, now),
            operator_requests: BTreeMap::new(),
            last_operator_request_id: 0,
            answered_attempts: BTreeMap::new(),
            format_version: RELEASE_VERSIONS.oldest,
            cluster_time: ClusterTime::default(),
            events: VecDeque::new(),
        }
    }

    pub fn sessions(&self) -> &SessionTable<T> {
        &self.sessions
    }

    /// Gives access to open sessions and submit commands. The endpoint drains the table's output and runs its timers.
    pub fn sessions_mut(&mut self) -> &mut SessionTable<T> {
        &mut self.sessions
    }

    pub fn is_connected(&self) -> bool {
        self.router.is_connected()
    }

    /// Sends `request` until it is answered or cancelled, and returns its id.
    pub fn send_operator_request(&mut self, secret: [u8; 32], request: OperatorRequest, now: Timestamp) -> u64 {
        self.last_operator_request_id += 1;
        let request_id = self.last_operator_request_id;
        let target = request.target_worker();
        let request = ClientRequest::Operator { request_id, secret, request };
        let attempt = target.and_then(|worker| self.answered_attempts.get(&worker).copied()).unwrap_or(request_id);
        let mut pending = PendingOperatorRequest {
            request,
            target,
            link: None,
            start_time: now,
            retry_time: now,
            transfer_end_time: now,
            attempt,
        };
        send_attempt(&mut pending, &mut self.router, now);
        self.operator_requests.insert(request_id, pending);
        request_id
    }

    /// Returns whether the operator request is unanswered, and no slow transfer explains that.
    pub fn can_time_out(&self, request_id: u64, now: Timestamp) -> bool {
        self.operator_requests.get(&request_id).is_some_and(|pending| pending.transfer_end_time <= now)
    }

    pub fn cancel_operator_request(&mut self, request_id: u64) {
        self.operator_requests.remove(&request_id);
    }

    /// `worker` is the one that the server's hello names.
    pub fn handle_link_opened(&mut self, link: LinkId, worker: WorkerId, now: Timestamp) {
        self.router.handle_link_opened(link, worker, now);
        if self.format_version >= FORMAT_VERSION_5 && self.cluster_time.get_time_ms(now).is_none() {
            self.router.send_to_worker(Some(worker), 0, &ClientRequest::GetTime(now.0), now);
        }
    }

    /// Returns a lower bound of the cluster's time, if a node has just reported that.
    pub fn get_cluster_time_ms(&self, now: Timestamp) -> Option<u64> {
        self.cluster_time.get_recent_time_ms(now)
    }

    /// Reports a closed connection or a failed attempt.
    pub fn handle_link_closed(&mut self, link: LinkId, now: Timestamp) {
        self.router.close_link(link, now);
    }

    /// Reports that more of a slowly arriving frame has come. Call it at most once per
    /// [`PROGRESS_REPORT_INTERVAL`](kenvat_protocol::client::PROGRESS_REPORT_INTERVAL).
    pub fn handle_slow_transfer(&mut self, link: LinkId, now: Timestamp) {
        for shard in self.router.handle_slow_transfer(link, now) {
            self.sessions.handle_slow_transfer(shard, now);
        }
        for pending in self.operator_requests.values_mut().filter(|pending| pending.link == Some(link)) {
            pending.extend_transfer(now + SLOW_TRANSFER_TIMEOUT);
        }
    }

    /// Handles a frame that follows the server's hello, without its length prefix.
    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8], now: Timestamp) {
        if frame.is_empty() {
            return self.handle_slow_transfer(link, now);
        }
        if !self.router.handle_input(link, now) {
            return;
        }
        let mut reader = Reader::new(frame);
        while !reader.is_empty() {
            match reader.read_value() {
                Ok(response) => self.handle_response(link, response, now),
                Err(error) => return self.handle_protocol_error(link, error.to_string(), now),
            }
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.sessions.next_deadline().min(self.router.next_deadline())
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.router.handle_timeout(now);
        if self.router.poll_authentication(now) {
            self.sessions.probe_idle_session(now);
        }
        self.sessions.handle_timeout(now);
        for pending in self.operator_requests.values_mut().filter(|pending| pending.retry_time <= now) {
            send_attempt(pending, &mut self.router, now);
        }
    }

    /// Records the version of a new connection.
    pub fn record_format_version(&mut self, version: FormatVersion) {
        self.format_version = self.format_version.max(version);
    }

    /// Routes the requests that are due, and returns the next output.
    pub fn poll_event(&mut self, now: Timestamp) -> Option<EndpointEvent<T>> {
        while let Some(shard) = self.router.changed_shards.pop_front() {
            self.sessions.resume_shard(shard, now);
        }
        while let Some(shard) = self.sessions.poll_silent_shard() {
            self.router.rotate_route(shard, now);
        }
        while let Some((shard, mut request)) = self.sessions.poll_request() {
            let has_times = self.format_version >= FORMAT_VERSION_5;
            if let SessionRequest::Submit { command, .. } = &mut request {
                match self.cluster_time.get_time_ms(now) {
                    _ if !has_times => _ = command.take_age_at(0),
                    Some(now_ms) => command.date_call(now_ms),
                    None => {}
                }
            }
            if has_times && self.cluster_time.poll_request(now) {
                self.router.send_to_shard(shard, &ClientRequest::GetTime(now.0), now);
            }
            self.router.send_to_shard(shard, &ClientRequest::Session { shard, request }, now);
        }
        (self.router.actions.pop_front().map(EndpointEvent::Link))
            .or_else(|| self.sessions.poll_event().map(EndpointEvent::Session))
            .or_else(|| self.events.pop_front())
    }

    /// Returns the link's next frame, without its length prefix. See [`LinkAction::Flush`].
    pub fn poll_frame(&mut self, link: LinkId) -> Option<Vec<u8>> {
        self.router.get_link(link)?.poll_frame()
    }

    /// Returns how long the transport should wait after it has sent a link's frames, before it sends further ones.
    pub fn get_frame_interval(&self) -> Duration {
        let is_busy = self.sessions.session_count() >= BUSY_SESSION_COUNT;
        let interval = if self.router.is_small_cluster() { Duration::ZERO } else { GRID_CLIENT_FRAME_INTERVAL };
        if is_busy { interval.max(self.router.options.busy_frame_interval) } else { interval }
    }

    fn handle_response(&mut self, link: LinkId, response: ClientResponse, now: Timestamp) {
        match response {
            ClientResponse::Session { leader, response } => {
                if let Some(shard) = get_response_shard(&response).filter(|_| response.is_authenticated()) {
                    self.router.handle_shard_response(link, shard, leader, now);
                }
                self.sessions.handle_response(response, now);
            }
            ClientResponse::Operator { request_id, result } => {
                if let Some(pending) = self.operator_requests.remove(&request_id) {
                    let target = pending.target.filter(|_| pending.link == Some(link));
                    self.answered_attempts.extend(target.map(|worker| (worker, pending.attempt - 1)));
                    self.events.push_back(EndpointEvent::Operator { request_id, result });
                    if now - pending.start_time >= PROGRESS_REPORT_INTERVAL {
                        self.handle_late_response(pending.start_time, now);
                    }
                }
            }
            ClientResponse::Nodes(nodes) => self.router.handle_node_list(nodes, now),
            ClientResponse::LeaderChanged { shard, leader, term } => {
                self.router.handle_leader_change(shard, leader, term)
            }
            ClientResponse::Pong => {}
            ClientResponse::Time { request_value, time_us } => {
                self.cluster_time.record_reading(time_us, Timestamp(request_value), now)
            }
            ClientResponse::ProtocolError { reason } => self.handle_protocol_error(link, reason, now),
        }
    }

    /// Small frames can fill a slow link too. The responses to the requests from about `start_time` on may be next, and a repeat
    /// would add a copy behind them.
    fn handle_late_response(&mut self, start_time: Timestamp, now: Timestamp) {
        let requests = self.operator_requests.values_mut().rev();
        for pending in requests.take_while(|pending| start_time <= pending.start_time + OPERATOR_RETRY_INTERVAL) {
            pending.extend_transfer(now + OPERATOR_RETRY_INTERVAL);
        }
    }

    fn handle_protocol_error(&mut self, link: LinkId, reason: String, now: Timestamp) {
        self.router.close_link(link, now);
        self.events.push_back(EndpointEvent::ProtocolError { reason });
    }
}

fn send_attempt(pending: &mut PendingOperatorRequest, router: &mut RequestRouter, now: Timestamp) {
    pending.link = router.send_to_worker(pending.target, pending.attempt, &pending.request, now);
    pending.attempt += 1;
    pending.retry_time = now + OPERATOR_RETRY_INTERVAL;
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::NodeId;
    use kenvat_protocol::codec::encode_value;
    use kenvat_protocol::operator::OperatorResponse;

    use super::*;

    #[test]
    fn operator_request_starts_at_the_gateway_that_last_reached_its_worker() {
        let (addresses, now) = (vec!["1".to_owned(), "2".to_owned()], Timestamp::ZERO);
        let mut endpoint = Endpoint::<()>::new(addresses, SessionOptions::default(), RoutingOptions::default(), 0, now);
        while let Some(event) = endpoint.poll_event(now) {
            if let EndpointEvent::Link(LinkAction::Connect { link, address, .. }) = event {
                endpoint.handle_link_opened(link, WorkerId::new(NodeId(address.parse().unwrap()), 0), now);
            }
        }
        let request = OperatorRequest::GetWorkerStatus { worker: WorkerId::new(NodeId(3), 0) };
        let request_id = endpoint.send_operator_request([0; 32], request.clone(), now);
        let expected_link = endpoint.operator_requests[&request_id].link.unwrap();
        let response = ClientResponse::Operator { request_id, result: Ok(Box::new(OperatorResponse::Done)) };
        endpoint.handle_frame(expected_link, &encode_value(&response), now);
        for _ in 0..2 {
            let request_id = endpoint.send_operator_request([0; 32], request.clone(), now);
            assert_eq!(endpoint.operator_requests[&request_id].link, Some(expected_link));
        }
    }

    #[test]
    fn operator_request_waits_behind_earlier_responses_but_not_behind_later_ones() {
        let (mut now, period) = (Timestamp::ZERO, Duration::from_millis(200));
        let mut endpoint =
            Endpoint::<()>::new(vec!["1".to_owned()], SessionOptions::default(), RoutingOptions::default(), 0, now);
        let Some(EndpointEvent::Link(LinkAction::Connect { link, .. })) = endpoint.poll_event(now) else { panic!() };
        endpoint.handle_link_opened(link, WorkerId::new(NodeId(1), 0), now);
        let send_request = |endpoint: &mut Endpoint<()>, now| {
            endpoint.send_operator_request([0; 32], OperatorRequest::GetClusterMap, now)
        };
        let mut queued_ids = VecDeque::from_iter((0..20).map(|_| send_request(&mut endpoint, now)));
        let lost_id = send_request(&mut endpoint, now);
        for index in 0..40 {
            now = now + period;
            endpoint.handle_timeout(now);
            let request_id = queued_ids.pop_front().unwrap();
            assert_eq!(
                endpoint.operator_requests[&request_id].attempt,
                request_id + 1,
                "request {request_id} was repeated"
            );
            let response = ClientResponse::Operator { request_id, result: Ok(Box::new(OperatorResponse::Done)) };
            endpoint.handle_frame(link, &encode_value(&response), now);
            queued_ids.push_back(send_request(&mut endpoint, now));
            assert_eq!(endpoint.can_time_out(lost_id, now), index >= 23, "after response {index}");
        }
    }
}
