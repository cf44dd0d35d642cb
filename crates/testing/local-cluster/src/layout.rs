//! The files and ports of a local cluster.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kenvat_protocol::client::HTTP_PORT_OFFSET;
use socket2::{Domain, Socket, Type};
use tempfile::{NamedTempFile, TempDir};

use crate::LocalClusterOptions;

/// Relative to the directory of a local cluster.
pub const ADMIN_PROFILE_PATH: &str = "credentials/admin.toml";

pub(crate) struct Layout {
    pub directory: PathBuf,
    pub addresses: Vec<SocketAddr>,
    pub http_addresses: Vec<SocketAddr>,
    /// Bound but not listening. The kernel gives these ports to nobody else, even while a node is down, and the node
    /// can still listen on its port because both sockets set `SO_REUSEADDR`.
    _port_reservations: Vec<Socket>,
    _temporary_directory: Option<TempDir>,
}

impl Layout {
    /// Reserves the ports that `options.directory` used before, or else new ones.
    pub fn open(options: &LocalClusterOptions) -> Result<Self> {
        let mut temporary_directory = None;
        let directory = match &options.directory {
            Some(directory) => std::path::absolute(directory)?,
            None => temporary_directory.insert(TempDir::with_prefix("kenvat-cluster-")?).path().to_owned(),
        };
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;

        let ports_path = directory.join("ports.json");
        let ports = choose_ports(&ports_path, options)?;
        // Another cluster may have reserved the port above one that the kernel chose.
        let http_ports =
            ports.iter().map(|port| options.first_port.and(port.checked_add(HTTP_PORT_OFFSET)).unwrap_or(0));
        let reserve_port = |port| reserve_address((options.ip_address, port).into());
        let port_reservations: Vec<Socket> =
            ports.iter().copied().chain(http_ports).map(reserve_port).collect::<Result<_>>()?;
        let mut addresses: Vec<SocketAddr> = port_reservations
            .iter()
            .map(|socket| socket.local_addr()?.as_socket().context("the socket has no IP address"))
            .collect::<Result<_>>()?;
        let http_addresses = addresses.split_off(ports.len());
        if !ports_path.exists() {
            let file = NamedTempFile::new_in(&directory)?;
            serde_json::to_writer(&file, &Vec::from_iter(addresses.iter().map(SocketAddr::port)))?;
            file.persist(&ports_path)?;
        }
        Ok(Self {
            directory,
            addresses,
            http_addresses,
            _port_reservations: port_reservations,
            _temporary_directory: temporary_directory,
        })
    }

    pub fn credentials_directory(&self) -> PathBuf {
        self.directory.join("credentials")
    }

    pub fn admin_profile_path(&self) -> PathBuf {
        self.directory.join(ADMIN_PROFILE_PATH)
    }

    pub fn configuration_path(&self) -> PathBuf {
        self.directory.join("node.toml")
    }

    /// Returns the node's data directory, or with a `suffix` a file beside it.
    pub fn get_node_path(&self, node_index: usize, suffix: &str) -> PathBuf {
        self.directory.join(format!("node-{node_index}{suffix}"))
    }
}

/// Port 0 lets the kernel choose.
fn choose_ports(ports_path: &Path, options: &LocalClusterOptions) -> Result<Vec<u16>> {
    let node_count = options.node_count;
    if ports_path.exists() {
        let ports: Vec<u16> = serde_json::from_slice(&fs::read(ports_path)?)
            .with_context(|| format!("cannot parse {}", ports_path.display()))?;
        ensure!(ports.len() == node_count, "{} lists {} nodes, not {node_count}", ports_path.display(), ports.len());
        return Ok(ports);
    }
    let Some(first_port) = options.first_port else { return Ok(vec![0; node_count]) };
    let ports: Vec<u16> = (first_port..=u16::MAX).take(node_count).collect();
    ensure!(ports.len() == node_count, "first port {first_port} leaves no ports for {node_count} nodes");
    Ok(ports)
}

fn reserve_address(address: SocketAddr) -> Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).with_context(|| format!("cannot reserve {address}"))?;
    Ok(socket)
}
