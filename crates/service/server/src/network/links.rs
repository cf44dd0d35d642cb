//! One worker's links to the workers of other nodes: one bidirectional connection per pair, opened on first use.
//!
//! Frames flow only after the acceptor has answered the dialer's hello. When both workers dial at once, they therefore
//! agree on one connection, that of the lower id, without losing a frame or reporting a failure.

use std::time::Duration;
use std::{io, mem};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use kenvat_protocol::cluster::{ClusterMap, NodeState};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::{HashMap, HashSet, Timestamp, WorkerId};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry};
use tracing::{debug, info, warn};

use super::dialer::Dialer;
use super::hello::{DialId, PeerHello, PeerReply};
use super::stream::{FrameStream, ReadOutcome};
use super::{Endpoint, NetworkEvent};

/// A new attempt replaces TCP's own SYN retransmission, whose backoff grows without a useful bound.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Keeps an idle node's connection count independent of the cluster's size.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A failed link is dialed again for this long after its last frame. The worker keeps probing the links that it needs.
pub(super) const REDIAL_DURATION: Duration = Duration::from_secs(5);
/// Beyond this backlog, whole frames are dropped. It is twice what replication keeps in flight.
pub(super) const MAX_UNSENT_BYTES: usize = 32 << 20;
/// The largest backlog while the link is not open.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const MAX_READS_PER_ITERATION: usize = 8;

#[derive(Default)]
struct Link {
    /// The attempt, until TCP has connected.
    connecting_socket: Option<TcpStream>,
    /// `None` until then.
    stream: Option<FrameStream>,
    is_open: bool,
    /// When the current attempt started or, on an open link, when the last frame passed.
    last_activity: Timestamp,
    /// When a frame was last sent, or the link was last open.
    last_use: Timestamp,
    next_check: Timestamp,
    /// Failures since the link was last open.
    failure_count: u32,
    queued_frames: Vec<Vec<u8>>,
    queued_bytes: usize,
}

impl Link {
    fn is_awaiting_reply(&self) -> bool {
        !self.is_open && self.stream.as_ref().is_some_and(|stream| !stream.tls().is_handshaking())
    }
}

pub(super) struct Links {
    worker: WorkerId,
    registry: Registry,
    failure_timeout: Duration,
    links: HashMap<WorkerId, Link>,
    /// A hello of this attempt or an earlier one is stale. It outlives the link, because the hello may do so too.
    peer_last_dials: HashMap<WorkerId, DialId>,
    readable: Vec<WorkerId>,
    unflushed: HashSet<WorkerId>,
    /// No link's `next_check` is earlier.
    next_check: Timestamp,
    pub dialer: Dialer,
    pub events: Vec<NetworkEvent>,
}

impl Links {
    pub fn new(worker: WorkerId, registry: Registry, dialer: Dialer, failure_timeout: Duration) -> Self {
        Self {
            worker,
            registry,
            failure_timeout,
            links: HashMap::default(),
            peer_last_dials: HashMap::default(),
            readable: Vec::new(),
            unflushed: HashSet::default(),
            next_check: Timestamp::MAX,
            dialer,
            events: Vec::new(),
        }
    }

    pub fn count_open_links(&self) -> usize {
        self.links.values().filter(|link| link.is_open).count()
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.readable.is_empty() && self.events.is_empty() { self.next_check } else { Timestamp::ZERO }
    }

    /// Returns whether the frame was accepted.
    pub fn send_frame(&mut self, peer: WorkerId, frame: &[u8], now: Timestamp) -> bool {
        let link = self.links.entry(peer).or_insert_with(|| {
            self.next_check = Timestamp::ZERO;
            Link::default()
        });
        link.last_use = now;
        match (&mut link.stream, link.is_open) {
            (Some(stream), true) if stream.unsent_bytes() < MAX_UNSENT_BYTES => {
                stream.queue_frame(frame);
                link.last_activity = now;
                self.unflushed.insert(peer);
            }
            (_, false) if link.queued_bytes < MAX_QUEUED_BYTES => {
                link.queued_bytes += frame.len();
                link.queued_frames.push(frame.to_vec());
            }
            _ => return false,
        }
        true
    }

    pub fn handle_event(&mut self, peer: WorkerId, event: &Event) {
        self.get_stream(peer).into_iter().for_each(|stream| stream.handle_event(event));
        self.readable.push(peer);
    }

