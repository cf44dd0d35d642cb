//! Builds one frame per client connection.

use std::time::Duration;

use kenvat_protocol::client::{ClientResponse, Party};
use kenvat_protocol::codec::write_value;
use kenvat_protocol::{ConnectionId, HashMap, Timestamp, VatId};

use crate::FrameSink;

/// A frame takes no further responses above this size. The client asks again for what is dropped.
const FULL_FRAME_BYTES: usize = 16 << 20;
const RETAINED_BUFFER_BYTES: usize = 64 << 10;
/// A connection is judged after this many of its requests were dropped.
const FLOOD_REQUEST_COUNT: u32 = 1024;
/// A connection can carry many accounts, so it pauses only if at least this many of ten requests were dropped.
const FLOOD_TENTH_COUNT: u32 = 9;
const PAUSE_PER_DROPPED_REQUEST: Duration = Duration::from_micros(100);
/// How long an [`Allowance`] lasts. A connection that exceeds it pauses for as long.
const ALLOWANCE_PERIOD: Duration = PAUSE_PER_DROPPED_REQUEST.saturating_mul(FLOOD_REQUEST_COUNT);
/// An allowance that has doubled to this count ends.
const MAX_ALLOWED_COUNT: u32 = 64 * FLOOD_REQUEST_COUNT;
/// What each session may send beyond its connection's allowance, so that one flood cannot silence the connection's other sessions.
const SESSION_ALLOWED_COUNT: u32 = 16;

/// The requests that the worker takes from a connection that has flooded, in one period. Requests pile up in the client
/// during a pause, and would otherwise reach one slice together.
#[derive(Default)]
struct Allowance {
    /// It doubles with each period, until a shard drops a request again.
    allowed_count: u32,
    request_count: u32,
    excess_counts: HashMap<VatId, u32>,
    /// Set by the first request.
    renewal_time: Option<Timestamp>,
}

impl Allowance {
    fn new(allowed_count: u32) -> Box<Self> {
        Box::new(Self { allowed_count, ..Self::default() })
    }
}

#[derive(Default)]
struct Connection {
    frame: Vec<u8>,
    /// The first party whose secret was accepted on this connection.
    party: Option<Party>,
    is_closing: bool,
    next_frame_at: Timestamp,
    /// These two count since the connection was last judged.
    request_count: u32,
    dropped_count: u32,
    allowance: Option<Box<Allowance>>,
}

#[derive(Default)]
pub(crate) struct Clients {
    connections: HashMap<ConnectionId, Connection>,
    /// The connections with a non-empty frame.
    pending_connections: Vec<ConnectionId>,
    /// The connections that should pause, and for how long.
    pub floods: Vec<(ConnectionId, Duration)>,
}

impl Clients {
    /// Returns whether the connection's requests must pass [`Self::admit_request`].
    pub fn register_connection(&mut self, id: ConnectionId) -> bool {
        self.connections.entry(id).or_default().allowance.is_some()
    }

    /// Returns false if a request of `session` exceeds the allowance of connection `id`. Its client repeats it.
    pub fn admit_request(&mut self, id: ConnectionId, session: VatId, now: Timestamp) -> bool {
        let Some(Connection { allowance, .. }) = self.connections.get_mut(&id) else { return true };
        if let Some(old) = allowance.take_if(|allowance| allowance.renewal_time.is_some_and(|time| time <= now)) {
            *allowance = Some(2 * old.allowed_count).filter(|&count| count < MAX_ALLOWED_COUNT).map(Allowance::new);
        }
        let Some(allowance) = allowance else { return true };
        allowance.renewal_time.get_or_insert(now + ALLOWANCE_PERIOD);
        if allowance.request_count < allowance.allowed_count {
            allowance.request_count += 1;
            return true;
        }
        if allowance.excess_counts.is_empty() {
            self.floods.push((id, ALLOWANCE_PERIOD));
        }
        let excess_count = allowance.excess_counts.entry(session).or_default();
        *excess_count = excess_count.saturating_add(1);
        *excess_count <= SESSION_ALLOWED_COUNT
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
        self.floods.retain(|&(other_id, _)| other_id != id);
    }

    pub fn record_requests(&mut self, id: ConnectionId, count: u32) {
        self.connections
            .entry(id)
            .and_modify(|connection| connection.request_count = connection.request_count.saturating_add(count));
    }

    pub fn record_dropped_requests(&mut self, id: ConnectionId, count: u32) {
        let Some(Connection { request_count, dropped_count, allowance, .. }) = self.connections.get_mut(&id) else {
            return;
        };
        *dropped_count = dropped_count.saturating_add(count);
        allowance.iter_mut().for_each(|allowance| allowance.allowed_count = FLOOD_REQUEST_COUNT / 2);
        if *dropped_count >= FLOOD_REQUEST_COUNT {
            let (request_count, dropped_count) = (std::mem::take(request_count), std::mem::take(dropped_count));
            if dropped_count >= request_count / 10 * FLOOD_TENTH_COUNT {
                *allowance = Some(Allowance::new(FLOOD_REQUEST_COUNT));
                self.floods.retain(|&(other_id, _)| other_id != id);
                self.floods.push((id, PAUSE_PER_DROPPED_REQUEST * dropped_count));
            }
        }
    }

    pub fn is_authenticated(&self, id: ConnectionId) -> bool {
        self.get_party(id).account.is_some()
    }

