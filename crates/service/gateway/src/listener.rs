//! Accepts connections: TLS from anywhere, and on the same port plain text from loopback.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::StatusCode;
use axum::{Extension, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use kenvat_protocol::client::HTTP_PORT_OFFSET;
use kenvat_server::{HttpConfig, NodeHandle, build_tls_provider};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;
use tracing::{debug, info, warn};

use crate::SharedState;
use crate::error::ApiError;
use crate::requester::Connection;
use crate::routes::build_router;

const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The content type of the TLS record that starts every handshake. No HTTP request starts with this byte.
const TLS_HANDSHAKE_BYTE: u8 = 0x16;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also ends an idle HTTP/1.1 connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(75);
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// A client queues further requests, or opens another connection.
const MAX_STREAM_COUNT: u32 = 200;
const MAX_HEADER_LIST_BYTES: u32 = 16 << 10;
/// A connection takes no new request after this age. With [`DRAIN_TIMEOUT`] it bounds every kind of stalled peer.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(300);
/// Exceeds the longest request.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(180);

type ConnectionResult = Result<(), Box<dyn std::error::Error + Send + Sync>>;

pub struct Listener {
    socket: TcpListener,
    tls_acceptor: TlsAcceptor,
}

impl Listener {
    /// Must be called within a tokio runtime.
    pub fn bind(config: &HttpConfig, node: &NodeHandle) -> Result<Self> {
        let tls_acceptor = Arc::new(build_tls_config(config, node)?).into();
        let socket = match config.listen_address {
            Some(address) => bind_socket(address).with_context(|| format!("cannot listen for HTTP on {address}"))?,
            None => bind_default_port(node.listen_address())?,
        };
        info!(listen_address = %socket.local_addr()?, "serving HTTP");
        Ok(Self { socket, tls_acceptor })
    }

    /// At the connection limit, a new connection replaces the least recently used one of the party that has the most.
    pub async fn accept_connections(self, state: SharedState) {
        let router = build_router(state.clone());
        loop {
            match self.socket.accept().await {
                Ok((stream, peer)) => {
                    let connection = Connection::new(peer.ip());
                    let eviction = connection.eviction.clone();
                    let holding = state.connections.add_holding(&connection.holder, 1, &eviction);
                    let served = serve_connection(stream, connection, self.tls_acceptor.clone(), router.clone());
                    tokio::spawn(async move {
                        match eviction.run_until_cancelled(served).await {
                            None => debug!(%peer, "closed an HTTP connection of the party that holds the most"),
                            Some(Err(error)) => debug!(%peer, %error, "an HTTP connection failed"),
                            Some(Ok(())) => {}
                        }
                        drop(holding);
                    });
                    // An evicted connection frees its descriptor when its task runs.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}

/// A port that nobody asked for must not keep a replica from starting, so a taken one is replaced by a free one.
fn bind_default_port(mut address: SocketAddr) -> io::Result<TcpListener> {
    address.set_port(address.port().checked_add(HTTP_PORT_OFFSET).unwrap_or(0));
    bind_socket(address).or_else(|error| {
        warn!(%address, %error, "cannot listen on the default HTTP port, so using a free one; set --http-listen-address");
        bind_socket(SocketAddr::new(address.ip(), 0))
    })
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn build_tls_config(config: &HttpConfig, node: &NodeHandle) -> Result<ServerConfig> {
    let builder = ServerConfig::builder_with_provider(build_tls_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth();
    let material = node.tls_material();
    let mut tls_config = match &config.certificate_file {
        None => builder.with_single_cert(material.certificate_chain.clone(), material.private_key.clone_key())?,
        Some(path) => {
            let load_file = || {
                let chain = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
                anyhow::Ok(builder.with_single_cert(chain, PrivateKeyDer::from_pem_file(path)?)?)
            };
            load_file().with_context(|| {
                format!("cannot read a certificate chain and its key from http.certificate_file {}", path.display())
            })?
        }
    };
    tls_config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(tls_config)
}

async fn serve_connection(
    stream: TcpStream,
    connection: Connection,
    acceptor: TlsAcceptor,
    router: Router,
) -> ConnectionResult {
    stream.set_nodelay(true)?;
    let mut first_byte = [0];
    timeout(HANDSHAKE_TIMEOUT, stream.peek(&mut first_byte)).await??;
    if first_byte == [TLS_HANDSHAKE_BYTE] {
        serve_requests(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??, connection, router).await
    } else {
        let router = select_plain_text_router(connection.peer, router);
        serve_requests(stream, connection, router).await
    }
}

fn select_plain_text_router(peer: IpAddr, router: Router) -> Router {
    if peer.to_canonical().is_loopback() {
        return router;
    }
    Router::new().fallback(async || {
        ApiError::new_refusal(StatusCode::FORBIDDEN, "TlsRequired", "plain HTTP is served only on loopback; use https")
    })
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    connection: Connection,
    router: Router,
) -> ConnectionResult {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
    builder.http2().max_header_list_size(MAX_HEADER_LIST_BYTES).max_concurrent_streams(MAX_STREAM_COUNT);
    let service = TowerToHyperService::new(Extension(connection).layer(router));
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if let Ok(result) = timeout(MAX_CONNECTION_AGE, connection.as_mut()).await {
        return result;
    }
    connection.as_mut().graceful_shutdown();
    timeout(DRAIN_TIMEOUT, connection).await?
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn serves_plain_text_only_to_loopback_peers() -> Result<()> {
        for (peer, expected_text) in [
            ("127.0.0.1", "served"),
            ("::1", "served"),
            ("::ffff:127.0.0.1", "served"),
            ("192.0.2.1", "TlsRequired"),
            ("2001:db8::1", "TlsRequired"),
        ] {
            let (mut client, server) = tokio::io::duplex(1024);
            let router = select_plain_text_router(peer.parse()?, Router::new().fallback(async || "\"served\""));
            tokio::spawn(serve_requests(server, Connection::new(peer.parse()?), router));
            client.write_all(b"GET / HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n").await?;
            let mut response = String::new();
            client.read_to_string(&mut response).await?;
            assert!(response.contains(&format!("{expected_text:?}")), "{peer}: {response}");
        }
        Ok(())
    }

    #[tokio::test]
    async fn default_port_follows_the_node_port_and_yields_when_taken() -> Result<()> {
        let reservation = TcpSocket::new_v4()?;
        reservation.set_reuseaddr(true)?;
        reservation.bind("127.0.0.1:0".parse()?)?;
        let expected_address = reservation.local_addr()?;
        let node_address = SocketAddr::new(expected_address.ip(), expected_address.port() - HTTP_PORT_OFFSET);
        let first_listener = bind_default_port(node_address)?;
        assert_eq!(first_listener.local_addr()?, expected_address);
        assert_ne!(bind_default_port(node_address)?.local_addr()?, expected_address);
        Ok(())
    }
}
