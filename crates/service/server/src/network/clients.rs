//! One worker's client connections.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};
use std::{io, mem};

use kenvat_protocol::client::{Holding, PROGRESS_REPORT_INTERVAL, Party, select_evictions};
use kenvat_protocol::test_version::convert_client_frame;
use kenvat_protocol::{ConnectionId, HashMap, Timestamp};
use mio::Registry;
use mio::event::Event;
use tracing::debug;

use super::stream::{FrameStream, ReadOutcome};
use super::{Endpoint, NetworkEvent};

const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(30);
const FAILURE_TIMEOUT: Duration = Duration::from_secs(30);
/// Beyond this backlog, frames to a client are dropped. Its sessions ask for their saved events again.
const MAX_UNSENT_BYTES: usize = 16 << 20;
/// The limit for the unsent and incomplete frames of all connections together.
const MAX_TOTAL_BUFFERED_BYTES: usize = 256 << 20;
/// Input beyond these limits waits in the sockets, so that clients cannot starve replication.
const MAX_READS_PER_ITERATION: usize = 512;
const MAX_FULL_READS_PER_ITERATION: usize = 4;
/// A client would otherwise take the worker for failed.
const MAX_PAUSE: Duration = Duration::from_millis(250);

struct Client {
    stream: FrameStream,
    is_readable: bool,
    needs_flush: bool,
    /// This connection's part of `total_buffered_bytes`.
    counted_bytes: usize,
    /// When the incomplete frame began to arrive, or its progress was last reported.
    progress_time: Option<Instant>,
}

impl Client {
    /// Is called after a read that added to the incomplete frame.
    fn report_progress(&mut self) {
        let now = Instant::now();
        if now - *self.progress_time.get_or_insert(now) >= PROGRESS_REPORT_INTERVAL && self.stream.unsent_bytes() == 0 {
            self.progress_time = Some(now);
            self.stream.queue_frame(&[]);
        }
    }
}

pub(super) struct Clients {
    clients: HashMap<ConnectionId, Client>,
    max_connection_count: usize,
    last_id: ConnectionId,
    /// The connections not yet seen to be authenticated. Ids only increase, so the first is the oldest.
    authentication_deadlines: BTreeMap<ConnectionId, Timestamp>,
    readable: VecDeque<ConnectionId>,
    /// With the end of each one's pause. They count as readable, so that no event queues them.
    paused: BTreeMap<ConnectionId, Timestamp>,
    unflushed: Vec<ConnectionId>,
    total_buffered_bytes: usize,
    pub events: Vec<NetworkEvent>,
}

impl Clients {
    pub fn new(max_connection_count: usize) -> Self {
        Self {
            clients: HashMap::default(),
            max_connection_count,
            last_id: ConnectionId(rand::random::<u64>() >> 16),
            authentication_deadlines: BTreeMap::new(),
            readable: VecDeque::new(),
            paused: BTreeMap::new(),
            unflushed: Vec::new(),
            total_buffered_bytes: 0,
            events: Vec::new(),
        }
    }

    pub fn connection_count(&self) -> usize {
        self.clients.len()
    }

    pub fn has_pending_work(&self) -> bool {
        !self.readable.is_empty() || !self.events.is_empty()
    }

    pub fn add_connection(&mut self, mut stream: FrameStream, registry: &Registry, now: Timestamp) -> io::Result<()> {
        self.last_id.0 += 1;
        let id = self.last_id;
        stream.set_failure_timeout(FAILURE_TIMEOUT)?;
        stream.register(registry, Endpoint::Client(id).into())?;
        // Frames may have arrived together with the hello.
        self.clients.insert(
            id,
            Client { stream, is_readable: true, needs_flush: false, counted_bytes: 0, progress_time: None },
        );
        self.readable.push_back(id);
        self.authentication_deadlines.insert(id, now + AUTHENTICATION_TIMEOUT);
        Ok(())
    }

