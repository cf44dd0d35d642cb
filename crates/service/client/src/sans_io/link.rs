//! One connection: its outgoing frames, and whether the worker behind it still answers.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::client::ClientRequest;
use kenvat_protocol::codec::write_value;
use kenvat_protocol::{Timestamp, WorkerId};

/// A frame takes no more records once it has this size.
const FULL_FRAME_BYTES: usize = 256 << 10;
/// Requests beyond this many queued frames are dropped. Their sessions resend them.
const MAX_QUEUED_FRAME_COUNT: usize = 1_024;
const INITIAL_FRAME_CAPACITY_BYTES: usize = 1_000;
/// A connection counts as busy for this long after a request.
const BUSY_PERIOD: Duration = Duration::from_secs(2);
const BUSY_PING_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(500);
/// A connection that has been silent for this long is dialed again. TCP's own retransmissions back off, so they would
/// find a node that returns from a power loss only seconds later.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// A slow transfer counts as interrupted after this time without progress.
pub(super) const SLOW_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A ping waits behind large requests, so each full frame postpones the closing by what it takes on a slow uplink.
const FULL_FRAME_DURATION: Duration = Duration::from_secs(5);
const MAX_UPLOAD_DURATION: Duration = Duration::from_secs(180);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(25);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(400);
/// How long other gateways are preferred to one that seems cut off, or that has returned and must first catch up.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(30);
/// A gateway is not why a shard is silent if it has passed on another response within this time.
const RESPONSE_LIFETIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LinkState {
    Closed { retry_time: Timestamp },
    Connecting { start_time: Timestamp },
    Open { worker: WorkerId },
}

pub(super) enum LinkHealth {
    Unchanged,
    /// A ping has just timed out. The connection stays open, and is healthy again after any frame.
    Suspect,
    Dead,
}

pub(super) struct NodeLink {
    pub address: String,
    pub worker_index: Option<u8>,
    /// It is empty if the node has none, or is not from the node list.
    pub zone: String,
    pub state: LinkState,
    /// Counts connection attempts, so that input from an earlier connection is ignored.
    pub generation: u32,
    /// Whether a session has been served on this connection, without which the worker lists no nodes.
    pub is_authenticated: bool,
    is_suspect: bool,
    /// The end of its [`AVOIDANCE_PERIOD`], unless that has passed.
    pub avoidance_end_time: Option<Timestamp>,
    /// When a shard last answered through it.
    pub last_response_time: Timestamp,
    reconnect_delay: Duration,
    /// A few round trips, which scales the ping timeout to the network.
    handshake_duration: Duration,
    last_receive_time: Timestamp,
    last_request_time: Timestamp,
    unanswered_ping_time: Option<Timestamp>,
    upload_end_time: Timestamp,
    /// Until this time, a ping is expected to wait behind a slow transfer.
    pub slow_transfer_end_time: Timestamp,
    frames: VecDeque<Vec<u8>>,
}

impl NodeLink {
    pub fn new(address: String, worker_index: Option<u8>) -> Self {
        Self {
            address,
            worker_index,
            zone: String::new(),
            state: LinkState::Closed { retry_time: Timestamp::ZERO },
            generation: 0,
            is_authenticated: false,
            is_suspect: false,
            avoidance_end_time: None,
            last_response_time: Timestamp::ZERO,
            reconnect_delay: MIN_RECONNECT_DELAY,
            handshake_duration: Duration::ZERO,
            last_receive_time: Timestamp::ZERO,
            last_request_time: Timestamp::ZERO,
            unanswered_ping_time: None,
            upload_end_time: Timestamp::ZERO,
            slow_transfer_end_time: Timestamp::ZERO,
            frames: VecDeque::new(),
        }
    }

    pub fn worker(&self) -> Option<WorkerId> {
        if let LinkState::Open { worker } = self.state { Some(worker) } else { None }
    }

    pub fn is_healthy(&self) -> bool {
        self.worker().is_some() && !self.is_suspect
    }

    /// Returns whether a ping has timed out, or the last connection has closed and no frame has arrived since.
    pub fn has_failed(&self) -> bool {
        self.is_suspect || self.reconnect_delay > MIN_RECONNECT_DELAY
    }

    pub fn can_list_nodes(&self) -> bool {
        self.is_healthy() && self.is_authenticated
    }

    pub fn can_connect(&self, now: Timestamp) -> bool {
        matches!(self.state, LinkState::Closed { retry_time } if retry_time <= now)
    }

