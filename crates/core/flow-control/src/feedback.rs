//! The packets in which shards negotiate windows and stops. They are soft state: a lost one is repeated by a timer.

use kenvat_protocol::codec::{DecodeError, decode_value, write_value};
use kenvat_shard_state::{Flow, StopReason};
use serde::{Deserialize, Serialize};

/// The first byte of such a packet. No channel packet starts with it.
const FEEDBACK_MARKER: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GrantRequest {
    pub flow: Flow,
    /// What the flow has in flight or waiting.
    pub demand_bytes: u64,
    pub window_bytes: u64,
    /// Whether the sender's cost limiter defers work of the flow's account.
    pub is_throttled: bool,
}

/// Why a flow's window is below its demand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum WindowLimit {
    /// Later grants will cover the demand. What waits meanwhile follows from long round trips, and is no overload.
    #[default]
    None,
    /// The receiver has no time to spare.
    Congestion,
    /// A cost limiter defers work of the flow's account.
    Debt,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub window_bytes: u64,
    pub limit: WindowLimit,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StopReport {
    pub reason: StopReason,
    /// Whether accepted messages wait too, until the account has work budget again.
    pub is_holding: bool,
    /// The rate at which accepted messages follow, if the receiver has no space for them.
    pub bytes_per_second: Option<u64>,
    /// If the target only forwards the flow's calls, the stopped flow in which they end.
    pub origin: Option<Flow>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Feedback {
    RequestGrant(GrantRequest),
    Grant(Flow, Grant),
    /// Asks whether the flow is still stopped.
    QueryStop(Flow),
    /// `None` if the flow may continue.
    Stop(Flow, Option<StopReport>),
}

pub fn encode_feedback(items: &[Feedback]) -> Vec<u8> {
    let mut packet = vec![FEEDBACK_MARKER];
    write_value(&mut packet, items);
    packet
}

#[inline]
pub fn is_feedback(packet: &[u8]) -> bool {
    packet.first() == Some(&FEEDBACK_MARKER)
}

/// Decodes a packet for which [`is_feedback`] holds.
pub fn decode_feedback(packet: &[u8]) -> Result<Vec<Feedback>, DecodeError> {
    decode_value(&packet[1..])
}
