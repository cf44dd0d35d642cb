//! Node addresses as operators write them.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::num::NonZeroU16;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use rustls::pki_types::DnsName;
use serde::Deserialize;
use socket2::{Domain, Socket, Type};

pub const DEFAULT_PORT: u16 = 7400;

/// `host:port` in one canonical spelling, because the cluster recognizes a wiped node by its address.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    host: String,
    port: u16,
}

impl Address {
    pub fn host(&self) -> &str {
        &self.host
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    /// Returns the address at which `seeds` can reach `port` on this machine: the seed that names this machine, or else
    /// the source address of the route to the first seed.
    pub(crate) fn discover(seeds: &[Self], port: u16) -> Result<Self> {
        let mut first_source = None;
        for seed in seeds {
            for destination in (seed.host(), seed.port).to_socket_addrs().into_iter().flatten() {
                let Some(source) = find_source_ip(destination) else { continue };
                if seed.port == port && (source == destination.ip() || destination.ip().is_loopback()) {
                    return Ok(seed.clone());
                }
                first_source.get_or_insert(source);
            }
        }
        let source =
            first_source.context("no seed has a route from which to infer this node's address; set --address")?;
        Ok(Self { host: source.to_string(), port })
    }

    /// Returns whether the host is an IP address that this machine does not have.
    pub(crate) fn is_foreign_ip(&self) -> bool {
        self.host.parse::<IpAddr>().is_ok_and(|ip| UdpSocket::bind((ip, 0)).is_err())
    }

    /// Returns loopback for a loopback address, and otherwise all interfaces.
    pub(crate) fn to_listen_address(&self) -> SocketAddr {
        let ip = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(ip) => get_unspecified_ip(ip),
            Err(_) if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            Err(_) if self.should_listen_on_ipv6() => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.port)
    }

    /// A host name may resolve to either family, later and on other machines, so a socket that accepts both is best.
    fn should_listen_on_ipv6(&self) -> bool {
        let has_only_ipv6 = || {
            let addresses = (self.host(), self.port).to_socket_addrs();
            addresses.is_ok_and(|mut addresses| addresses.all(|address| address.is_ipv6()))
        };
        let is_dual_stack = || Socket::new(Domain::IPV6, Type::STREAM, None)?.only_v6().map(|is_only_v6| !is_only_v6);
        UdpSocket::bind((Ipv6Addr::LOCALHOST, 0)).is_ok() && (is_dual_stack().unwrap_or(false) || has_only_ipv6())
    }
}

/// Connecting a UDP socket only consults the routing table; it sends nothing.
fn find_source_ip(destination: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind((get_unspecified_ip(destination.ip()), 0)).ok()?;
    socket.connect(destination).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

fn get_unspecified_ip(same_family_ip: IpAddr) -> IpAddr {
    if same_family_ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let has_no_port = text.ends_with(']') || text.parse::<Ipv6Addr>().is_ok();
        let (host, port) = match text.rsplit_once(':').filter(|_| !has_no_port) {
            Some((host, port)) => {
                let port: Option<NonZeroU16> = port.parse().ok();
                (host, port.with_context(|| format!("address {text:?} needs a port from 1 to 65535"))?.get())
            }
            None => (text, DEFAULT_PORT),
        };
        if let Ok(ip) = host.trim_matches(['[', ']']).parse::<IpAddr>() {
            ensure!(!ip.is_unspecified(), "address {text:?} names no host that other nodes can connect to");
            return Ok(Self { host: ip.to_string(), port });
        }
        ensure!(DnsName::try_from(host).is_ok(), "address {text:?} must have the form HOST or HOST:PORT");
        Ok(Self { host: host.to_ascii_lowercase(), port })
    }
}

impl TryFrom<String> for Address {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(formatter, "[{host}]:{port}") } else { write!(formatter, "{host}:{port}") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_to_one_spelling() {
        for (text, expected) in [
            (" Host-A ", "host-a:7400"),
            ("host-a.example:9", "host-a.example:9"),
            ("192.0.2.1", "192.0.2.1:7400"),
            ("::1", "[::1]:7400"),
            ("[::1]", "[::1]:7400"),
            ("[FD00:0::1]:80", "[fd00::1]:80"),
        ] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), expected);
        }
    }

    #[test]
    fn names_an_invalid_address() {
        for text in ["", "host-a:", "host-a:0", "host-a:70000", "https://host-a:7400", "a b", "0.0.0.0:7400"] {
            let message = text.parse::<Address>().unwrap_err().to_string();
            assert!(message.contains(&format!("{text:?}")), "{message}");
        }
    }

    #[test]
    fn host_name_listens_on_every_family_that_the_machine_has() {
        let mut listen_address = "node.test".parse::<Address>().unwrap().to_listen_address();
        listen_address.set_port(0);
        let listener = std::net::TcpListener::bind(listen_address).unwrap();
        for ip in [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()] {
            if UdpSocket::bind((ip, 0)).is_ok() {
                std::net::TcpStream::connect((ip, listener.local_addr().unwrap().port())).unwrap();
            }
        }
    }

    #[test]
    fn discovery_prefers_the_seed_that_names_this_node() {
        let seeds = ["127.0.0.1:7001".parse().unwrap(), "localhost:7002".parse().unwrap()];
        assert_eq!(Address::discover(&seeds, 7002).unwrap().to_string(), "localhost:7002");
        assert_eq!(Address::discover(&seeds, 7003).unwrap().to_string(), "127.0.0.1:7003");
        assert!(Address::discover(&[], 7003).is_err());
    }
}
