//! One worker's client connections.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use std::{io, mem};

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

struct Client {
    stream: FrameStream,
    is_readable: bool,
    needs_flush: bool,
    /// This connection's part of `total_buffered_bytes`.
    counted_bytes: usize,
}

pub(super) struct Clients {
    clients: HashMap<ConnectionId, Client>,
    max_connection_count: usize,
    last_id: ConnectionId,
    /// The connections not yet seen to be authenticated. Ids only increase, so the first is the oldest.
    authentication_deadlines: BTreeMap<ConnectionId, Timestamp>,
    readable: VecDeque<ConnectionId>,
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
        self.clients.insert(id, Client { stream, is_readable: true, needs_flush: false, counted_bytes: 0 });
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

    /// Reads the readable connections in turn, each at most once.
    pub fn read_sockets(&mut self, buffer: &mut [u8]) {
        let mut full_read_count = 0;
        for _ in 0..self.readable.len().min(MAX_READS_PER_ITERATION) {
            let Some(id) = self.readable.pop_front_if(|_| full_read_count < MAX_FULL_READS_PER_ITERATION) else {
                break;
            };
            let Some(client) = self.clients.get_mut(&id) else { continue };
            let outcome = client.stream.read_socket(buffer);
            while let Some(frame) = client.stream.pop_frame() {
                self.events.push(NetworkEvent::ClientFrame(id, frame));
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
        client.stream.queue_frame(frame);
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

    /// Closes connections, unauthenticated ones first, until every limit holds.
    pub fn enforce_limits(&mut self, now: Timestamp, is_authenticated: impl Fn(ConnectionId) -> bool) {
        while let Some((&id, &deadline)) = self.authentication_deadlines.first_key_value()
            && (deadline <= now || self.clients.len() > self.max_connection_count)
        {
            self.authentication_deadlines.remove(&id);
            if !is_authenticated(id) {
                self.close_connection(id, "it has presented no valid token");
            }
        }
        while self.clients.len() > self.max_connection_count
            && let Some(&newest_id) = self.clients.keys().max()
        {
            self.close_connection(newest_id, "the worker has reached max_client_connections");
        }
        while self.total_buffered_bytes > MAX_TOTAL_BUFFERED_BYTES {
            let holders = self.clients.iter().filter(|(_, client)| client.counted_bytes > 0);
            let largest = holders.max_by_key(|&(&id, client)| (!is_authenticated(id), client.counted_bytes));
            let (&id, _) = largest.expect("buffered bytes belong to a connection");
            self.close_connection(id, "client buffers are full");
        }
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
