//! The thread that accepts connections, completes their handshakes and hands them to workers.
//!
//! Handshakes of unknown parties therefore never take time from a worker.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use kenvat_protocol::client::{CLIENT_ALPN, ClientHello, ServerHello};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::versions::{FIRST_NEGOTIATED_VERSION, FormatVersion, VersionRange};
use kenvat_protocol::{NodeId, WorkerId};
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use rustls::{ServerConfig, ServerConnection};
use tracing::{debug, warn};

use super::hello::{PeerHello, PeerReply};
use super::stream::{FrameStream, ReadOutcome};
use super::{MAX_EVENTS_PER_POLL, NetworkInput, poll_events};
use crate::credentials::{ANNOUNCEMENT_ALPN, PEER_ALPN};
use crate::mailbox::Mailbox;
use crate::process::get_file_limit;
use crate::relocation::{Announcement, AnnouncementReply};
use crate::versions::NodeVersions;

/// At this limit the oldest handshake is dropped, so silent connections cannot keep new ones out.
const MAX_HANDSHAKE_COUNT: usize = 2048;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A handshake and a hello are far smaller, so a connection gets only one read of this size per event.
const READ_BUFFER_BYTES: usize = 32 << 10;
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Lets pending handshakes progress during a flood of new connections.
const MAX_ACCEPTS_PER_POLL: usize = 64;
const LISTENER_TOKEN: Token = Token(0);

struct Handshake {
    stream: FrameStream,
    remote_address: SocketAddr,
    deadline: Instant,
}

pub(crate) struct Acceptor {
    node: NodeId,
    poll: Poll,
    listener: TcpListener,
    tls_config: Arc<ServerConfig>,
    versions: Arc<NodeVersions>,
    mailboxes: Arc<[Mailbox]>,
    /// It has one element.
    monitor_mailboxes: Arc<[Mailbox]>,
    /// Tokens only increase, so the first entry is the oldest.
    handshakes: BTreeMap<Token, Handshake>,
    max_handshake_count: usize,
    last_token: Token,
    assigned_client_count: usize,
    announced_addresses: BTreeMap<NodeId, String>,
    read_buffer: Vec<u8>,
}

impl Acceptor {
    pub fn new(
        node: NodeId,
        listener: std::net::TcpListener,
        tls_config: Arc<ServerConfig>,
        versions: Arc<NodeVersions>,
        mailboxes: Arc<[Mailbox]>,
        monitor_mailboxes: Arc<[Mailbox]>,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        Ok(Self {
            node,
            poll,
            listener,
            tls_config,
            versions,
            mailboxes,
            monitor_mailboxes,
            handshakes: BTreeMap::new(),
            max_handshake_count: MAX_HANDSHAKE_COUNT.min(get_file_limit() / 8),
            last_token: LISTENER_TOKEN,
            assigned_client_count: 0,
            announced_addresses: BTreeMap::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
        })
    }

    /// Returns only if polling fails.
    pub fn run(mut self) -> Result<()> {
        let mut events = Events::with_capacity(MAX_EVENTS_PER_POLL);
        loop {
            let has_backlog = self.accept_connections();
            let timeout = if has_backlog { Duration::ZERO } else { TIMEOUT_CHECK_INTERVAL };
            poll_events(&mut self.poll, &mut events, timeout)?;
            events.iter().for_each(|event| self.handle_event(event));
            self.evict_handshakes();
        }
    }

