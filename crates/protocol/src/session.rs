//! The protocol between a client and the shard of its session.
//!
//! Requests and responses may be lost, duplicated or reordered. Commands are numbered by the client and events by the
//! session, both from 1. The client repeats `Resume` while it waits, and resends the commands that were not admitted.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::VatId;

/// Names a session and proves the right to use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionCredential {
    pub session: VatId,
    pub key: SessionKey,
}

/// A random secret that the client chooses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionKey(pub [u8; 16]);

impl std::fmt::Debug for SessionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SessionKey(..)")
    }
}

/// The c-list slot that holds the token's target.
pub const ROOT_SLOT: u64 = 0;

/// A reference that a client sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientHandle {
    Slot(u64),
    /// An object id that the client chose. Messages to it arrive as [`EventKind::Message`].
    Own(u64),
}

/// A reference that a client receives. A session never reuses a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedReference {
    pub slot: u64,
    /// The vat that the reference points into, for attestation.
    pub vat: VatId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Is answered by exactly one [`EventKind::Reply`], also when it is refused.
    Call { target_slot: u64, method: String, payload: Bytes, handles: SmallVec<[ClientHandle; 2]> },
    /// Is answered with the narrowed reference.
    Attenuate { slot: u64, methods: Option<Vec<String>>, expiry_us: Option<u64> },
    /// Frees slots. It has no reply.
    Drop { slots: Vec<u64> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionRequest {
    /// Opens a session. While it exists, a repeat with the same `key` returns the same session.
    Open { request_id: u64, token_secret: [u8; 32], key: SessionKey },
    /// Submits command `sequence`, and confirms the events through `confirmed_event`.
    Submit { credential: SessionCredential, sequence: u64, confirmed_event: u64, command: Command },
    /// Directs events to this connection, and requests `Resumed` and the saved events after `received_event`.
    Resume { credential: SessionCredential, confirmed_event: u64, received_event: u64 },
    /// Is answered by `Ended`.
    Close { credential: SessionCredential },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    /// The answer to command `sequence`. `status` is a [`crate::Status`] code.
    Reply {
        sequence: u64,
        status: u32,
    },
    Message {
        object_id: u64,
        method: String,
    },
}

/// Output for a client. The session saves it until the client confirms it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub index: u64,
    pub kind: EventKind,
    pub payload: Bytes,
    pub references: SmallVec<[ReceivedReference; 1]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionResponse {
    Opened {
        request_id: u64,
        session: VatId,
        root_vat: VatId,
    },
    OpenRefused {
        request_id: u64,
        status: u32,
        reason: String,
    },
    Event {
        session: VatId,
        event: Event,
    },
    /// The committed position of the session. It also answers a command that arrived after a gap.
    Resumed {
        session: VatId,
        admitted_sequence: u64,
        last_event: u64,
    },
    /// The session is closed, expired or unknown, for good. Unanswered commands have an unknown outcome.
    Ended {
        session: VatId,
        reason: String,
    },
}

impl SessionResponse {
    /// Returns whether the receiver of this response has proved that it holds a token or a session key.
    pub fn is_authenticated(&self) -> bool {
        !matches!(self, Self::OpenRefused { .. } | Self::Ended { .. })
    }
}