    pub fn get_party(&self, id: ConnectionId) -> Party {
        self.connections.get(&id).and_then(|connection| connection.party).unwrap_or(Party::ANONYMOUS)
    }

    pub fn mark_authenticated(&mut self, id: ConnectionId) {
        self.connections.entry(id).and_modify(|connection| _ = connection.party.get_or_insert(Party::AUTHENTICATED));
    }

    pub fn send_response(&mut self, id: ConnectionId, response: &ClientResponse) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        match response {
            ClientResponse::Session { response, .. }
                if connection.party.is_none_or(|party| party == Party::AUTHENTICATED)
                    && response.is_authenticated() =>
            {
                connection.party = Some(response.get_party().unwrap_or(Party::AUTHENTICATED));
            }
            ClientResponse::ProtocolError { .. } => connection.is_closing = true,
            _ => {}
        }
        if connection.frame.is_empty() {
            self.pending_connections.push(id);
        }
        if connection.frame.len() <= FULL_FRAME_BYTES {
            write_value(&mut connection.frame, response);
        }
    }

    /// Sends `response` to every authenticated connection.
    pub fn broadcast_response(&mut self, response: &ClientResponse) {
        let ids: Vec<_> = self.connections.keys().copied().filter(|&id| self.is_authenticated(id)).collect();
        for id in ids {
            self.send_response(id, response);
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        let connections = self.pending_connections.iter().filter_map(|id| self.connections.get(id));
        connections.map(|connection| connection.next_frame_at).min().unwrap_or(Timestamp::MAX)
    }

    /// Sends at most one frame per connection in each `frame_interval`.
    pub fn drain_frames(&mut self, frame_interval: Duration, now: Timestamp, sink: &mut dyn FrameSink) {
        self.pending_connections.retain(|&id| {
            let Some(connection) = self.connections.get_mut(&id) else { return false };
            if now < connection.next_frame_at {
                return true;
            }
            connection.next_frame_at = now + frame_interval;
            sink.send_client_frame(id, &connection.frame);
            connection.frame.clear();
            connection.frame.shrink_to(RETAINED_BUFFER_BYTES);
            if connection.is_closing {
                self.connections.remove(&id);
                sink.close_client(id);
            }
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::WorkerId;

    use super::*;

    impl FrameSink for Vec<usize> {
        fn send_peer_frame(&mut self, _: WorkerId, _: &[u8]) {}
        fn send_client_frame(&mut self, _: ConnectionId, frame: &[u8]) {
            self.push(frame.len());
        }
        fn close_client(&mut self, _: ConnectionId) {}
    }

    #[test]
    fn pauses_only_a_connection_whose_requests_are_nearly_all_dropped() {
        let mut clients = Clients::default();
        for (id, request_count, dropped_count) in [(1, 2_000, 1_900), (2, 4_000, 3_000), (3, 100, 100)] {
            clients.register_connection(ConnectionId(id));
            clients.record_requests(ConnectionId(id), request_count);
            clients.record_dropped_requests(ConnectionId(id), dropped_count);
        }
        assert_eq!(clients.floods, [(ConnectionId(1), Duration::from_millis(190))]);
    }

    /// Returns how many of a frame's 30,000 requests of one session are admitted. Another session's request follows them.
    fn count_admitted_requests(clients: &mut Clients, id: ConnectionId, now: Timestamp) -> u32 {
        let is_limited = clients.register_connection(id);
        let mut admit_request = |session| !is_limited || clients.admit_request(id, VatId(session), now);
        let admitted_count = (0..30_000).filter(|_| admit_request(1)).count() as u32;
        assert!(admit_request(2), "the other session's request was dropped");
        clients.record_requests(id, admitted_count);
        admitted_count
    }

    #[test]
    fn requests_that_pile_up_during_a_pause_are_admitted_gradually() {
        let (mut clients, id) = (Clients::default(), ConnectionId(1));
        let admitted_counts = Vec::from_iter((0..10).map(|index| {
            let admitted_count = count_admitted_requests(&mut clients, id, Timestamp(index * 250_000));
            if index < 3 {
                clients.record_dropped_requests(id, admitted_count);
            }
            admitted_count
        }));
        assert_eq!(admitted_counts, [30_000, 1_040, 1_040, 1_040, 2_064, 4_112, 8_208, 16_400, 30_000, 30_000]);
    }

    #[test]
    fn allowance_does_not_grow_while_any_request_is_dropped() {
        let (mut clients, id) = (Clients::default(), ConnectionId(1));
        for (index, dropped_count) in (0..10).zip([30_000].into_iter().chain(std::iter::repeat(10))) {
            let admitted_count = count_admitted_requests(&mut clients, id, Timestamp(index * 250_000));
            assert!(index == 0 || admitted_count == 1_040, "{admitted_count} requests after pause {index}");
            clients.record_dropped_requests(id, dropped_count);
        }
    }

    #[test]
    fn sends_the_first_response_at_once_and_joins_those_of_one_interval() {
        let (mut clients, mut frame_lengths, id) = (Clients::default(), Vec::new(), ConnectionId(1));
        clients.register_connection(id);
        for time_ms in 0..=11 {
            clients.send_response(id, &ClientResponse::Pong);
            clients.drain_frames(Duration::from_millis(5), Timestamp(time_ms * 1_000), &mut frame_lengths);
        }
        assert_eq!(frame_lengths, [1, 5, 5]);
        assert_eq!(clients.next_deadline(), Timestamp(15_000));
    }
}