    pub fn handle_opened(&mut self, worker: WorkerId, now: Timestamp) {
        if let LinkState::Connecting { start_time } = self.state {
            self.handshake_duration = now - start_time;
        }
        self.avoidance_end_time = self.has_failed().then_some(now + AVOIDANCE_PERIOD);
        self.state = LinkState::Open { worker };
        self.last_receive_time = now;
    }

    pub fn handle_closed(&mut self, now: Timestamp) {
        self.state = LinkState::Closed { retry_time: now + self.reconnect_delay };
        self.reconnect_delay = (self.reconnect_delay * 2).min(MAX_RECONNECT_DELAY);
        self.generation = self.generation.wrapping_add(1);
        (self.is_authenticated, self.is_suspect) = (false, false);
        self.unanswered_ping_time = None;
        self.upload_end_time = Timestamp::ZERO;
        self.frames.clear();
    }

    /// Records that a shard has not answered through this link or its zone. Returns whether that starts its avoidance.
    pub fn handle_silent_shard(&mut self, now: Timestamp) -> bool {
        now - self.last_response_time >= RESPONSE_LIFETIME
            && self.avoidance_end_time.replace(now + AVOIDANCE_PERIOD).is_none()
    }

    /// Records that a frame arrived, and returns whether the link was suspect.
    pub fn handle_input(&mut self, now: Timestamp) -> bool {
        self.last_receive_time = now;
        self.unanswered_ping_time = None;
        self.reconnect_delay = MIN_RECONNECT_DELAY;
        std::mem::take(&mut self.is_suspect)
    }

    /// Returns whether the link had no output before.
    pub fn enqueue_request(&mut self, request: &ClientRequest, now: Timestamp) -> bool {
        match request {
            ClientRequest::Ping => self.unanswered_ping_time = Some(now),
            _ => self.last_request_time = now,
        }
        let frame_count = self.frames.len();
        match self.frames.back_mut() {
            Some(frame) if frame.len() < FULL_FRAME_BYTES => write_value(frame, request),
            _ if frame_count >= MAX_QUEUED_FRAME_COUNT => {}
            _ => {
                let mut frame = Vec::with_capacity(INITIAL_FRAME_CAPACITY_BYTES);
                write_value(&mut frame, request);
                self.frames.push_back(frame);
            }
        }
        frame_count == 0
    }

    pub fn poll_frame(&mut self) -> Option<Vec<u8>> {
        let frame = self.frames.pop_front()?;
        let duration = FULL_FRAME_DURATION * (frame.len() / FULL_FRAME_BYTES) as u32;
        let end_time = self.upload_end_time.max(self.last_request_time) + duration;
        if !duration.is_zero() {
            self.upload_end_time = end_time.min(self.last_request_time + MAX_UPLOAD_DURATION);
        }
        Some(frame)
    }

    pub fn is_busy(&self, now: Timestamp) -> bool {
        now - self.last_request_time < BUSY_PERIOD || matches!(self.state, LinkState::Connecting { .. })
    }

    pub fn is_ping_due(&self, now: Timestamp) -> bool {
        let interval = if self.is_busy(now) { BUSY_PING_INTERVAL } else { IDLE_PING_INTERVAL };
        self.worker().is_some() && self.unanswered_ping_time.is_none() && now - self.last_receive_time >= interval
    }

    /// `local_stall` is time during which this process did not run, and which the worker is therefore not blamed for.
    pub fn check_health(&mut self, now: Timestamp, local_stall: Duration, ping_timeout: Duration) -> LinkHealth {
        if matches!(self.state, LinkState::Connecting { start_time } if now - start_time > HANDSHAKE_TIMEOUT) {
            return LinkHealth::Dead;
        }
        let Some(ping_time) = &mut self.unanswered_ping_time else { return LinkHealth::Unchanged };
        *ping_time = *ping_time + local_stall;
        let silence = now - *ping_time;
        if silence > CLOSE_TIMEOUT + self.handshake_duration && now > self.upload_end_time {
            LinkHealth::Dead
        } else if !self.is_suspect
            && now > self.slow_transfer_end_time
            && silence > ping_timeout + self.handshake_duration.min(ping_timeout)
        {
            self.is_suspect = true;
            LinkHealth::Suspect
        } else {
            LinkHealth::Unchanged
        }
    }
}
