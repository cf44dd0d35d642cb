//! Moves a node with an intact data directory to a new address, machine or zone, even if all other nodes have moved too.
//!
//! Only the control group can change the map, and its replicas find each other through the map. Until the change has
//! committed, the node therefore announces its address to the seeds, which answer with those of the other moved nodes.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kenvat_client::{Client, ClientOptions, Profile};
use kenvat_protocol::NodeId;
use kenvat_protocol::client::SERVER_NAME;
use kenvat_protocol::cluster::NodeDescriptor;
use kenvat_protocol::codec::{MAX_FRAME_BYTES, decode_value, encode_value};
use kenvat_protocol::operator::{ControlRequest, OperatorRequest, OperatorResponse};
use kenvat_protocol::versions::{FORMAT_VERSION_5, VersionRange};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::{Deserialize, Serialize};
use tracing::{debug, info, warn};

use crate::credentials::ANNOUNCEMENT_ALPN;
use crate::mailbox::Mailbox;
use crate::network::NetworkInput;
use crate::versions::NodeVersions;
use crate::{Address, NodeHandle};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The change waits for the node to be ready, so that an outdated copy of a directory is fenced before it can take the
/// original's address. After this long, the node may be unready only because its peers cannot dial it.
const READINESS_TIMEOUT: Duration = Duration::from_secs(20);

/// The only frame that a moved node sends on a connection with [`ANNOUNCEMENT_ALPN`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Announcement {
    /// Stays the first field in every version.
    pub versions: VersionRange,
    pub node: NodeId,
    pub address: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AnnouncementReply {
    pub seed: NodeId,
    /// The last address that each node has announced to the seed.
    pub addresses: Vec<(NodeId, String)>,
}

pub(crate) struct Relocation {
    pub node: NodeHandle,
    pub descriptor: NodeDescriptor,
    pub mailboxes: Arc<[Mailbox]>,
    pub versions: Arc<NodeVersions>,
    pub seeds: Vec<Address>,
    /// Each may authorize the change. There are two while the join token is being rotated.
    pub secrets: Vec<[u8; 32]>,
}

impl Relocation {
    /// Returns once the control group has committed the node's address.
    pub fn run(mut self) -> Result<()> {
        let (start, address) = (Instant::now(), self.node.address().clone());
        info!(%address, "the node has a new address, machine or zone; telling the seeds and the control group");
        let mut tls_config = ClientConfig::clone(&*self.node.tls_material().build_dialer_config()?);
        tls_config.alpn_protocols = vec![ANNOUNCEMENT_ALPN.to_vec()];
        let tls_config = Arc::new(tls_config);
        self.seeds.retain(|seed| *seed != address);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        loop {
            for seed in &self.seeds {
                if let Err(error) = self.announce_address(seed, tls_config.clone()) {
                    debug!(%seed, error = format!("{error:#}"), "cannot announce the new address");
                }
            }
            if self.node.is_ready() || start.elapsed() >= READINESS_TIMEOUT {
                match runtime.block_on(self.request_change()) {
                    Ok(()) => break,
                    Err(error) => warn!(%error, "the new address is not in the cluster map yet; check the seeds"),
                }
            }
            thread::sleep(ANNOUNCEMENT_INTERVAL);
        }
        info!(%address, "the cluster map has the new address");
        Ok(())
    }

    fn announce_address(&self, seed: &Address, tls_config: Arc<ClientConfig>) -> Result<()> {
        let mut candidates = (seed.host(), seed.port()).to_socket_addrs()?;
        let socket = candidates.find_map(|candidate| TcpStream::connect_timeout(&candidate, SOCKET_TIMEOUT).ok());
        let socket = socket.context("no connection")?;
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        let mut stream = StreamOwned::new(ClientConnection::new(tls_config, SERVER_NAME.try_into()?)?, socket);
        let (node, address) = (self.node.id(), self.node.address().to_string());
        let frame = encode_value(&Announcement { versions: self.versions.get_peer_versions(), node, address });
        stream.write_all(&[&(frame.len() as u32).to_le_bytes()[..], &frame].concat())?;

        let mut header = [0; 4];
        stream.read_exact(&mut header)?;
        let frame_bytes = u32::from_le_bytes(header) as usize;
        ensure!(frame_bytes <= MAX_FRAME_BYTES, "the reply has {frame_bytes} bytes");
        let mut frame = vec![0; frame_bytes];
        stream.read_exact(&mut frame)?;
        let AnnouncementReply { seed: seed_node, mut addresses } = decode_value(&frame)?;
        addresses.push((seed_node, seed.to_string()));
        self.mailboxes.iter().for_each(|mailbox| mailbox.send(NetworkInput::AnnouncedAddresses(addresses.clone())));
        Ok(())
    }

    async fn request_change(&self) -> Result<()> {
        let (node, address) = (self.node.id(), self.node.address().to_string());
        let addresses = self.seeds.iter().map(Address::to_string).chain([address.clone()]).collect();
        let ca_certificate = self.node.tls_material().ca_certificate_pem.clone();
        let options = ClientOptions { request_timeout: REQUEST_TIMEOUT, ..ClientOptions::default() };
        let client = Client::connect_lazily(&Profile { addresses, token: None, ca_certificate }, options)?;
        let send_request = async |secret| {
            let OperatorResponse::ClusterMap { map, .. } =
                client.send_operator_request(secret, OperatorRequest::GetClusterMap).await?
            else {
                bail!("the response is not a cluster map");
            };
            let (NodeDescriptor { machine, zone, .. }, address) = (self.descriptor.clone(), address.clone());
            let request = if map.formats.active >= FORMAT_VERSION_5 {
                ControlRequest::ChangeAddressAfter { node, address, machine, zone, map_version: map.version }
            } else {
                ControlRequest::ChangeAddress { node, address, machine, zone }
            };
            Ok(client.send_operator_request(secret, OperatorRequest::Control(request)).await?)
        };
        let requests = self.secrets.iter().map(|&secret| Box::pin(send_request(secret)));
        futures_util::future::select_ok(requests).await?;
        Ok(())
    }
}