    /// Takes a connection that a peer dialed. It replaces an open one, which the peer must have found dead.
    pub fn add_connection(&mut self, hello: PeerHello, mut stream: FrameStream, now: Timestamp) -> io::Result<()> {
        let peer = hello.from;
        let link = self.links.get(&peer);
        let known_dial = self.peer_last_dials.get(&peer);
        let has_restarted = known_dial.is_some_and(|dial| dial.incarnation != hello.dial.incarnation);
        let is_stale = !has_restarted && known_dial.is_some_and(|dial| hello.dial.sequence <= dial.sequence);
        if is_stale || (self.worker < peer && link.is_some_and(Link::is_awaiting_reply)) {
            stream.queue_frame(&encode_value(&PeerReply::Superseded));
            stream.finish();
            return Ok(());
        }
        if has_restarted && link.is_some_and(|link| link.is_open) {
            self.events.push(NetworkEvent::LinkClosed(peer));
        }
        stream.queue_frame(&encode_value(&PeerReply::Accepted { last_dial: self.dialer.last_dial() }));
        stream.set_failure_timeout(self.failure_timeout)?;
        stream.register(&self.registry, Endpoint::Peer(peer).into())?;
        let link = self.begin_attempt(peer, now);
        (link.connecting_socket, link.stream) = (None, Some(stream));
        self.unflushed.insert(peer);
        self.open_link(peer, hello.dial);
        Ok(())
    }

    pub fn read_sockets(&mut self, buffer: &mut [u8], now: Timestamp) {
        let mut readable = mem::take(&mut self.readable);
        readable.sort_unstable();
        readable.dedup();
        self.unflushed.extend(&readable);
        for _ in 0..MAX_READS_PER_ITERATION {
            readable.retain(|&peer| {
                let result = self.read_link(peer, buffer, now);
                result.map_err(|error| self.fail_link(peer, &error, now)) == Ok(ReadOutcome::Incomplete)
            });
        }
        self.readable = readable;
    }

    /// Starts due attempts, ends overdue ones, and writes to each link that has new bytes.
    pub fn flush(&mut self, map: &ClusterMap, now: Timestamp) {
        if self.next_check <= now {
            self.check_links(map, now);
        }
        let mut unflushed = mem::take(&mut self.unflushed);
        for peer in unflushed.drain() {
            if let Some(Err(error)) = self.get_stream(peer).map(FrameStream::flush) {
                self.fail_link(peer, &error.into(), now);
            }
        }
        self.unflushed = unflushed;
    }

    pub fn get_stream(&mut self, peer: WorkerId) -> Option<&mut FrameStream> {
        self.links.get_mut(&peer)?.stream.as_mut()
    }

    fn read_link(&mut self, peer: WorkerId, buffer: &mut [u8], now: Timestamp) -> Result<ReadOutcome> {
        self.finish_connecting(peer)?;
        let Some(stream) = self.get_stream(peer) else { return Ok(ReadOutcome::Finished) };
        let partial_bytes = stream.partial_frame_bytes();
        let outcome = stream.read_socket(buffer);
        while let Some(link) = self.links.get_mut(&peer) {
            let Some(stream) = &mut link.stream else { return Ok(ReadOutcome::Finished) };
            let Some(frame) = stream.pop_frame() else {
                if link.is_open && stream.partial_frame_bytes() > partial_bytes {
                    link.last_activity = now;
                    self.events.push(NetworkEvent::LinkProgress(peer));
                }
                break;
            };
            link.last_activity = now;
            if link.is_open {
                self.events.push(NetworkEvent::PeerFrame(peer, frame));
                continue;
            }
            match decode_value(&frame)? {
                PeerReply::Refused { reason } => bail!("the peer refused the connection: {reason}"),
                PeerReply::VersionRequired { version } => {
                    self.dialer.versions.require_version(version)?;
                    bail!("the peer has reached format version {version} first")
                }
                PeerReply::Accepted { last_dial } => self.open_link(peer, last_dial),
                // The peer's connection is about to arrive. If it does not, the next check dials again.
                PeerReply::Superseded => link.stream = None,
            }
        }
        if let Ok(ReadOutcome::Finished) = outcome {
            ensure!(self.links[&peer].is_open, "the peer closed the connection without a reply");
            self.links.remove(&peer);
        }
        Ok(outcome?)
    }

