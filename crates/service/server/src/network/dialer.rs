//! Opens connections to other nodes without blocking the worker thread.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result};
use kenvat_protocol::client::SERVER_NAME;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::{HashMap, NodeId, Timestamp, WorkerId};
use mio::net::TcpStream;
use rustls::{ClientConfig, ClientConnection};

use super::NetworkInput;
use super::hello::{DialId, PeerHello};
use super::stream::FrameStream;
use crate::mailbox::Mailbox;
use crate::versions::NodeVersions;

/// A dial repeats a lookup that is older than this, and uses the old result meanwhile.
const LOOKUP_LIFETIME: Duration = Duration::from_secs(2);
/// How long an announced address replaces that in the map. A node repeats its announcement until the map has it.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Lookup {
    result: Option<io::Result<Vec<SocketAddr>>>,
    /// `Timestamp::MAX` while a lookup runs.
    expiry: Timestamp,
}

pub(super) struct Dialer {
    worker: WorkerId,
    tls_config: Arc<ClientConfig>,
    mailboxes: Arc<[Mailbox]>,
    pub versions: Arc<NodeVersions>,
    pub is_monitor: bool,
    last_dial: DialId,
    lookups: HashMap<String, Lookup>,
    /// Each with its expiry.
    announced_addresses: HashMap<NodeId, (String, Timestamp)>,
}

impl Dialer {
    pub fn new(
        worker: WorkerId,
        tls_config: Arc<ClientConfig>,
        mailboxes: Arc<[Mailbox]>,
        versions: Arc<NodeVersions>,
    ) -> Self {
        let last_dial = DialId { incarnation: rand::random(), sequence: 0 };
        Self {
            worker,
            tls_config,
            mailboxes,
            versions,
            is_monitor: false,
            last_dial,
            lookups: HashMap::default(),
            announced_addresses: HashMap::default(),
        }
    }

    pub fn last_dial(&self) -> DialId {
        self.last_dial
    }

    /// Starts a TCP connection. Returns `None` while the first lookup of `address` runs.
    /// `attempt_index` rotates through the IP addresses of a host name.
    pub fn dial_peer(
        &mut self,
        peer: WorkerId,
        address: &str,
        attempt_index: u32,
        now: Timestamp,
    ) -> Result<Option<TcpStream>> {
        // An announcement may be outdated too, so attempts alternate.
        let announced = self.announced_addresses.get(&peer.node()).filter(|(_, expiry)| now < *expiry);
        let (address, attempt_index) = match announced {
            Some((announced, _)) if attempt_index.is_multiple_of(2) => (announced.clone(), attempt_index / 2),
            Some(_) => (address.to_owned(), attempt_index / 2),
            None => (address.to_owned(), attempt_index),
        };
        let Some(socket_address) = self.resolve_address(&address, attempt_index, now)? else { return Ok(None) };
        Ok(Some(TcpStream::connect(socket_address)?))
    }

    /// Starts TLS on a connected `socket`, with the hello queued. That generates a key, which an attempt to reach a dead peer
    /// must not cost.
    pub fn start_handshake(&mut self, peer: WorkerId, socket: TcpStream) -> Result<FrameStream> {
        let mut stream =
            FrameStream::new(socket, ClientConnection::new(self.tls_config.clone(), SERVER_NAME.try_into()?)?)?;
        self.last_dial.sequence += 1;
        let hello = PeerHello {
            versions: self.versions.get_peer_versions(),
            from: self.worker,
            to: peer,
            dial: self.last_dial,
            is_monitor: self.is_monitor,
        };
        stream.queue_frame(&encode_value(&hello));
        Ok(stream)
    }

    pub fn record_addresses(&mut self, addresses: Vec<(NodeId, String)>, now: Timestamp) {
        let entries = addresses.into_iter().map(|(node, address)| (node, (address, now + ANNOUNCEMENT_LIFETIME)));
        self.announced_addresses.extend(entries);
    }

    pub fn handle_lookup(&mut self, address: String, result: io::Result<Vec<SocketAddr>>, now: Timestamp) {
        let lookup = self.lookups.entry(address).or_default();
        lookup.expiry = now + LOOKUP_LIFETIME;
        // Known addresses outlive an outage of the name service.
        if result.is_ok() || !matches!(lookup.result, Some(Ok(_))) {
            lookup.result = Some(result);
        }
    }

    fn resolve_address(&mut self, address: &str, attempt_index: u32, now: Timestamp) -> Result<Option<SocketAddr>> {
        if let Ok(socket_address) = address.parse() {
            return Ok(Some(socket_address));
        }
        let lookup = self.lookups.entry(address.to_owned()).or_default();
        if lookup.expiry <= now {
            let (address, mailboxes, worker_index) = (address.to_owned(), self.mailboxes.clone(), self.worker.index());
            thread::Builder::new().name("lookup".to_owned()).spawn(move || {
                let result = address.to_socket_addrs().map(Iterator::collect);
                mailboxes[usize::from(worker_index)].send(NetworkInput::Lookup { address, result });
            })?;
            lookup.expiry = Timestamp::MAX;
        }
        let Some(result) = &lookup.result else { return Ok(None) };
        let candidates = result.as_ref().map_err(|error| anyhow::anyhow!("cannot resolve {address}: {error}"))?;
        let index = (attempt_index as usize).checked_rem(candidates.len()).context("the host has no IP address")?;
        Ok(Some(candidates[index]))
    }
}
