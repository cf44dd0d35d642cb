//! One worker's sockets: links to other workers, and client connections.

mod acceptor;
mod clients;
mod dialer;
mod frame_decoder;
mod hello;
mod links;
mod stream;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kenvat_node::FrameSink;
use kenvat_protocol::client::Party;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{ConnectionId, NodeId, Timestamp, WorkerId};
use mio::{Events, Poll, Token};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustls::ClientConfig;
use tracing::warn;

pub(crate) use self::acceptor::Acceptor;
use self::clients::Clients;
use self::dialer::Dialer;
use self::hello::PeerHello;
use self::links::Links;
use self::stream::FrameStream;
use crate::mailbox::{Mailbox, WAKER_TOKEN, Wakeup};
use crate::versions::NodeVersions;
use crate::{Faults, NodeConfig};

const MAX_EVENTS_PER_POLL: usize = 1024;
/// Small enough that ciphertext is still in the CPU's cache when it is decrypted.
const READ_BUFFER_BYTES: usize = 256 << 10;

/// What other threads hand to a worker's network.
pub(crate) enum NetworkInput {
    PeerConnection { hello: PeerHello, stream: FrameStream },
    ClientConnection(FrameStream),
    Lookup { address: String, result: io::Result<Vec<SocketAddr>> },
    AnnouncedAddresses(Vec<(NodeId, String)>),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum NetworkEvent {
    LinkOpened(WorkerId),
    /// The link or an attempt to open it failed. Closing an idle link is not reported.
    LinkClosed(WorkerId),
    /// A part of a frame has arrived.
    LinkProgress(WorkerId),
    PeerFrame(WorkerId, Bytes),
    ClientFrame(ConnectionId, Bytes),
    ClientClosed(ConnectionId),
}

/// What a poll token stands for.
enum Endpoint {
    Mailbox,
    Peer(WorkerId),
    Client(ConnectionId),
}

impl From<Endpoint> for Token {
    fn from(endpoint: Endpoint) -> Self {
        match endpoint {
            Endpoint::Mailbox => WAKER_TOKEN,
            Endpoint::Peer(worker) => Self((worker.0 as usize) << 1),
            Endpoint::Client(connection) => Self((connection.0 as usize) << 1 | 1),
        }
    }
}

impl From<Token> for Endpoint {
    fn from(token: Token) -> Self {
        match token {
            WAKER_TOKEN => Self::Mailbox,
            Token(bits) if bits & 1 == 0 => Self::Peer(WorkerId((bits >> 1) as u32)),
            Token(bits) => Self::Client(ConnectionId(bits as u64 >> 1)),
        }
    }
}

/// An iteration calls `wait_for_events`, `handle_input`, `read_sockets`, the [`FrameSink`] methods and `flush`.
pub(crate) struct Network {
    worker: WorkerId,
    /// For the mailbox and the links.
    peer_poll: Poll,
    client_poll: Poll,
    poll_events: Events,
    mailboxes: Arc<[Mailbox]>,
    faults: Option<Arc<Faults>>,
    links: Links,
    clients: Clients,
    read_buffer: Vec<u8>,
    iteration_start: Timestamp,
    sent_frame_count: u64,
    sent_bytes: u64,
    dropped_frame_count: u64,
}

impl Network {
    /// `mailboxes` belong to the workers of this process, and that of `worker` wakes `poll`.
    pub fn new(
        worker: WorkerId,
        poll: Poll,
        mailboxes: Arc<[Mailbox]>,
        tls_config: Arc<ClientConfig>,
        versions: Arc<NodeVersions>,
        faults: Option<Arc<Faults>>,
        config: &NodeConfig,
    ) -> io::Result<Self> {
        let dialer = Dialer::new(worker, tls_config, mailboxes.clone(), versions);
        let link_timeout = Duration::from_millis(config.link_timeout_ms.get().into());
        Ok(Self {
            worker,
            links: Links::new(worker, poll.registry().try_clone()?, dialer, link_timeout),
            clients: Clients::new(config.max_client_connections.get()),
            peer_poll: poll,
            client_poll: Poll::new()?,
            poll_events: Events::with_capacity(MAX_EVENTS_PER_POLL),
            mailboxes,
            faults,
            read_buffer: vec![0; READ_BUFFER_BYTES],
            iteration_start: Timestamp::ZERO,
            sent_frame_count: 0,
            sent_bytes: 0,
            dropped_frame_count: 0,
        })
    }

    /// Makes the links lead to the other nodes' monitors instead of their workers.
    pub fn into_monitor_network(mut self) -> Self {
        self.links.dialer.is_monitor = true;
        self
    }

    /// Returns how many packets the current connection to `peer` has retransmitted.
    pub fn get_retransmission_count(&mut self, peer: WorkerId) -> u32 {
        self.links.get_stream(peer).map_or(0, |stream| stream.get_retransmission_count())
    }

    pub fn mailbox(&self) -> &Mailbox {
        &self.mailboxes[usize::from(self.worker.index())]
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.clients.has_pending_work() {
            Timestamp::ZERO
        } else {
            self.links.next_deadline().min(self.clients.get_resume_time())
        }
    }