    /// Returns whether more connections may be waiting.
    fn accept_connections(&mut self) -> bool {
        for _ in 0..MAX_ACCEPTS_PER_POLL {
            match self.listener.accept().and_then(|(socket, address)| self.start_handshake(socket, address)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) if error.kind() != ErrorKind::ConnectionAborted => {
                    warn!(%error, "cannot accept a connection");
                    return false;
                }
                _ => {}
            }
        }
        true
    }

    fn start_handshake(&mut self, socket: TcpStream, remote_address: SocketAddr) -> io::Result<()> {
        let tls = ServerConnection::new(self.tls_config.clone()).map_err(io::Error::other)?;
        let mut stream = FrameStream::new(socket, tls)?;
        self.last_token.0 += 1;
        stream.register(self.poll.registry(), self.last_token)?;
        let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
        self.handshakes.insert(self.last_token, Handshake { stream, remote_address, deadline });
        Ok(())
    }

    fn evict_handshakes(&mut self) {
        let now = Instant::now();
        while let Some((_, oldest)) = self.handshakes.first_key_value()
            && (oldest.deadline <= now || self.handshakes.len() > self.max_handshake_count)
        {
            self.handshakes.pop_first();
        }
    }

    fn handle_event(&mut self, event: &Event) {
        let Some(mut handshake) = self.handshakes.remove(&event.token()) else { return };
        handshake.stream.handle_event(event);
        let remote_address = handshake.remote_address;
        if let Err(error) = self.continue_handshake(event.token(), handshake) {
            debug!(%remote_address, %error, "refused a connection");
        }
    }

    fn continue_handshake(&mut self, token: Token, mut handshake: Handshake) -> Result<()> {
        let outcome = handshake.stream.read_socket(&mut self.read_buffer)?;
        handshake.stream.flush()?;
        let Some(hello_frame) = handshake.stream.pop_frame() else {
            ensure!(outcome == ReadOutcome::Drained, "the connection sent no hello");
            self.handshakes.insert(token, handshake);
            return Ok(());
        };
        let mut stream = handshake.stream;
        stream.deregister(self.poll.registry())?;
        match stream.tls().alpn_protocol() {
            Some(PEER_ALPN) => self.hand_over_peer(stream, &hello_frame),
            Some(ANNOUNCEMENT_ALPN) => self.answer_announcement(stream, &hello_frame),
            _ => self.hand_over_client(stream, &hello_frame),
        }
    }

    fn answer_announcement(&mut self, mut stream: FrameStream, frame: &[u8]) -> Result<()> {
        ensure!(stream.tls().peer_certificates().is_some(), "a node must present a certificate of this cluster");
        self.check_peer_versions(frame)?;
        let Announcement { node, address, .. } = decode_value(frame)?;
        for mailbox in self.mailboxes.iter().chain(&*self.monitor_mailboxes) {
            mailbox.send(NetworkInput::AnnouncedAddresses(vec![(node, address.clone())]));
        }
        self.announced_addresses.insert(node, address);
        let addresses = self.announced_addresses.clone().into_iter().collect();
        stream.queue_frame(&encode_value(&AnnouncementReply { seed: self.node, addresses }));
        stream.finish();
        Ok(())
    }

    fn hand_over_peer(&self, stream: FrameStream, hello_frame: &[u8]) -> Result<()> {
        match self.check_peer_hello(&stream, hello_frame) {
            Ok((hello, _))
                if let version = self.versions.get_peer_versions().oldest
                    && hello.versions.oldest < version =>
            {
                return refuse_connection(
                    stream,
                    &PeerReply::VersionRequired { version },
                    anyhow!("its version is older"),
                );
            }
            Ok((hello, mailbox)) => mailbox.send(NetworkInput::PeerConnection { hello, stream }),
            Err(error) => return refuse_connection(stream, &PeerReply::Refused { reason: error.to_string() }, error),
        }
        Ok(())
    }

    fn check_peer_hello(&self, stream: &FrameStream, hello_frame: &[u8]) -> Result<(PeerHello, &Mailbox)> {
        // The TLS layer has verified any certificate that was presented.
        ensure!(stream.tls().peer_certificates().is_some(), "a peer must present a certificate of this cluster");
        self.check_peer_versions(hello_frame)?;
        let hello: PeerHello = decode_value(hello_frame)?;
        ensure!(hello.to.node() == self.node, "this is node {}, not node {}", self.node, hello.to.node());
        Ok((hello, if hello.is_monitor { &self.monitor_mailboxes[0] } else { self.get_mailbox(hello.to.index())? }))
    }

    fn check_peer_versions(&self, hello_frame: &[u8]) -> Result<()> {
        let (peer_versions, versions) = (read_versions(hello_frame)?, self.versions.get_peer_versions());
        ensure!(
            peer_versions.oldest >= FIRST_NEGOTIATED_VERSION,
            "wire version {peer_versions} is not supported; this node uses {versions}"
        );
        self.versions.require_version(peer_versions.oldest)
    }

    fn hand_over_client(&mut self, mut stream: FrameStream, hello_frame: &[u8]) -> Result<()> {
        let (version, worker_index) = match self.check_client_hello(&stream, hello_frame) {
            Ok(choices) => choices,
            Err(error) => return refuse_connection(stream, &ServerHello::Refused { reason: error.to_string() }, error),
        };
        stream.client_version = version;
        stream.queue_frame(&encode_value(&ServerHello::Accepted {
            version,
            worker: WorkerId::new(self.node, worker_index),
        }));
        self.get_mailbox(worker_index)?.send(NetworkInput::ClientConnection(stream));
        Ok(())
    }

    /// Returns the connection's format version and the index of its worker.
    fn check_client_hello(&mut self, stream: &FrameStream, hello_frame: &[u8]) -> Result<(FormatVersion, u8)> {
        let has_client_alpn = stream.tls().alpn_protocol() == Some(CLIENT_ALPN);
        ensure!(has_client_alpn, "a client must negotiate the ALPN protocol {}", CLIENT_ALPN.escape_ascii());
        let version = self.versions.choose_client_version(read_versions(hello_frame)?)?;
        let hello: ClientHello = decode_value(hello_frame)?;
        let worker_index = hello.worker_index.unwrap_or_else(|| {
            self.assigned_client_count += 1;
            (self.assigned_client_count % self.mailboxes.len()) as u8
        });
        self.get_mailbox(worker_index).map(|_| (version, worker_index))
    }

    fn get_mailbox(&self, worker_index: u8) -> Result<&Mailbox> {
        let mailbox = self.mailboxes.get(usize::from(worker_index));
        mailbox.with_context(|| format!("worker_index {worker_index} is outside 0..{}", self.mailboxes.len()))
    }
}

/// The rest of another version's hello may not decode.
fn read_versions(hello_frame: &[u8]) -> Result<VersionRange> {
    match decode_value(hello_frame)? {
        newest @ ..FIRST_NEGOTIATED_VERSION => Ok(VersionRange { newest, oldest: newest }),
        _ => Ok(decode_value(hello_frame)?),
    }
}

fn refuse_connection(mut stream: FrameStream, reply: &impl serde::Serialize, error: anyhow::Error) -> Result<()> {
    stream.queue_frame(&encode_value(reply));
    stream.finish();
    Err(error)
}
