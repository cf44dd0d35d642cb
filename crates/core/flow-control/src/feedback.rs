//! The packets in which shards negotiate windows and stops. They are soft state: a lost one is repeated by a timer.

use kenvat_protocol::codec::{DecodeError, decode_value, write_value};
use kenvat_protocol::{OverloadCause, VatId};
use kenvat_shard_state::Flow;
use serde::{Deserialize, Serialize};

use super::queues::Pair;

/// The first byte of such a packet. No channel packet starts with it.
const FEEDBACK_MARKER: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GrantRequest {
    pub flow: Flow,
    /// What the flow has in flight or waiting.
    pub demand_bytes: u64,
    pub window_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Feedback {
    RequestGrant(GrantRequest),
    Grant {
        flow: Flow,
        window_bytes: u64,
    },
    /// Asks whether the flow is still stopped.
    QueryStop(Flow),
    /// The code of an [`OverloadCause`], or 0 if the flow may continue.
    Stop {
        flow: Flow,
        cause_code: u32,
        has_reserve: bool,
    },
    /// Asks which vats the receiver of the pair waits for, to forward calls.
    QueryAwaitedVats(Pair),
    AwaitedVats(Pair, Vec<VatId>),
}

impl Feedback {
    pub fn new_stop(flow: Flow, cause: Option<OverloadCause>, has_reserve: bool) -> Self {
        Self::Stop { flow, cause_code: cause.map_or(0, |cause| cause as u32), has_reserve }
    }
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