    fn check_links(&mut self, map: &ClusterMap, now: Timestamp) {
        let due_links = self.links.iter().filter(|(_, link)| link.next_check <= now);
        for peer in due_links.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            if let Err(error) = self.check_link(peer, map, now) {
                self.fail_link(peer, &error, now);
            }
        }
        self.next_check = self.links.values().map(|link| link.next_check).min().unwrap_or(Timestamp::MAX);
    }

    fn check_link(&mut self, peer: WorkerId, map: &ClusterMap, now: Timestamp) -> Result<()> {
        let link = self.links.entry(peer).or_default();
        let timeout = match &link.stream {
            None if link.connecting_socket.is_some() => CONNECT_TIMEOUT,
            None => return self.dial_link(peer, map, now),
            Some(_) if link.is_open => IDLE_TIMEOUT,
            Some(_) => HANDSHAKE_TIMEOUT,
        };
        link.next_check = link.last_activity + timeout;
        if now < link.next_check {
            return Ok(());
        }
        let stream = link.stream.take().filter(|_| link.is_open);
        stream.ok_or_else(|| anyhow!("no answer within {timeout:?}"))?.finish();
        self.links.remove(&peer);
        Ok(())
    }

    fn dial_link(&mut self, peer: WorkerId, map: &ClusterMap, now: Timestamp) -> Result<()> {
        let link = self.links.entry(peer).or_default();
        let record = map.get_node(peer.node());
        let is_removed = record.is_some_and(|record| record.state == NodeState::Removed);
        if link.queued_frames.is_empty() && (is_removed || now - link.last_use > REDIAL_DURATION) {
            self.links.remove(&peer);
            return Ok(());
        }
        let address = &record.context("the node is not in the cluster map")?.descriptor.address;
        match self.dialer.dial_peer(peer, address, link.failure_count, now)? {
            Some(mut socket) => {
                self.registry.register(
                    &mut socket,
                    Endpoint::Peer(peer).into(),
                    Interest::READABLE | Interest::WRITABLE,
                )?;
                self.begin_attempt(peer, now).connecting_socket = Some(socket);
            }
            None => link.next_check = now + MIN_RETRY_DELAY,
        }
        Ok(())
    }

    fn begin_attempt(&mut self, peer: WorkerId, now: Timestamp) -> &mut Link {
        let link = self.links.entry(peer).or_default();
        link.last_activity = now;
        link.next_check = now + CONNECT_TIMEOUT;
        self.next_check = self.next_check.min(link.next_check);
        link
    }

    /// Starts the handshake of an attempt whose socket has connected.
    fn finish_connecting(&mut self, peer: WorkerId) -> Result<()> {
        let Some(link) = self.links.get_mut(&peer) else { return Ok(()) };
        if let Some(error) = link.connecting_socket.as_ref().map_or(Ok(None), TcpStream::take_error)? {
            return Err(error.into());
        }
        if let Some(socket) = link.connecting_socket.take_if(|socket| socket.peer_addr().is_ok()) {
            link.stream.insert(self.dialer.start_handshake(peer, socket)?).set_failure_timeout(self.failure_timeout)?;
        }
        Ok(())
    }

    fn open_link(&mut self, peer: WorkerId, peer_last_dial: DialId) {
        let link = self.links.entry(peer).or_default();
        let stream = link.stream.as_mut().expect("a link opens on its attached stream");
        mem::take(&mut link.queued_frames).iter().for_each(|frame| stream.queue_frame(frame));
        stream.accept_peer_frames();
        link.queued_bytes = 0;
        link.is_open = true;
        self.peer_last_dials.insert(peer, peer_last_dial);
        if mem::take(&mut link.failure_count) > 0 && !self.dialer.is_monitor {
            info!(%peer, "link restored");
        }
        self.events.push(NetworkEvent::LinkOpened(peer));
    }

    /// Drops the connection and its frames. Attempts continue for [`REDIAL_DURATION`] even if nothing is sent, so that the worker
    /// learns when the peer is back.
    fn fail_link(&mut self, peer: WorkerId, error: &Error, now: Timestamp) {
        let link = self.links.entry(peer).or_default();
        if link.failure_count == 0 && !self.dialer.is_monitor {
            warn!(%peer, %error, "link failed");
        } else {
            debug!(%peer, %error, "cannot connect");
        }
        let delay = MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(link.failure_count)).min(MAX_RETRY_DELAY);
        let next_check = now + delay.mul_f32(rand::random_range(0.5..=1.0));
        let last_use = if link.is_open { now } else { link.last_use };
        *link = Link { failure_count: link.failure_count.saturating_add(1), last_use, next_check, ..Link::default() };
        self.next_check = self.next_check.min(next_check);
        self.events.push(NetworkEvent::LinkClosed(peer));
    }
}
