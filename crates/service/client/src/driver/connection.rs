//! One TLS connection: the hellos, then frames in both directions.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::{BufMut, BytesMut};
use kenvat_protocol::client::{CLIENT_ALPN, ClientHello, PROGRESS_REPORT_INTERVAL, SERVER_NAME, ServerHello};
use kenvat_protocol::codec::{MAX_FRAME_BYTES, decode_value, encode_value};
use kenvat_protocol::test_version::convert_client_frame;
use kenvat_protocol::versions::{FormatVersion, get_supported_versions};
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio_rustls::TlsConnector;
use tokio_util::codec::{Decoder, LengthDelimitedCodec};
use tokio_util::io::InspectReader;

use super::shared::Shared;
use crate::ClientError;
use crate::sans_io::LinkId;

/// A new attempt finds a machine that has returned sooner than TCP's growing retransmission intervals would.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
const READ_BUFFER_BYTES: usize = 32 << 10;

/// Returns a connector that trusts only the certificate authorities in `ca_certificate` (PEM).
pub(super) fn create_connector(ca_certificate: &str) -> Result<TlsConnector, ClientError> {
    let build_config = || -> Result<_, Box<dyn std::error::Error>> {
        let mut roots = rustls::RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(ca_certificate.as_bytes()) {
            roots.add(certificate?)?;
        }
        if roots.is_empty() {
            return Err("it holds no PEM certificate".into());
        }
        let builder = rustls::ClientConfig::builder_with_provider(crate::build_tls_provider());
        Ok(builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth())
    };
    let mut config =
        build_config().map_err(|error| ClientError::InvalidProfile { reason: format!("ca_certificate: {error}") })?;
    config.alpn_protocols = vec![CLIENT_ALPN.to_vec()];
    Ok(TlsConnector::from(Arc::new(config)))
}

async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::other("the host has no address"));
    for socket_address in tokio::net::lookup_host(address.trim()).await? {
        let attempt = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(socket_address));
        result = attempt.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        if result.is_ok() {
            break;
        }
    }
    result
}

/// Runs until the connection fails, and then reports that to the endpoint.
pub(super) async fn run_connection(
    shared: Weak<Shared>,
    connector: TlsConnector,
    link: LinkId,
    address: String,
    worker_index: Option<u8>,
    output_ready: Arc<Notify>,
) {
    // When the incomplete frame began to arrive, or its progress was last reported.
    let progress_time = Mutex::new(None::<Instant>);
    let report_progress = |bytes: &[u8]| {
        let now = Instant::now();
        if !bytes.is_empty()
            && now - *progress_time.lock().get_or_insert(now) >= PROGRESS_REPORT_INTERVAL
            && let Some(shared) = shared.upgrade()
        {
            *progress_time.lock() = Some(now);
            shared.update_state(|state, now| state.endpoint.handle_slow_transfer(link, now));
        }
    };
    let result: io::Result<()> = async {
        let socket = connect_socket(&address).await?;
        socket.set_nodelay(true)?;
        let socket = InspectReader::new(socket, report_progress);
        let server_name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
        let (read_half, mut write_half) = tokio::io::split(connector.connect(server_name, socket).await?);
        let hello = encode_value(&ClientHello { versions: get_supported_versions(), worker_index });
        write_frame(&mut write_half, &mut Vec::new(), &hello).await?;
        // The node's hello sets it.
        let version = watch::Sender::new(None);
        tokio::select! {
            result = receive_frames(&shared, link, read_half, &version, &progress_time) => result,
            result = send_frames(&shared, link, write_half, &version, &output_ready) => result,
        }
    }
    .await;
    if let (Err(error), Some(shared)) = (result, shared.upgrade()) {
        tracing::debug!(address, %error, "connection failed");
        shared.update_state(|state, now| {
            state.last_connection_error = Some(format!("connection to {address} failed: {error}"));
            if let Ok(rustls::Error::InvalidCertificate(_)) = error.downcast() {
                state.untrusted_address = Some(address);
            }
            state.endpoint.handle_link_closed(link, now);
        });
    }
}

/// Returns `Ok` only when the client has been dropped.
async fn receive_frames(
    shared: &Weak<Shared>,
    link: LinkId,
    mut stream: impl AsyncRead + Unpin,
    version: &watch::Sender<Option<FormatVersion>>,
    progress_time: &Mutex<Option<Instant>>,
) -> io::Result<()> {
    let mut codec = LengthDelimitedCodec::builder().little_endian().max_frame_length(MAX_FRAME_BYTES).new_codec();
    let mut buffer = BytesMut::new();
    let mut accepted_version = None;
    loop {
        buffer.reserve(READ_BUFFER_BYTES);
        if stream.read_buf(&mut buffer).await? == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the node closed the connection"));
        }
        let Some(shared) = shared.upgrade() else { return Ok(()) };
        while let Some(frame) = codec.decode(&mut buffer)? {
            *progress_time.lock() = None;
            if let Some(version) = accepted_version {
                let frame = convert_client_frame(version, frame.freeze());
                shared.update_state(|state, now| state.endpoint.handle_frame(link, &frame, now));
                continue;
            }
            let worker = match decode_value(&frame).map_err(io::Error::other)? {
                ServerHello::Accepted { version, worker } => {
                    accepted_version = Some(version);
                    worker
                }
                ServerHello::Refused { reason } => return Err(io::Error::other(reason)),
            };
            version.send_replace(accepted_version);
            shared.update_state(|state, now| {
                state.has_connected = true;
                accepted_version.into_iter().for_each(|version| state.endpoint.record_format_version(version));
                state.endpoint.handle_link_opened(link, worker, now);
            });
            shared.connected.notify_one();
        }
    }
}

/// Returns `Ok` only when the client has been dropped.
async fn send_frames(
    shared: &Weak<Shared>,
    link: LinkId,
    mut stream: impl AsyncWrite + Unpin,
    version: &watch::Sender<Option<FormatVersion>>,
    output_ready: &Notify,
) -> io::Result<()> {
    let version = version.subscribe().wait_for(Option::is_some).await.map_err(io::Error::other)?.expect("it is set");
    let mut buffer = Vec::new();
    let poll_frame = |shared: Arc<Shared>| {
        let endpoint = &mut shared.state.lock().endpoint;
        (endpoint.poll_frame(link), endpoint.get_frame_interval())
    };
    while let Some((frame, frame_interval)) = shared.upgrade().map(poll_frame) {
        match frame {
            Some(frame) => write_frame(&mut stream, &mut buffer, &convert_client_frame(version, frame)).await?,
            None if frame_interval.is_zero() => output_ready.notified().await,
            None => _ = tokio::join!(output_ready.notified(), tokio::time::sleep(frame_interval)),
        }
    }
    Ok(())
}

/// Joins the length and `frame` in `buffer`, so that they leave in one TLS record and one system call.
async fn write_frame(stream: &mut (impl AsyncWrite + Unpin), buffer: &mut Vec<u8>, frame: &[u8]) -> io::Result<()> {
    buffer.clear();
    buffer.put_u32_le(u32::try_from(frame.len()).map_err(io::Error::other)?);
    buffer.put_slice(frame);
    stream.write_all(buffer).await?;
    stream.flush().await
}
