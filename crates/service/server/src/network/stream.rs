//! Frames over TLS over a non-blocking, edge-triggered socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::versions::{FIRST_NEGOTIATED_VERSION, FormatVersion};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::Connection;
use socket2::{SockRef, TcpKeepalive};

use super::frame_decoder::FrameDecoder;

const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(15);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadOutcome {
    /// The socket is empty, and an event announces the next bytes.
    Drained,
    /// The socket may hold more bytes, which no event announces.
    Incomplete,
    /// The other side closed the connection deliberately, with a TLS `close_notify`.
    Finished,
}

pub(crate) struct FrameStream {
    socket: TcpStream,
    tls: Box<Connection>,
    decoder: FrameDecoder,
    /// What the hellos of a client connection have agreed on.
    pub client_version: FormatVersion,
    unsent_bytes: usize,
    received_bytes: u64,
    is_write_blocked: bool,
    has_seen_hangup: bool,
}

impl FrameStream {
    pub fn new(socket: TcpStream, tls: impl Into<Connection>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let mut tls = Box::new(tls.into());
        // The owner bounds `unsent_bytes` by dropping whole frames. A limit here would cut a frame short.
        tls.set_buffer_limit(None);
        let decoder = FrameDecoder::default();
        Ok(Self {
            socket,
            tls,
            decoder,
            client_version: FIRST_NEGOTIATED_VERSION,
            unsent_bytes: 0,
            received_bytes: 0,
            is_write_blocked: false,
            has_seen_hangup: false,
        })
    }

    /// Raises the limit on the size of received frames to that for workers.
    pub fn accept_peer_frames(&mut self) {
        self.decoder.is_peer = true;
    }

    /// Makes the kernel fail the connection when sent bytes stay unacknowledged for `timeout`, or an idle peer stops
    /// answering. Without it, TCP's retransmission backoff keeps a connection silent long after a partition heals.
    pub fn set_failure_timeout(&self, timeout: Duration) -> io::Result<()> {
        let socket = SockRef::from(&self.socket);
        socket
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL))?;
        socket.set_tcp_user_timeout(Some(timeout))
    }

    #[allow(unsafe_code)]
    pub fn get_retransmission_count(&self) -> u32 {
        let (socket, mut size_bytes) = (self.socket.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
        // SAFETY: `tcp_info` holds only integers, and the call writes at most `size_bytes` of it. A failure leaves it zero.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size_bytes);
            info.tcpi_total_retrans
        }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    pub fn tls(&self) -> &Connection {
        &self.tls
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn buffered_bytes(&self) -> usize {
        self.unsent_bytes + self.decoder.buffered_bytes()
    }

    pub fn partial_frame_bytes(&self) -> usize {
        self.decoder.partial_frame_bytes()
    }

    /// After an event, the owner must call [`Self::read_socket`] and [`Self::flush`].
    pub fn handle_event(&mut self, event: &Event) {
        self.is_write_blocked &= !event.is_writable();
        self.has_seen_hangup |= event.is_read_closed() || event.is_error();
    }

    /// Makes one system call. Frames that were decoded remain available even after an error.
    pub fn read_socket(&mut self, buffer: &mut [u8]) -> io::Result<ReadOutcome> {
        let byte_count = match self.socket.read(buffer) {
            Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the other side closed the connection")),
            Ok(byte_count) => byte_count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(ReadOutcome::Drained),
            Err(error) => return Err(error),
        };
        self.received_bytes += byte_count as u64;
        let mut ciphertext = &buffer[..byte_count];
        while !ciphertext.is_empty() {
            self.tls.read_tls(&mut ciphertext)?;
            let state = self.tls.process_new_packets().map_err(|error| {
                // Sends the alert, so that the other side learns the cause.
                let _ = self.flush();
                io::Error::other(error)
            })?;
            self.decode_plaintext(state.plaintext_bytes_to_read())?;
            if state.peer_has_closed() {
                return Ok(ReadOutcome::Finished);
            }
        }
        // A short read emptied the socket, which saves the call that would return `WouldBlock`. Only an end of stream
        // that arrived together with the bytes would get no event of its own.
        let is_drained = byte_count < buffer.len() && !self.has_seen_hangup;
        Ok(if is_drained { ReadOutcome::Drained } else { ReadOutcome::Incomplete })
    }

    pub fn pop_frame(&mut self) -> Option<Bytes> {
        self.decoder.pop_frame()
    }

    /// Encrypts `frame` into the send buffer. Before the handshake ends, it waits there as plaintext.
    pub fn queue_frame(&mut self, frame: &[u8]) {
        /// The header, content type and tag of one TLS 1.3 record.
        const RECORD_OVERHEAD_BYTES: usize = 22;
        const MAX_RECORD_BYTES: usize = 16 << 10;

        let header = (frame.len() as u32).to_le_bytes();
        let parts = [IoSlice::new(&header), IoSlice::new(frame)];
        // The write fails only after a TLS error, which `read_socket` has returned together with the frames before it.
        let Ok(byte_count) = self.tls.writer().write_vectored(&parts) else { return };
        self.unsent_bytes += byte_count + byte_count.div_ceil(MAX_RECORD_BYTES) * RECORD_OVERHEAD_BYTES;
    }

    /// Writes as much as the socket accepts, up to 1 MiB per system call.
    pub fn flush(&mut self) -> io::Result<()> {
        while !self.is_write_blocked && self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Ok(byte_count) => self.unsent_bytes = self.unsent_bytes.saturating_sub(byte_count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_write_blocked = true,
                Err(error) => return Err(error),
            }
        }
        if !self.tls.wants_write() {
            self.unsent_bytes = 0;
        }
        Ok(())
    }

    /// Closes the connection so that the other side reads [`ReadOutcome::Finished`].
    pub fn finish(mut self) {
        self.tls.send_close_notify();
        let _ = self.flush();
    }

    fn decode_plaintext(&mut self, mut remaining_bytes: usize) -> io::Result<()> {
        let mut reader = self.tls.reader();
        while remaining_bytes > 0 {
            let chunk = reader.fill_buf()?;
            let chunk_length = chunk.len();
            self.decoder.push_bytes(chunk)?;
            reader.consume(chunk_length);
            remaining_bytes -= chunk_length;
        }
        Ok(())
    }
}