    pub fn pause_client(&mut self, connection: ConnectionId, duration: Duration) {
        self.clients.pause_connection(connection, duration, self.iteration_start);
    }

    /// Returns after an input that `wakeup` includes, or after `timeout`. The wait is in `ppoll`, because `epoll_wait` rounds
    /// its timeout up to milliseconds.
    pub fn wait_for_events(&mut self, timeout: Duration, wakeup: Wakeup) -> io::Result<()> {
        let mut are_ready = [true, wakeup == Wakeup::Always];
        if !timeout.is_zero() && self.mailbox().prepare_to_block(wakeup) {
            let mut polls =
                [&self.peer_poll, &self.client_poll].map(|poll| PollFd::new(poll.registry(), PollFlags::IN));
            let (poll_count, timeout) = (1 + usize::from(are_ready[1]), timeout.try_into().map_err(io::Error::other)?);
            match rustix::event::poll(&mut polls[..poll_count], Some(&timeout)) {
                Ok(_) | Err(Errno::INTR) => are_ready = polls.map(|poll| !poll.revents().is_empty()),
                Err(error) => return Err(error.into()),
            }
        }
        self.collect_events(are_ready)
    }

    /// Notes the clients' sockets that are ready, which only a wait for [`Wakeup::Always`] does.
    pub fn collect_client_events(&mut self) -> io::Result<()> {
        self.collect_events([false, true])
    }

    /// `are_selected` is for `peer_poll` and `client_poll`.
    fn collect_events(&mut self, are_selected: [bool; 2]) -> io::Result<()> {
        let polls = [&mut self.peer_poll, &mut self.client_poll].into_iter().zip(are_selected);
        for (poll, _) in polls.filter(|&(_, is_selected)| is_selected) {
            poll_events(poll, &mut self.poll_events, Duration::ZERO)?;
            for event in &self.poll_events {
                match event.token().into() {
                    Endpoint::Mailbox => {}
                    Endpoint::Peer(peer) => self.links.handle_event(peer, event),
                    Endpoint::Client(connection) => self.clients.handle_event(connection, event),
                }
            }
        }
        Ok(())
    }

    pub fn handle_input(&mut self, input: NetworkInput, now: Timestamp) {
        let result = match input {
            NetworkInput::PeerConnection { hello, stream } => self.links.add_connection(hello, stream, now),
            NetworkInput::ClientConnection(stream) => {
                self.clients.add_connection(stream, self.client_poll.registry(), now)
            }
            NetworkInput::AnnouncedAddresses(addresses) => return self.links.dialer.record_addresses(addresses, now),
            NetworkInput::Lookup { address, result } => return self.links.dialer.handle_lookup(address, result, now),
        };
        if let Err(error) = result {
            warn!(%error, "cannot register a connection");
        }
    }

    pub fn read_sockets(&mut self, now: Timestamp) -> impl Iterator<Item = NetworkEvent> {
        self.iteration_start = now;
        self.links.read_sockets(&mut self.read_buffer, now);
        self.clients.resume_connections(now);
        self.clients.read_sockets(&mut self.read_buffer);
        self.links.events.drain(..).chain(self.clients.events.drain(..))
    }

    /// Writes each connection's frames of this iteration together.
    pub fn flush(&mut self, map: &ClusterMap, get_client_party: impl Fn(ConnectionId) -> Party) {
        self.links.flush(map, self.iteration_start);
        self.clients.flush();
        self.clients.enforce_limits(self.iteration_start, get_client_party);
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add(Metric::OpenLinks, self.links.count_open_links() as u64);
        metrics.add(Metric::ClientConnections, self.clients.connection_count() as u64);
        metrics.add(Metric::SentFramesTotal, self.sent_frame_count);
        metrics.add(Metric::SentBytesTotal, self.sent_bytes);
        metrics.add(Metric::DroppedFramesTotal, self.dropped_frame_count);
    }

    fn count_frame(&mut self, frame: &[u8], is_accepted: bool) {
        if is_accepted {
            self.sent_frame_count += 1;
            self.sent_bytes += frame.len() as u64;
        } else {
            self.dropped_frame_count += 1;
        }
    }
}

impl FrameSink for Network {
    fn send_peer_frame(&mut self, peer: WorkerId, frame: &[u8]) {
        let is_accepted = if peer.node() == self.worker.node() {
            let mailbox = self.mailboxes.get(usize::from(peer.index()));
            mailbox.is_some_and(|mailbox| mailbox.send_local_frame(self.worker, Bytes::copy_from_slice(frame)))
        } else {
            let is_blocked = self.faults.as_ref().is_some_and(|faults| faults.is_node_blocked(peer.node()));
            !is_blocked && self.links.send_frame(peer, frame, self.iteration_start)
        };
        self.count_frame(frame, is_accepted);
    }

    fn send_client_frame(&mut self, connection: ConnectionId, frame: &[u8]) {
        let is_accepted = self.clients.send_frame(connection, frame);
        self.count_frame(frame, is_accepted);
    }

    fn close_client(&mut self, connection: ConnectionId) {
        self.clients.close_connection(connection, "the worker closed it");
    }
}

/// Treats an interruption, as after SIGCONT, as a timeout.
fn poll_events(poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<()> {
    match poll.poll(events, Some(timeout)) {
        Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}