    pub fn handle_event(&mut self, id: ConnectionId, event: &Event) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        client.stream.handle_event(event);
        if !mem::replace(&mut client.is_readable, true) {
            self.readable.push_back(id);
        }
    }

    /// Leaves the input of connection `id` in its socket for `duration`, unless it is paused already.
    pub fn pause_connection(&mut self, id: ConnectionId, duration: Duration, now: Timestamp) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        client.is_readable = true;
        self.readable.retain(|&other_id| other_id != id);
        self.paused.entry(id).or_insert(now + duration.min(MAX_PAUSE));
    }

    pub fn get_resume_time(&self) -> Timestamp {
        self.paused.values().copied().min().unwrap_or(Timestamp::MAX)
    }

    pub fn resume_connections(&mut self, now: Timestamp) {
        self.readable.extend(self.paused.extract_if(.., |_, end| *end <= now).map(|(id, _)| id));
    }

    /// Reads the readable connections in turn, each at most once.
    pub fn read_sockets(&mut self, buffer: &mut [u8]) {
        let mut full_read_count = 0;
        for _ in 0..self.readable.len().min(MAX_READS_PER_ITERATION) {
            let Some(id) = self.readable.pop_front_if(|_| full_read_count < MAX_FULL_READS_PER_ITERATION) else {
                break;
            };
            let Some(client) = self.clients.get_mut(&id) else { continue };
            let (received_bytes, event_count) = (client.stream.received_bytes(), self.events.len());
            let outcome = client.stream.read_socket(buffer);
            while let Some(frame) = client.stream.pop_frame() {
                self.events
                    .push(NetworkEvent::ClientFrame(id, convert_client_frame(client.stream.client_version, frame)));
            }
            if self.events.len() > event_count {
                client.progress_time = None;
            } else if client.stream.received_bytes() > received_bytes {
                client.report_progress();
            }
            if !mem::replace(&mut client.needs_flush, true) {
                self.unflushed.push(id);
            }
            match outcome {
                Ok(ReadOutcome::Drained) => client.is_readable = false,
                Ok(ReadOutcome::Incomplete) => {
                    full_read_count += 1;
                    self.readable.push_back(id);
                }
                Ok(ReadOutcome::Finished) => self.close_connection(id, "the client closed it"),
                Err(error) => self.close_connection(id, &error.to_string()),
            }
        }
    }

    /// Returns whether the frame was accepted.
    pub fn send_frame(&mut self, id: ConnectionId, frame: &[u8]) -> bool {
        let client = self.clients.get_mut(&id).filter(|client| client.stream.unsent_bytes() < MAX_UNSENT_BYTES);
        let Some(client) = client else { return false };
        client.stream.queue_frame(&convert_client_frame(client.stream.client_version, Cow::from(frame)));
        if !mem::replace(&mut client.needs_flush, true) {
            self.unflushed.push(id);
        }
        true
    }

    pub fn flush(&mut self) {
        while let Some(id) = self.unflushed.pop() {
            let Some(client) = self.clients.get_mut(&id) else { continue };
            client.needs_flush = false;
            let result = client.stream.flush();
            self.total_buffered_bytes -= mem::replace(&mut client.counted_bytes, client.stream.buffered_bytes());
            self.total_buffered_bytes += client.counted_bytes;
            if let Err(error) = result {
                self.close_connection(id, &error.to_string());
            }
        }
    }

    /// Closes connections until every limit holds, starting with those of the party that holds the most.
    pub fn enforce_limits(&mut self, now: Timestamp, get_party: impl Fn(ConnectionId) -> Party) {
        while let Some(entry) = self.authentication_deadlines.first_entry().filter(|entry| *entry.get() <= now) {
            let (id, _) = entry.remove_entry();
            if get_party(id).account.is_none() {
                self.close_connection(id, "it has presented no valid token");
            }
        }
        if self.clients.len() > self.max_connection_count {
            let reason = "the worker has reached max_client_connections";
            self.evict_connections(self.max_connection_count, |_| 1, &get_party, reason);
        }
        if self.total_buffered_bytes > MAX_TOTAL_BUFFERED_BYTES {
            let reason = "client buffers are full";
            self.evict_connections(MAX_TOTAL_BUFFERED_BYTES, |client| client.counted_bytes, &get_party, reason);
        }
    }

    fn evict_connections(
        &mut self,
        capacity: usize,
        get_size: fn(&Client) -> usize,
        get_party: impl Fn(ConnectionId) -> Party,
        reason: &str,
    ) {
        let describe_connection = |(&key, client): (&ConnectionId, &Client)| {
            let party = get_party(key);
            // A new connection needs time to authenticate. An old authenticated one may carry many parties' sessions.
            let rank = if party.account.is_none() { key.0 } else { !key.0 };
            Holding { key, party, size: get_size(client), rank }
        };
        let holdings = Vec::from_iter(self.clients.iter().map(describe_connection));
        select_evictions(&holdings, capacity).into_iter().for_each(|id| self.close_connection(id, reason));
    }

    pub fn close_connection(&mut self, id: ConnectionId, reason: &str) {
        let Some(client) = self.clients.remove(&id) else { return };
        debug!(connection = %id, reason, "closed a client connection");
        self.total_buffered_bytes -= client.counted_bytes;
        self.authentication_deadlines.remove(&id);
        client.stream.finish();
        self.events.push(NetworkEvent::ClientClosed(id));
    }
}
